#include "cli/jobs/output_folder.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace millrace::inline cli {

void create_output_folder(const Path& folder) {
  std::error_code error;
  try {
    create_folders(folder);
  } catch (const std::system_error& failure) {
    error = failure.code();
  }
  if (error || ::access(folder.c_str(), W_OK | X_OK) != 0)
    fail<BadInput>("cannot write into the folder {}: {}; name another with --out", folder.string(),
                   error ? error.message() : std::strerror(errno));
}

bool holds_results(const Path& folder) {
  const auto names = {"summary.json", "final.h5", "snapshots"};
  return std::any_of(names.begin(), names.end(),
                     [&](const char* name) { return std::filesystem::exists(folder / name); });
}

void set_final_field_aside(const Path& folder) {
  for (const char* name : {"final.h5", "final.xdmf"}) {
    if (!std::filesystem::exists(folder / name)) continue;
    create_folders(folder / "earlier");
    std::filesystem::rename(folder / name, folder / "earlier" / name);
  }
}

void point_to_results(const Path& folder) {
  const Path report = std::filesystem::absolute(folder / "report.html").lexically_normal();
  if (std::filesystem::exists(report))
    fmt::print("The report is {}\n", report.string());
  else
    fmt::print("The results are in {}\n", folder.string());
}

}  // namespace millrace::inline cli
