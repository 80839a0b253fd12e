#include "base/machine.hpp"
#include "base/pause.hpp"
#include "case/case_file.hpp"
#include "case/idle_keys.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/interrupts.hpp"
#include "cli/jobs/case_variants.hpp"
#include "cli/jobs/job_follower.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/run_folder.hpp"
#include "cli/jobs/run_record.hpp"
#include "cli/jobs/status_text.hpp"
#include "cli/jobs/submission.hpp"
#include "cli/text.hpp"
#include "cluster/client/held_job.hpp"
#include "cluster/client/snapshot_drain.hpp"
#include "cluster/local/local_cluster.hpp"
#include "files/export/breaks.hpp"
#include "files/export/diagnostics_file.hpp"

namespace millrace::inline cli {
namespace {

// With fewer points than this, a thread costs more in waking and waiting than it computes.
constexpr Index kPointsPerThread = 16'384;

constexpr Seconds kSnapshotPollInterval{2};

struct RunOptions {
  Path case_file;
  Path out;
  std::optional<Index> workers;
  Index spares = 0;
  std::optional<Index> threads;
  bool new_realisation = false;
  Repeated sets;
};

// Empty if the folder has no run yet.
std::string begun_text(const Path& out) {
  return RunRecord::read(RunCluster::record_in(RunCluster::folder_in(out)))
      .value_or(RunRecord{})
      .case_text;
}

class Run {
 public:
  // Checks all that can be checked before anything is made or started.
  explicit Run(const RunOptions& options)
      : options_(options),
        input_(case_with(options.case_file, read_case_text(options.case_file), options.workers,
                         options.sets, begun_text(options.out))),
        cluster_(RunCluster::folder_in(options.out), give_up_if_interrupted),
        record_file_(RunCluster::record_in(cluster_.folder().path)) {
    load_record();
    require_range("--workers and --spares together", record_.workers + options.spares,
                  record_.workers, kMostLocalWorkers);
    if (options.threads) require_range("--threads", *options.threads, 1, kMostThreads);
    require_layout(input_.settings, stepping_workers(input_.settings, record_.workers, {}), {});
    if (record_.job.empty()) check_start();
  }

  void carry_out() {
    create_output_folder(options_.out);
    RunCluster own(cluster_, RunCluster::Use::run);
    load_record();
    start(own);
    Client client(cluster_.folder(), give_up_if_interrupted_twice);
    client.set_announcer(remark);
    const FolderUser user =
        folder_user(FolderUser::Command::run, record_.job, give_up_if_interrupted_twice);
    const auto following = follow_into(options_.out, user);
    claim_output_folder(options_.out, client.get(job()), user, Unmarked::adopt);
    // An export that began before this must not replace the diagnostics once they are open.
    FolderLock(options_.out, user).require_held();
    follow(client, own);
    warn_of_strikes(client);
    write_results(client, FolderLock(options_.out, user));
  }

 private:
  static void give_up_if_interrupted() {
    if (interrupts() > 0) fail("interrupted before the first step");
  }

  static void give_up_if_interrupted_twice() {
    if (interrupts() > 1) fail("stopped at once; run again to resume from the latest save");
  }

  void load_record() {
    if (const auto earlier = RunRecord::read(record_file_)) {
      record_ = *earlier;
      const Case begun = parse_begun_case(record_.case_text, record_file_.string());
      // An earlier end may have moved them there.
      if (input_.has_another_start && begun.statistics.start_time == 0.0 &&
          input_.settings.statistics.start_time > 0.0)
        input_ = with_statistics_at_once(input_);
      require_continuation(begun, input_.settings);
      // Keeping the count keeps the layout, and so the bits.
      if (!input_.settings.resources.workers &&
          record_.workers >= input_.settings.resources.min_workers.value_or(1)) {
        input_.workers = record_.workers;
        override_workers(input_.settings, record_.workers);
      }
    } else if (holds_results(options_.out)) {
      fail<BadInput>("{} holds results that cannot be resumed; remove them, or name another --out",
                     options_.out.string());
    } else {
      record_ = {.request_id = new_request_id(), .case_text = input_.text};
    }
    // On one machine threads share memory, where workers would send messages.
    record_.workers = wanted_workers(input_.settings, 1);
    if (!input_.settings.resources.workers) input_.workers = record_.workers;
  }

  void check_start() {
    require_no_idle_keys(input_.settings);
    if (input_.settings.initial.kind == StartKind::job)
      throw BadInput(
          "initial.kind = \"job\" needs the cluster that holds that job, so use submit; or use "
          "kind = \"file\" with the path of its final.h5");
    if (input_.settings.initial.kind == StartKind::file) files_.check(input_);
  }

  LocalShape shape() const {
    const Index useful = input_.settings.grid.points() / kPointsPerThread;
    const Index threads = std::min<Index>(available_cores(), useful) / record_.workers;
    LocalShape shape = cluster_.shape().value_or(LocalShape{});
    shape.workers = record_.workers + options_.spares;
    shape.threads = options_.threads.value_or(std::max<Index>(threads, 1));
    return shape;
  }

  void start(RunCluster& own) {
    // A run that was killed leaves its nodes behind, perhaps of another build or thread count.
    cluster_.stop();
    cluster_.set_shape(shape());
    // The job must not take a step before it knows its new end and size.
    own.start(record_.job);
    Client client(cluster_.folder(), give_up_if_interrupted);
    const bool is_new = !std::filesystem::exists(record_file_);
    // The last run may have been killed as it submitted, and this one may bring another end.
    if (record_.job.empty() && !is_new)
      for (const Json& earlier : client.get("/v1/jobs")) record_.job = earlier.at("job");
    record_.write(record_file_);
    if (record_.job.empty()) submit(client);
    if (!is_new) resume(client);
  }

  void submit(Client& client) {
    try {
      record_.job = Submitter(client, std::exchange(files_, {})).submit(input_, record_.request_id);
    } catch (const BadInput&) {
      forget_and_rethrow();
    } catch (const Refused&) {
      forget_and_rethrow();
    }
    record_.write(record_file_);
  }

  // There is no job, so the next run in this folder may bring any case.
  [[noreturn]] void forget_and_rethrow() const {
    std::filesystem::remove(record_file_);
    throw;
  }

  void resume(Client& client) {
    const Json before = client.get(job());
    if (before.at("state") == "cancelled" || before.value("blown_up", false)) return;
    // Whoever runs it again has been told of the faults, and is this cluster's administrator.
    for (const std::string& name : workers_drained_for_wrong_bits(client))
      client.order(node_path(name) + "/drain", {{"undo", true}});
    client.order(job() + "/amend", case_request(input_));
    tell_of_passed_snapshots(before, client.get(job()));
    if (client.order(job() + "/resume", {{"new_realisation", options_.new_realisation}})
            .at("state") != "finished")
      remark(fmt::format("Resuming from step {}", before.at("saved_step").get<Index>()));
  }

  // Until the job ends, or has saved and paused after an interrupt.
  void follow(Client& client, const RunCluster& own) {
    DiagnosticsFile diagnostics(options_.out / "diagnostics.csv", breaks_in(client.get(job())));
    JobFollower follower(client, record_.job, Step(1));
    std::jthread snapshots(
        [&](const std::stop_token& stop) { write_snapshots(client, own, stop); });
    bool pausing = false;
    while (!follower.has_ended() && !(pausing && follower.is_paused())) {
      stop_if_moved(own);
      if (interrupts() > 0 && !std::exchange(pausing, true)) {
        follower.progress().announce("Saving, then stopping. Ctrl-C again stops without saving.");
        client.order(job() + "/pause");
      }
      for (const Row& row : follower.poll()) diagnostics.add(row);
      follower.caught_up() ? diagnostics.trim() : diagnostics.flush();
      reap_children();
      if (follower.is_paused() && !pausing) require_way_on(client);
    }
    diagnostics.sync();
    stop_if_moved(own);
  }

  bool has_moved(const RunCluster& own) const {
    return own.place() != cluster_.folder().path || own.is_removed();
  }

  // Its nodes go on in the new place, so it can still save there.
  void stop_if_moved(const RunCluster& own) const {
    if (!has_moved(own)) return;
    if (own.is_removed())
      fail(
          "{} has been removed, or moved to another disk, so the run cannot save; a copy of it "
          "goes on from its last save",
          own.place().string());
    Client client({own.place()}, give_up_if_interrupted_twice);
    JobFollower follower(client, record_.job, client.get(job()).at("step").get<Step>() + 1);
    client.order(job() + "/pause");
    while (!follower.has_ended() && !follower.is_paused()) follower.poll();
    fail(
        "the run's saves have been moved to {}, so it has saved there and stopped; run it again "
        "with --out {}",
        own.place().string(), own.place().parent_path().string());
  }

  static std::vector<std::string> workers_drained_for_wrong_bits(Client& client) {
    std::vector<std::string> names;
    for (const Json& node : client.get("/v1/nodes"))
      if (node.value("strikes", Json()) > 0 &&
          node.at("state").get<std::string>().starts_with("drain"))
        names.push_back(node.at("name"));
    return names;
  }

  static void warn_of_strikes(Client& client) {
    if (std::ranges::any_of(client.get("/v1/nodes"),
                            [](const Json& node) { return node.value("strikes", Json()) > 0; }))
      remark(
          "Warning: this machine has given wrong bits in this run. They were caught, and those "
          "steps computed again, but test its memory and processor");
  }

  void require_way_on(Client& client) const {
    const Json status = client.get(job());
    if (status.at("state") != "paused") return;
    if (!workers_drained_for_wrong_bits(client).empty())
      fail(
          "this machine has given wrong bits twice, so test its memory and processor. Those errors "
          "were caught, and the same command goes on from the save of step {}, here or elsewhere",
          status.at("saved_step").get<Index>());
    if (status.at("departed_step").is_null()) return;
    const Json& build = status.at("shown_by");
    fail(
        "steps {} to {} were shown but not saved, and step {} came out differently this time. "
        "Run it again {}with --new-realisation, which gives up those steps and marks the break",
        status.at("saved_step").get<Index>() + 1, status.at("step").get<Index>(),
        status.at("departed_step").get<Index>(),
        build.is_null() ? ""
                        : fmt::format("with the old build, {}; or ", build.get<std::string>()));
  }

  void write_snapshots(const Client& model, const RunCluster& own,
                       const std::stop_token& stop) const {
    const OutputSettings& output = input_.settings.output;
    if (output.snapshot_times.empty() && !output.snapshot_interval) return;
    Client client = model.another(0);
    const FolderUser user{FolderUser::Command::run, record_.job,
                          [](const Path&) { fail("an export is writing them"); }};
    SnapshotDrain drain(client, user, options_.out, {});
    while (pause_unless_stopped(stop, kSnapshotPollInterval) && !has_moved(own)) {
      try {
        drain.catch_up(client.get(job()), [](Step, const Json&) {});
      } catch (const std::exception&) {
        // The cluster keeps the snapshot, and the export at the end reports an error that lasts.
      }
    }
  }

  void write_results(const Client& client, const FolderLock& lock) const {
    HeldJob results(client, record_.job);
    const Json& status = results.status();
    if (!breaks_in(status).empty()) write_diagnostics(results, options_.out);
    export_results(results, lock, {});
    require_success(status);
    if (const Index saved = status.at("saved_step"); status.at("step") > saved)
      fail("steps {} to {} could not be saved; run the same command again to compute them anew",
           saved + 1, status.at("step").get<Index>());
    try {
      tell_of_end(status);
    } catch (const std::system_error&) {
      if (interrupts() == 0) throw;
    }
    // The same interrupt may have ended the reader of a pipe, or closed the terminal.
    if (interrupts() > 0 && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0))
      std::clearerr(stdout);
  }

  // The verdict is the export's, since an earlier release may have made the save.
  void tell_of_end(Json status) const {
    const Json summary = Json::parse(read_file(options_.out / "summary.json"));
    status["statistics"] = summary.value("statistics", status.at("statistics"));
    fmt::print("{} at step {}, time {:.6g}{}\n",
               status.at("state") == "finished" ? "Finished" : "Saved",
               status.at("saved_step").get<Index>(), status.at("saved_time").get<double>(),
               status.at("state") == "finished" ? "" : ". Run the same command again to resume");
    if (status.at("state") == "finished") fmt::print("{}", verdict_text(status));
    point_to_results(options_.out);
  }

  std::string job() const { return job_path(record_.job); }

  RunOptions options_;
  CaseInput input_;
  LocalCluster cluster_;
  Path record_file_;
  RunRecord record_;
  StartFiles files_;  // until the job is submitted
};

}  // namespace

Command run_command() {
  const auto options = std::make_shared<RunOptions>();
  return {"run",
          "Run a case on this machine and write its results; run again to resume",
          {{"CASE", &options->case_file, "The case file", kRequired},
           {"--out", &options->out, "The folder for the results and the saves", kRequired},
           workers_option(options->workers),
           set_option(options->sets),
           {"--spares", &options->spares, "Idle workers that take over from any that fail"},
           {"--threads", &options->threads, "For each worker; by default its share of the cores"},
           {"--new-realisation", &options->new_realisation,
            "If the steps since its save cannot be computed again, go on without them"}},
          [options] { Run(*options).carry_out(); }};
}

}  // namespace millrace::inline cli
