#include "worker/attempt_run.hpp"

#include <spdlog/spdlog.h>

namespace millrace {
namespace {

constexpr Index kRowsPerHeartbeat = 2000;
constexpr double kRetrySeconds = 1;

bool is_running(SolverPhase phase) {
  return phase == SolverPhase::starting || phase == SolverPhase::stepping ||
         phase == SolverPhase::done;
}

}  // namespace

AttemptRun::AttemptRun(const SolverLaunch& launch, const WorkerParts& parts)
    : parts_(parts), id_(launch.assignment.id), rank_(launch.assignment.rank) {
  spdlog::info("starting rank {} of job {}, attempt {}", rank_, id_.job, id_.attempt);
  parts_.has_news = true;
  try {
    solver_.emplace(launch, parts.mesh_listener, parts.network, parts.inbox,
                    [this](const SolverUpdate& update) { on_update(update); });
  } catch (const std::exception& error) {
    on_update({.status = {.phase = SolverPhase::crashed, .reason = error.what()}});
  }
}

void AttemptRun::obey(const Duty& duty) {
  if (duty.directive.logged > directive_.logged && std::ssize(rows_) > kRowsPerHeartbeat)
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

void AttemptRun::retry_failures() {
  for (auto& [dataset, shard] : shards_) {
    const std::optional<ProtectResult>& result = *shard.result;
    if (!shard.in_flight && result && !result->error.empty() &&
        monotonic_seconds() > shard.retry_at)
      protect(dataset, shard);
  }
}

AttemptReport AttemptRun::report() const {
  AttemptReport report{.id = id_, .rank = rank_, .status = status_, .notices = notices_};
  const Index rows = std::min(std::ssize(rows_), kRowsPerHeartbeat);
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
  const SolverStatus& next = update.status;
  if (next.phase != status_.phase || next.save_error_step != status_.save_error_step ||
      !update.rows.empty() || update.notice)
    parts_.has_news = true;
  // The first cause of an attempt's end is the true one.
  if (is_running(status_.phase)) {
    status_ = next;
    if (!is_running(next.phase)) spdlog::warn("job {} stopped: {}", id_.job, next.reason);
  }
  rows_.insert(rows_.end(), update.rows.begin(), update.rows.end());
  if (update.notice) notices_.push_back(*update.notice);
  for (const auto& [dataset, record] : update.shards)
    protect(dataset, shards_[dataset] = Shard{record});
  forget_acknowledged();
}

void AttemptRun::protect(const DatasetId& dataset, Shard& shard) {
  if (!shard.result) shard.result = std::make_shared<std::optional<ProtectResult>>();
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
  parts_.keeper.protect({.dataset = dataset, .record = shard.record, .directory = directory_},
                        [&inbox = parts_.inbox, record](ProtectResult result) {
                          inbox.post([record, result = std::move(result)] { record(result); });
                        });
}

void AttemptRun::forget_acknowledged() {
  while (!rows_.empty() && rows_.front().step <= directive_.logged) rows_.pop_front();
  // 0 means that no save is settled, so a save of step 0 stands until the attempt ends.
  const Step settled = std::max(directive_.saved, directive_.abandoned);
  if (settled == Step{}) return;
  std::erase_if(notices_, [&](const SaveNotice& notice) { return notice.step <= settled; });
  std::erase_if(shards_, [&](const auto& shard) { return shard.first.step <= settled; });
}

}  // namespace millrace
