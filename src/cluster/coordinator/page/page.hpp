// The live page. Its files hold no data: the page asks the API, with the user's token.
#pragma once

#include <optional>
#include <string_view>

#include "cluster/coordinator/http/message.hpp"

namespace millrace::coordinator {

// Nothing if the page has no file at that path.
std::optional<HttpResponse> page_file(std::string_view path);

}  // namespace millrace::coordinator
