#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/archived_flow.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/progress.hpp"
#include "cli/jobs/record_batches.hpp"
#include "cli/jobs/s3_output.hpp"
#include "cli/text.hpp"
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
class Archive {
 public:
  // Job numbers repeat between clusters, and an archive may hold the only copy of a snapshot.
  Archive(Client& client, const ArchiveOptions& options)
      : user(folder_user(FolderUser::Command::archive, options.job, [] {})),
        first_(client.get(brief_status_path(options.job))) {
    user.moves = !options.keep;
    const std::string name = fmt::format("job-{}-{:.0f}", first_.at("job").get<std::string>(),
                                         first_.at("submitted").get<double>());
    if (options.to.is_in_s3()) {
      s3.emplace(place_address(options.to.out) + "/" + name, options.to.staging, first_, "archive",
                 Seconds::max());
      s3->bind({{{"aligned", options.aligned}}, options.aligned ? "aligned" : "plain"});
      flow.emplace(*s3, [this, &client] { return client.get(brief_status_path(user.job)); });
    }
    folder = s3 ? s3->folder() : Path(options.to.out) / name;
    address = s3 ? s3->address() : folder.string();
    create_output_folder(folder);
    following_ = follow_into(folder, user);
    claim_output_folder(folder, first_, user, Unmarked::adopt);
  }

  // Throws unless the output of the job with that status belongs here.
  void require_fit(const Json& status) const {
    following_->require_held();
    require_same_job(user.job, first_.at("submitted"), status);
    if (flow) flow->require_same(status);
  }

  // Has the cluster let go of `what`, which was read in the attempt of that date. Throws Superseded
  // if the job has been put back since.
  void release(Client& client, Json what, double attempt_date) const {
    if (!user.moves) return;
    following_->require_held();
    what["attempt_date"] = attempt_date;
    client.post(job_path(user.job) + "/forget", what);
  }

  FolderUser user;
  Path folder;
  std::string address;
  std::optional<S3Output> s3;
  std::optional<ArchivedFlow> flow;  // with `s3`

 private:
  Json first_;
  std::unique_ptr<PathLock> following_;
};

double attempt_date_in(const Json& status) { return status.at("history").back().at("date"); }

// Each addition to the records' files has a fixed cost. So the longer that takes, the less
// often it is done.
class RecordsDrain {
 public:
  RecordsDrain(Client& client, Archive& archive) : client_(client), archive_(archive) {}

  void catch_up(Step saved, bool is_last) {
    constexpr double kRestToWork = 4;
    const double began = monotonic_seconds();
    // With --keep, S3 gets one batch, at the end.
    if (!is_last && (saved == looked_at_ || began < due_ || (archive_.s3 && !archive_.user.moves)))
      return;
    HeldJob job(client_, archive_.user.job);
    archive_.require_fit(job.status());
    if (const std::vector<DatasetId> records = job.records(); !records.empty()) {
      const Step last = records.back().step;
      const ProbeSets probes = archive_.s3 ? send(job, last) : write(job, archive_.folder);
      archive_.release(client_, {{"records_to", last}, {"probes", probes}},
                       attempt_date_in(job.status()));
      fmt::print("The planes and probes up to step {} are in {}\n", last, archive_.address);
      std::fflush(stdout);
    }
    looked_at_ = saved;
    due_ = monotonic_seconds() + kRestToWork * (monotonic_seconds() - began);
  }

 private:
  ProbeSets write(HeldJob& job, const Path& folder) const {
    const FolderLock lock(folder, archive_.user);
    write_breaks_csv(breaks_in(job.status()), folder);
    return export_records(job, lock, sent_to_);
  }

  ProbeSets send(HeldJob& job, Step last) {
    if (last <= sent_to_) return sent_probes_;
    archive_.flow->note(last, job.status());
    send_batch(*archive_.s3, last, [&](const Path& batch) { sent_probes_ = write(job, batch); });
    sent_to_ = last;
    return sent_probes_;
  }

  Client& client_;
  Archive& archive_;
  // The cluster may still list what was sent, having joined it with later records meanwhile.
  std::optional<Step> sent_to_;
  ProbeSets sent_probes_;
  Step looked_at_;
  double due_ = 0;
};

// Takes archived snapshots off the cluster, and tells of them. That waits for a commit, which takes
// longer than writing a small snapshot. So those that come in quick succession go together.
class SnapshotRelease {
 public:
  SnapshotRelease(const Client& client, Archive& archive) : clients_(client), archive_(archive) {}

  void add(Step step, const Json& status) {
    if (archive_.s3) {
      archive_.flow->note(step, status);
      archive_.s3->send(archive_.folder / "snapshots");
    }
    written_[step] = attempt_date_in(status);
    if (monotonic_seconds() >= due_) flush();
  }

  void flush() {
    constexpr Index kLanes = 16;
    constexpr double kGatheringSeconds = 0.5;
    const std::vector<std::pair<Step, double>> written(written_.begin(), written_.end());
    for_each_in_lanes(0, std::ssize(written), kLanes, [&](Index number) {
      release(written[number].first, written[number].second);
    });
    for (const auto& [step, date] : std::exchange(written_, {}))
      fmt::print("The snapshot of step {} is in {}\n", step, archive_.address);
    std::fflush(stdout);
    due_ = monotonic_seconds() + kGatheringSeconds;
  }

  void call_off() { written_.clear(); }

 private:
  void release(Step step, double attempt_date) {
    try {
      clients_.persist([&](Client& client) {
        archive_.release(client, {{"step", step}}, attempt_date);
      });
    } catch (const Refused& refusal) {
      remark(fmt::format("The cluster keeps its copy for now, since {}", refusal.what()));
    }
  }

  Transfer clients_;
  Archive& archive_;
  std::map<Step, double> written_;  // with the date of the attempt in which each was read
  double due_ = 0;
};

void follow(Client& client, const ArchiveOptions& options) {
  const std::string path = brief_status_path(options.job);
  Archive archive(client, options);
  SnapshotDrain drain(client, archive.user, archive.folder, {.aligned = options.aligned});
  ProgressLine progress;
  SnapshotRelease release(client, archive);
  RecordsDrain records(client, archive);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      const Json status = client.get(path);
      archive.require_fit(status);
      const bool is_last = has_ended(status.at("state").get<std::string>());
      // The jobs that waited for this one have their starts by now.
      if (is_last && !options.keep) drain.begin_again();
      // A snapshot that cannot be had must not keep all else on the workers' disks.
      std::exception_ptr failure;
      try {
        drain.catch_up(status, std::bind_front(&SnapshotRelease::add, &release));
      } catch (const std::exception&) {
        failure = std::current_exception();
      }
      release.flush();
      records.catch_up(status.at("saved_step"), is_last);
      if (failure) std::rethrow_exception(failure);
      if (is_last) break;
    } catch (const Unreachable& error) {
      progress.announce(fmt::format("Waiting: {}", error.what()));
    } catch (const Superseded& error) {
      progress.announce(fmt::format("Beginning again: {}", error.what()));
      release.call_off();
      drain.begin_again();
    }
  }
  if (archive.s3) archive.s3->tell_of_address();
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
