#include "cluster/client/snapshot_drain.hpp"

#include "cluster/client/held_job.hpp"
#include "cluster/client/row_stream.hpp"
#include "files/export/history_note.hpp"
#include "files/export/xdmf.hpp"

namespace millrace::inline client {

SnapshotDrain::SnapshotDrain(const Client& client, FolderUser user, Path folder,
                             ExportOptions options)
    : client_(client),
      user_(std::move(user)),
      folder_(std::move(folder)),
      options_(std::move(options)) {}

void SnapshotDrain::catch_up(const Json& status, const Written& written) {
  const std::vector<Step> listed = status.at("snapshots");
  // After a restore, a step may have another snapshot, or have its snapshot again.
  if (!has_only_gone_on(status, std::exchange(note_, note_of(status)))) written_.clear();
  std::erase_if(written_, [&](Step step) { return std::ranges::count(listed, step) == 0; });
  std::exception_ptr failure;
  if (!std::ranges::all_of(listed, [&](Step step) { return written_.contains(step); }))
    failure = write_fresh(status, written);
  // An aligned export's series must not go on naming snapshots that are no longer aligned.
  if (is_series_due_ && (options_.aligned || std::filesystem::exists(folder_ / "series.xdmf")))
    write_series(FolderLock(folder_, user_).results());
  is_series_due_ = false;
  if (failure) std::rethrow_exception(failure);
}

std::exception_ptr SnapshotDrain::write_fresh(const Json& status, const Written& written) {
  HeldJob job(client_, user_.job);
  require_same_job(user_.job, status.at("submitted"), job.status());
  std::exception_ptr failure;
  const auto is_written = [&](const DatasetId& id) { return written_.contains(id.step); };
  std::vector<DatasetId> fresh = job.snapshots();
  std::erase_if(fresh, is_written);
  while (!fresh.empty()) {
    bool is_handing_over = false;
    try {
      export_snapshots(job, fresh, folder_, user_, options_, [&](Step step) {
        is_series_due_ = true;
        is_handing_over = true;
        written(step, job.status());
        is_handing_over = false;
        written_.insert(step);
      });
      break;
    } catch (const std::exception&) {
      if (is_handing_over) throw;
      failure = std::current_exception();
    }
    // The first that is left is at fault, unless the cluster is.
    client_.another().get(brief_status_path(user_.job));
    std::erase_if(fresh, is_written);
    if (!fresh.empty()) fresh.erase(fresh.begin());
  }
  return failure;
}

}  // namespace millrace::inline client
