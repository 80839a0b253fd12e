#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/progress.hpp"
#include "cli/jobs/s3_output.hpp"
#include "cluster/client/held_job.hpp"
#include "cluster/client/row_stream.hpp"
#include "cluster/client/snapshot_drain.hpp"
#include "cluster/client/transfer.hpp"
#include "files/export/breaks.hpp"

namespace millrace::inline cli {
namespace {

constexpr Seconds kPollInterval{1};

struct ArchiveOptions {
  std::string job;
  Destination to;
  bool keep = false;
  bool aligned = false;
};

// Where one job's files are written, and where they end up.
struct Archive {
  Archive(const Destination& to, const std::string& name)
      : folder(Path(to.out) / name), address(folder) {
    if (!to.is_in_s3()) return;
    address = place_address(to.out) + "/" + name;
    folder = s3.emplace(address, to.staging, "archive").folder();
  }

  Path folder;
  std::string address;
  std::optional<S3Output> s3;
};

// Each addition to the records' files has a fixed cost. So the longer that takes, the less
// often it is done.
class RecordsDrain {
 public:
  RecordsDrain(Client& client, const ArchiveOptions& options, const Archive& archive,
               FolderUser user)
      : client_(client), options_(options), archive_(archive), user_(std::move(user)) {}

  void catch_up(Step saved, bool is_last) {
    constexpr double kRestToWork = 4;
    const double began = monotonic_seconds();
    if (saved == looked_at_ || (began < due_ && !is_last)) return;
    if (archive_.s3 && options_.keep && !is_last) return;  // each batch would repeat the last
    HeldJob job(client_, options_.job);
    if (const std::vector<DatasetId> records = job.records(); !records.empty()) {
      const ProbeSets probes = archive_.s3 ? send(job) : write(job, archive_.folder);
      const Step last = records.back().step;
      if (!options_.keep)
        client_.post(job_path(options_.job) + "/forget",
                     {{"records_to", last}, {"probes", probes}});
      fmt::print("The planes and probes up to step {} are in {}\n", last, archive_.address);
      std::fflush(stdout);
    }
    looked_at_ = saved;
    due_ = monotonic_seconds() + kRestToWork * (monotonic_seconds() - began);
  }

 private:
  ProbeSets write(HeldJob& job, const Path& folder) const {
    const FolderLock lock(folder, user_);
    write_breaks_csv(breaks_in(job.status()), folder);
    return export_records(job, lock);
  }

  // A file in S3 cannot grow, so each batch has a folder of its own.
  ProbeSets send(HeldJob& job) const {
    const Path batches = archive_.folder / "records";
    const Path batch = batches / fmt::format("saves_{:09}_{:09}", job.records().front().step.value,
                                             job.records().back().step.value);
    std::filesystem::remove_all(batches);
    create_folders(batch);
    ProbeSets probes = write(job, batch);
    archive_.s3->send(batch);
    return probes;
  }

  Client& client_;
  const ArchiveOptions& options_;
  const Archive& archive_;
  FolderUser user_;
  Step looked_at_;
  double due_ = 0;
};

// Takes archived snapshots off the cluster, and tells of them. That waits for a commit, which takes
// longer than writing a small snapshot. So those that come in quick succession go together.
class SnapshotRelease {
 public:
  SnapshotRelease(const Client& client, const ArchiveOptions& options, const Archive& archive)
      : clients_(client), options_(options), archive_(archive) {}

  void add(Step step) {
    if (archive_.s3) archive_.s3->send(archive_.folder / "snapshots");
    // It comes again if its flush failed.
    if (std::ranges::count(written_, step) == 0) written_.push_back(step);
    if (monotonic_seconds() >= due_) flush();
  }

  void flush() {
    constexpr Index kLanes = 16;
    constexpr double kGatheringSeconds = 0.5;
    if (!options_.keep)
      for_each_in_lanes(0, std::ssize(written_), kLanes, [&](Index number) {
        clients_.persist([&](Client& client) {
          client.post(job_path(options_.job) + "/forget", {{"step", written_[number]}});
        });
      });
    for (const Step step : std::exchange(written_, {}))
      fmt::print("The snapshot of step {} is in {}\n", step, archive_.address);
    std::fflush(stdout);
    due_ = monotonic_seconds() + kGatheringSeconds;
  }

 private:
  Transfer clients_;
  const ArchiveOptions& options_;
  const Archive& archive_;
  std::vector<Step> written_;
  double due_ = 0;
};

void follow(Client& client, const ArchiveOptions& options) {
  const std::string path = brief_status_path(options.job);
  const Json first = client.get(path);
  // Job numbers repeat between clusters, and an archive may hold the only copy of a snapshot.
  const Archive archive(options.to, fmt::format("job-{}-{:.0f}", first.at("job").get<std::string>(),
                                                first.at("submitted").get<double>()));
  const Path& folder = archive.folder;
  create_output_folder(folder);
  const FolderUser user = folder_user(FolderUser::Command::archive, options.job, [] {});
  const auto following = follow_into(folder, user);
  claim_output_folder(folder, first, user, Unmarked::adopt);
  // A lack of rights should show now, and not at the first snapshot.
  if (archive.s3) archive.s3->place().write_whole(kJobMark, bytes_of(read_file(folder / kJobMark)));
  SnapshotDrain drain(client, user, folder, {.aligned = options.aligned});
  ProgressLine progress;
  SnapshotRelease release(client, options, archive);
  RecordsDrain records(client, options, archive, user);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      const Json status = client.get(path);
      following->require_held();
      // A snapshot that cannot be had must not keep all else on the workers' disks.
      std::exception_ptr failure;
      try {
        drain.catch_up(status, [&](Step step) { release.add(step); });
      } catch (const std::exception&) {
        failure = std::current_exception();
      }
      release.flush();
      const bool is_last = has_ended(status.at("state").get<std::string>());
      records.catch_up(status.at("saved_step"), is_last);
      if (failure) std::rethrow_exception(failure);
      if (is_last) return;
    } catch (const Unreachable& error) {
      progress.announce(fmt::format("Waiting: {}", error.what()));
    }
  }
}

}  // namespace

Command archive_command() {
  const auto options = std::make_shared<ArchiveOptions>();
  return client_command("archive",
                        "Follow a job, and move its snapshots, planes and probes into a folder",
                        {job_option(options->job),
                         {"--out", &options->to.out,
                          "Gets a folder for each job; may be s3://BUCKET/PREFIX", kRequired},
                         options->to.staging_option(),
                         {"--keep", &options->keep, "Leave them on the cluster too"},
                         {"--aligned", &options->aligned, "Write snapshots on the walls' grid"}},
                        [options](Client& client) { follow(client, *options); });
}

}  // namespace millrace::inline cli
