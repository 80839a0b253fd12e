// Which cases mixed precision can serve.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Why the case cannot be stepped in its precision, and what to change. It follows the key's name.
std::optional<std::string> obstacle_to_precision(const Case& settings);
// Likewise, if a scalar starts from stored values between these two.
std::optional<std::string> obstacle_to_stored_scalar(const Case& settings,
                                                     const ScalarSettings& scalar, double least,
                                                     double greatest);

}  // namespace millrace::inline cases
