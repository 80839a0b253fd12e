// Writing a job's snapshots into a folder while the job goes on.
#pragma once

#include <set>

#include "cluster/client/client.hpp"
#include "files/export/export.hpp"

namespace millrace::inline client {

class SnapshotDrain {
 public:
  SnapshotDrain(const Client& client, std::string job, Path folder, ExportOptions options);

  // Durably writes the snapshots in `status` that it has not yet written, and calls `written` after
  // each.
  void catch_up(const Json& status, const std::function<void(Step)>& written);

 private:
  const Client& client_;
  std::string job_;
  Path folder_;
  ExportOptions options_;
  std::set<Step> written_;
};

}  // namespace millrace::inline client
