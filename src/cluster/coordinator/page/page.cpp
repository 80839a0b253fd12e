#include "cluster/coordinator/page/page.hpp"

#include "files/report/plots.hpp"

namespace millrace::coordinator {
namespace {

// layer.cmake wraps each file as a string literal.
constexpr const char* kMarkup =
#include "page/index.html.inc"
    ;
constexpr const char* kStyle =
#include "page/page.css.inc"
    ;
constexpr const char* kScript =
#include "page/page.js.inc"
    ;

}  // namespace

std::optional<HttpResponse> page_file(std::string_view path) {
  const auto text = [](std::string_view contents, std::string_view type) {
    return HttpResponse{200, std::string(contents), fmt::format("text/{}; charset=utf-8", type)};
  };
  if (path == "/") return text(kMarkup, "html");
  if (path == "/page.css") return text(kStyle, "css");
  if (path == "/page.js") return text(kScript, "javascript");
  if (path == "/plots.js") return text(plot_script(), "javascript");
  return std::nullopt;
}

}  // namespace millrace::coordinator
