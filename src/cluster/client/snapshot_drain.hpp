// Writing a job's snapshots into a folder while the job goes on.
#pragma once

#include <set>

#include "base/json.hpp"
#include "cluster/client/client.hpp"
#include "files/export/export.hpp"

namespace millrace::inline client {

class SnapshotDrain {
 public:
  // `status` is the job's as the snapshot was read.
  using Written = std::function<void(Step, const Json& status)>;

  SnapshotDrain(const Client& client, FolderUser user, Path folder, ExportOptions options);

  // Durably writes the snapshots in `status` that it has not yet written, and calls `written` after
  // each. If one cannot be had, it writes the others before it throws. If `written` throws, it
  // stops there.
  void catch_up(const Json& status, const Written& written);
  // The next call writes every snapshot that is still listed.
  void begin_again() { written_.clear(); }

 private:
  std::exception_ptr write_fresh(const Json& status, const Written& written);

  const Client& client_;
  FolderUser user_;
  Path folder_;
  ExportOptions options_;
  std::set<Step> written_;
  Json note_;                  // of the job's history at the last look
  bool is_series_due_ = true;  // an earlier command may have been killed before it wrote that
};

}  // namespace millrace::inline client
