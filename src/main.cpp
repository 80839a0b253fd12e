#include <fmt/core.h>

#include "base/build.hpp"

int main() { fmt::print("millrace {}\n", millrace::build_id()); }
