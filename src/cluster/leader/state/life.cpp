#include "cluster/leader/state/life.hpp"

#include <algorithm>

#include "base/json.hpp"

namespace millrace::leader {

MILLRACE_JSON_ENUM(Goal, {Goal::run, "run"}, {Goal::pause, "pause"}, {Goal::cancel, "cancel"})
MILLRACE_JSON_ENUM(Phase, {Phase::queued, "queued"}, {Phase::live, "live"},
                   {Phase::restarting, "restarting"}, {Phase::displaced, "displaced"},
                   {Phase::halted, "halted"}, {Phase::finished, "finished"},
                   {Phase::failed, "failed"}, {Phase::blown_up, "blown_up"})
MILLRACE_JSON_ENUM(Stop, {Stop::none, "none"}, {Stop::restart, "restart"}, {Stop::yield, "yield"})
MILLRACE_JSON_ENUM(Trouble, {Trouble::none, "none"}, {Trouble::interrupted, "interrupted"},
                   {Trouble::blocked, "blocked"})
MILLRACE_JSON_ENUM(JobState, {JobState::queued, "queued"}, {JobState::running, "running"},
                   {JobState::recovering, "recovering"}, {JobState::paused, "paused"},
                   {JobState::finished, "finished"}, {JobState::failed, "failed"},
                   {JobState::cancelled, "cancelled"})

JobState Life::shown_state() const {
  if (is(Phase::halted)) return is_cancelled() ? JobState::cancelled : JobState::paused;
  if (is(Phase::finished)) return JobState::finished;
  if (is(Phase::failed) || is(Phase::blown_up)) return JobState::failed;
  if (trouble_ == Trouble::blocked) return JobState::paused;
  if (trouble_ == Trouble::interrupted) return JobState::recovering;
  return is(Phase::queued) ? JobState::queued : JobState::running;
}

Life Life::in(Phase phase) const {
  Life next = *this;
  next.phase_ = phase;
  next.stop_ = Stop::none;
  next.ended_.reset();
  return next;
}

Life Life::with_goal(Goal goal) const {
  Life next = *this;
  next.goal_ = goal;
  return next;
}

Life Life::queued(std::string_view reason) const {
  return in(Phase::queued).explained(Trouble::none, reason);
}

Life Life::started() const { return in(Phase::live); }

Life Life::stopping(Stop stop) const {
  Life next = *this;
  if (is_live()) next.stop_ = std::max(stop_, stop);
  return next;
}

Life Life::stepping() const {
  return trouble_ == Trouble::none ? *this : explained(Trouble::none, "");
}

Life Life::stopped() const { return in(Phase::restarting); }

Life Life::blocked(std::string_view reason) const {
  return in(is(Phase::queued) ? Phase::queued : Phase::displaced)
      .explained(Trouble::blocked, reason);
}

Life Life::halted(Phase how, std::string_view reason, double date) const {
  Life next = in(how).explained(Trouble::none, reason);
  if (how != Phase::halted || is_cancelled()) next.ended_ = is(how) ? ended_.value_or(date) : date;
  return next;
}

Life Life::explained(std::string_view reason) const { return explained(trouble_, reason); }

Life Life::explained(Trouble trouble, std::string_view reason) const {
  Life next = *this;
  next.trouble_ = trouble;
  next.reason_ = reason.substr(0, kLongestReason);
  return next;
}

Life Life::of_earlier_release(const Json& progress) {
  const JobState state = progress.at("state");
  const std::string reason = progress.at("reason");
  const bool is_active = progress.at("active"), is_live = progress.at("live");
  const double date = progress.value("ended", std::optional<double>()).value_or(0);
  const Life life = Life().with_goal(is_active ? Goal::run : Goal::pause);
  const Life live = life.started().stopping(progress.value("stop", Stop::none));
  switch (state) {
    case JobState::cancelled:
      return life.with_goal(Goal::cancel).halted(Phase::halted, reason, date);
    case JobState::failed:
      return life.halted(progress.value("blown_up", false) ? Phase::blown_up : Phase::failed,
                         reason, date);
    case JobState::finished:
      return life.halted(Phase::finished, reason, date);
    case JobState::running:
    case JobState::recovering:
      return (is_live ? live : life.stopped())
          .explained(state == JobState::running ? Trouble::none : Trouble::interrupted, reason);
    default:
      break;
  }
  if (is_live) return live.explained(Trouble::blocked, reason);
  if (!is_active) return life.halted(Phase::halted, reason, date);
  if (state == JobState::queued) return life.queued(reason);
  return (progress.value("was_queued", false) ? life : life.stopped()).blocked(reason);
}

void to_json(Json& json, const Life& life) {
  json = {{"goal", life.goal_},   {"phase", life.phase_},     {"stop", life.stop_},
          {"ended", life.ended_}, {"trouble", life.trouble_}, {"reason", life.reason_}};
}

void from_json(const Json& json, Life& life) {
  json.at("goal").get_to(life.goal_);
  json.at("phase").get_to(life.phase_);
  json.at("stop").get_to(life.stop_);
  json.at("ended").get_to(life.ended_);
  json.at("trouble").get_to(life.trouble_);
  json.at("reason").get_to(life.reason_);
}

}  // namespace millrace::leader
