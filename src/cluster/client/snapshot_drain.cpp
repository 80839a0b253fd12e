#include "cluster/client/snapshot_drain.hpp"

#include "cluster/client/held_job.hpp"
#include "files/export/xdmf.hpp"

namespace millrace::inline client {

SnapshotDrain::SnapshotDrain(const Client& client, FolderUser user, Path folder,
                             ExportOptions options)
    : client_(client), user_(std::move(user)), folder_(std::move(folder)), options_(options) {}

void SnapshotDrain::catch_up(const Json& status, const std::function<void(Step)>& written) {
  const std::vector<Step> listed = status.at("snapshots");
  if (!std::ranges::all_of(listed, [&](Step step) { return written_.contains(step); })) {
    is_series_due_ = true;
    HeldJob job(client_, user_.job);
    std::vector<DatasetId> fresh = job.snapshots();
    std::erase_if(fresh, [&](const DatasetId& id) { return written_.contains(id.step); });
    export_snapshots(job, fresh, folder_, user_, options_, [&](Step step) {
      written(step);
      written_.insert(step);
    });
  }
  if (std::exchange(is_series_due_, false) && options_.aligned)
    write_series(FolderLock(folder_, user_).results());
}

}  // namespace millrace::inline client
