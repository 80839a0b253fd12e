#include "cluster/protocol/local_identity.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

namespace millrace::inline protocol {

std::string local_identity(const ClusterFolder& folder) {
  struct stat status {};
  for (const char* name : {kShapeFile, kNodesFolder})
    if (::stat((folder.path / name).c_str(), &status) != 0) return "";
  return fmt::format("{}-{}", status.st_dev, status.st_ino);
}

}  // namespace millrace::inline protocol
