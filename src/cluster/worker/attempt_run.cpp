#include "cluster/worker/attempt_run.hpp"

#include <spdlog/spdlog.h>

#include "saving/copy.hpp"
#include "stepping/step_work.hpp"

namespace millrace::inline worker {
namespace {

constexpr Index kRowsPerHeartbeat = 2000;
// Fewer than one commit takes. The next rows follow only once these are stored, so a job with a
// backlog holds up the leader's other records for one commit at most.
constexpr Index kValuesPerHeartbeat = 50'000;
constexpr double kRetrySeconds = 1;
// A parked solver that takes longer to answer may be stuck, and a new process takes its place.
constexpr double kWakingSeconds = 3;
// A solver that says nothing for this long is waiting, as for a peer.
constexpr double kIdleAfterSteps = 4;
constexpr double kIdleAfterSeconds = 1;

Index guess_shard_bytes(const Assignment& assignment) {
  return saved_bytes_per_point(assignment.settings) *
         assignment.layout.block(assignment.rank, assignment.settings.grid).size();
}

Index rows_for_a_heartbeat(const std::deque<Row>& rows) {
  if (rows.empty()) return 0;
  return std::min(std::ssize(rows), std::clamp<Index>(kValuesPerHeartbeat / rows.front().columns(),
                                                      1, kRowsPerHeartbeat));
}

bool is_running(SolverPhase phase) {
  return phase == SolverPhase::starting || phase == SolverPhase::stepping ||
         phase == SolverPhase::done;
}

}  // namespace

AttemptRun::AttemptRun(const SolverLaunch& launch, const WorkerParts& parts,
                       std::unique_ptr<SolverChild> parked)
    : parts_(parts),
      id_(launch.assignment.id),
      rank_(launch.assignment.rank),
      joined_(launch.assignment.joined),
      shard_bytes_(guess_shard_bytes(launch.assignment)),
      paths_(parts.network),
      solver_(std::move(parked)) {
  spdlog::info("starting rank {} of job {}, attempt {}{}", rank_, id_.job, id_.attempt,
               solver_ ? ", in a process that is ready" : "");
  parts_.has_news = true;
  if (solver_) unanswered_ = launch;
  wake_by_ = started_at_ + kWakingSeconds;
  start_solver(launch);
}

void AttemptRun::start_solver(const SolverLaunch& launch) {
  try {
    if (!solver_)
      solver_ = std::make_unique<SolverChild>(parts_.port, parts_.network, parts_.inbox);
    solver_->launch(launch, [this](const SolverUpdate& update) { on_update(update); });
  } catch (const std::exception& error) {
    on_update({.status = {.phase = SolverPhase::crashed, .reason = error.what()}});
  }
}

std::unique_ptr<SolverChild> AttemptRun::park() {
  if (!solver_ || status_.phase == SolverPhase::crashed || status_.phase == SolverPhase::blown_up ||
      status_.phase == SolverPhase::wrong_bits)
    return nullptr;
  solver_->park();
  return std::move(solver_);
}

void AttemptRun::obey(const Duty& duty) {
  if (duty.directive.saved > directive_.saved && status_.phase == SolverPhase::stepping)
    parts_.keeper.expect_shard(shard_bytes_);
  if (duty.directive.logged > directive_.logged && std::ssize(rows_) > rows_for_a_heartbeat(rows_))
    parts_.has_news = true;
  directive_ = duty.directive;
  directory_ = duty.directory;
  if (solver_) solver_->direct(directive_);
  forget_acknowledged();
  if (duty.placement == placement_) return;
  placement_ = duty.placement;
  for (auto& [dataset, shard] : shards_) {
    shard.result.reset();
    protect(dataset, shard);
  }
}

void AttemptRun::tend() {
  if (unanswered_ && monotonic_seconds() > wake_by_) {
    spdlog::warn("the solver of the last attempt does not answer, so a new one starts");
    solver_.reset();
    start_solver(*std::exchange(unanswered_, std::nullopt));
    if (solver_) solver_->direct(directive_);
  }
  if (solver_) solver_->pass_on_key();
  // Free space need not show that, as under a quota, and the leader must not send it another rank.
  if (const Floor floor = parts_.keeper.floor(); status_.phase == SolverPhase::starting &&
                                                 floor.held < shard_bytes_ &&
                                                 floor.asked >= shard_bytes_)
    parts_.keeper.note_failed_write(shard_bytes_);
  retry_failures();
  if (status_.phase == SolverPhase::stepping && shard_bytes_ > kLargestLightShard)
    paths_.tend(placement_, directory_, monotonic_seconds());
}

void AttemptRun::tell_fetched() {
  if (solver_) solver_->tell_fetched();
}

Foreground AttemptRun::foreground() const {
  const double step = status_.seconds_per_step;
  const bool is_idle = monotonic_seconds() - heard_at_ > kIdleAfterSteps * step + kIdleAfterSeconds;
  const bool is_stepping = status_.phase == SolverPhase::stepping && !status_.awaits_save &&
                           !directive_.save_and_stop && !is_idle;
  const bool hurries = directive_.hurries_saves && !shards_.empty();
  return {.step_seconds = is_stepping && !hurries ? step : 0,
          .is_moving_state = status_.phase == SolverPhase::starting || directive_.save_and_stop ||
                             !shards_.empty(),
          .stretch = brake_.stretch()};
}

void AttemptRun::retry_failures() {
  for (auto& [dataset, shard] : shards_) {
    const std::optional<ProtectResult>& result = *shard.result;
    if (!shard.in_flight && result && !result->error.empty() &&
        monotonic_seconds() > shard.retry_at)
      protect(dataset, shard);
  }
}

AttemptReport AttemptRun::report() const {
  AttemptReport report{.id = id_,
                       .rank = rank_,
                       .seconds = monotonic_seconds() - started_at_,
                       .status = status_,
                       .notices = notices_,
                       .joined = joined_,
                       .quiet_peers = quiet_peers_};
  const Index rows = rows_for_a_heartbeat(rows_);
  report.rows.assign(rows_.begin(), rows_.begin() + rows);
  // News of a blow-up must not overtake the rows that lead up to it.
  if (rows < std::ssize(rows_) && status_.phase == SolverPhase::blown_up)
    report.status.phase = SolverPhase::stepping;
  for (const auto& [dataset, shard] : shards_)
    if (const std::optional<ProtectResult>& result = *shard.result)
      report.shards.push_back(*result);
  return report;
}

void AttemptRun::on_update(const SolverUpdate& update) {
  if (unanswered_ && !solver_->has_answered()) {
    wake_by_ = 0;  // the parked process has died
    return;
  }
  unanswered_.reset();
  if (update.quiet_peers) {
    quiet_peers_ = *update.quiet_peers;
    parts_.has_news = true;
    return;
  }
  const SolverStatus& next = update.status;
  if (next.phase != status_.phase || next.is_ready != status_.is_ready ||
      next.takeover != status_.takeover || next.save_error_step != status_.save_error_step ||
      !update.rows.empty() || update.notice)
    parts_.has_news = true;
  if (!next.save_error.empty() && next.save_error_step != status_.save_error_step)
    parts_.keeper.note_failed_write(shard_bytes_);
  time_steps(update);
  if (status_.phase == SolverPhase::starting && next.phase == SolverPhase::stepping)
    parts_.keeper.expect_shard(shard_bytes_);
  // The first cause of an attempt's end is the true one.
  if (is_running(status_.phase)) {
    status_ = next;
    if (!is_running(next.phase)) spdlog::warn("job {} stopped: {}", id_.job, next.reason);
  }
  rows_.insert(rows_.end(), update.rows.begin(), update.rows.end());
  if (update.notice) notices_.push_back(*update.notice);
  for (const auto& [dataset, record] : update.shards) {
    if (dataset.kind == DatasetKind::save) shard_bytes_ = record.bytes;
    protect(dataset,
            shards_[dataset] = {
                .record = record, .written_at = heard_at_, .step_before = next.seconds_per_step});
  }
  forget_acknowledged();
}

void AttemptRun::time_steps(const SolverUpdate& update) {
  heard_at_ = monotonic_seconds();
  const Index steps = update.status.step - status_.step;
  if (steps <= 0) return;
  const double seconds =
      (heard_at_ - std::exchange(stepped_at_, heard_at_)) / static_cast<double>(steps);
  for (auto& [dataset, shard] : shards_) shard.longest_step = std::max(shard.longest_step, seconds);
  if (status_.phase == SolverPhase::stepping && !directive_.hurries_saves)
    brake_.on_steps(seconds, !shards_.empty());
}

void AttemptRun::protect(const DatasetId& dataset, Shard& shard) {
  if (!shard.result) shard.result = std::make_shared<std::optional<ProtectResult>>();
  if (placement_.owner.empty()) return;  // a successor is told only once it is a member
  shard.record.placement = placement_;
  shard.in_flight = true;
  const auto record = [this, wanted = std::weak_ptr(shard.result)](const ProtectResult& result) {
    if (wanted.expired()) return;
    Shard& finished = shards_.at(result.dataset);
    *finished.result = result;
    finished.in_flight = false;
    finished.retry_at = monotonic_seconds() + kRetrySeconds;
    parts_.has_news = true;
    if (!result.error.empty()) spdlog::warn("{}: {}", result.dataset.text(), result.error);
  };
  parts_.keeper.protect({.dataset = dataset,
                         .record = shard.record,
                         .directory = directory_,
                         .purpose = WriteClass::save},
                        [&inbox = parts_.inbox, record](ProtectResult result) {
                          inbox.post([record, result = std::move(result)] { record(result); });
                        });
}

void AttemptRun::forget_acknowledged() {
  // One whose step has changed must reach the leader, which then begins the attempt again.
  while (!rows_.empty() && rows_.front().step <= directive_.logged && rows_.front().is_sound())
    rows_.pop_front();
  // 0 means that no save is settled, so a save of step 0 stands until the attempt ends.
  const Step settled = std::max(directive_.saved, directive_.abandoned);
  if (settled == Step{}) return;
  std::erase_if(notices_, [&](const SaveNotice& notice) { return notice.step <= settled; });
  for (const auto& [dataset, shard] : shards_)
    if (dataset.step == directive_.saved && shard.record.bytes > kLargestLightShard)
      spdlog::info(
          "{} committed {:.2f} s after the copy; steps took {:.2f} s before, and up to "
          "{:.2f} s meanwhile; the sending was stretched {:.1f} times",
          dataset.text(), monotonic_seconds() - shard.written_at, shard.step_before,
          shard.longest_step, brake_.stretch());
  std::erase_if(shards_, [&](const auto& shard) { return shard.first.step <= settled; });
}

}  // namespace millrace::inline worker
