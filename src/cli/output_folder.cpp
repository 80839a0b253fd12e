#include "cli/output_folder.hpp"

#include <unistd.h>

#include <cstring>

#include "base/error.hpp"

namespace millrace {

void create_output_folder(const Path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error || ::access(folder.c_str(), W_OK | X_OK) != 0)
    fail<BadInput>("cannot write into the folder {}: {}; name another with --out", folder.string(),
                   error ? error.message() : std::strerror(errno));
}

void point_to_results(const Path& folder) {
  const Path report = std::filesystem::absolute(folder / "report.html").lexically_normal();
  if (std::filesystem::exists(report))
    fmt::print("The report is {}\n", report.string());
  else
    fmt::print("The results are in {}\n", folder.string());
}

}  // namespace millrace
