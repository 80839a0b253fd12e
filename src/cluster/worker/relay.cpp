#include "cluster/worker/relay.hpp"

namespace millrace::inline worker {
namespace {

// These bound the packets that a parent gets. Each level of the tree adds as much delay. The
// leader of a large cluster has less time to spare, so at the top they grow with the period.
constexpr double kGatherSeconds = 0.15;
constexpr double kUrgentGapSeconds = 0.02;

}  // namespace

void Relay::say(const NodeName& child, BulletinKind kind, Index session) {
  bulletins_.emplace_back(
      child,
      Bulletin{.kind = kind, .session = session, .common = common_, .relays_above = relays_above_});
}

void Relay::on_summary(double now, Summary summary) {
  if (summary.leader != common_.leader())
    return say(summary.sender, BulletinKind::restart, summary.session);
  Child& child = children_[summary.sender];
  const Feed::Hearing hearing = child.feed.hear(now, summary);
  if (hearing == Feed::Hearing::stale) return;
  if (hearing == Feed::Hearing::unknown)
    return say(summary.sender, BulletinKind::restart, summary.session);
  if (hearing == Feed::Hearing::begun) child.passed.clear();
  if (!child.is_owed_an_answer()) child.quiet_since = now;
  child.waiting = summary.number;
  const double stretch = is_at_the_top_ ? common_.heartbeat_seconds / kHeartbeatSeconds : 1;
  for (Report& report : summary.reports) {
    Route& route = routes_[report.worker];
    if (report.process != route.process || report.number > route.number)
      route = {summary.sender, report.process, report.number};
    due_ = std::min(due_, report.is_urgent ? passed_at_ + stretch * kUrgentGapSeconds
                                           : now + stretch * kGatherSeconds);
    reports_.push_back(std::move(report));
  }
}

void Relay::restart() {
  for (const auto& [name, child] : std::exchange(children_, {}))
    say(name, BulletinKind::restart, child.feed.session());
  routes_.clear();
  reports_.clear();
  due_ = std::numeric_limits<double>::infinity();
}

void Relay::follow(const Common& common) {
  common_ = common;
  restart();
}

void Relay::pass_up(double now, Summary& summary) {
  if (reports_.empty()) return;
  std::ranges::move(std::exchange(reports_, {}), std::back_inserter(summary.reports));
  for (auto& [name, child] : children_)
    if (child.waiting > 0)
      child.passed.emplace_back(summary.number, std::exchange(child.waiting, 0));
  due_ = std::numeric_limits<double>::infinity();
  passed_at_ = now;
}

void Relay::pass_down(double now, Bulletin bulletin, const JobSheets& sheets) {
  common_ = std::move(bulletin.common);
  for (auto& [name, child] : children_)
    for (; !child.passed.empty() && child.passed.front().first <= bulletin.heard;
         child.passed.pop_front())
      child.feed.acknowledge(child.passed.front().second);
  for (Envelope& envelope : bulletin.envelopes) {
    const auto route = routes_.find(envelope.worker);
    const auto child =
        route == routes_.end() ? children_.end() : children_.find(route->second.child);
    if (child != children_.end()) child->second.feed.deliver(now, std::move(envelope));
  }
  for (auto& [name, child] : children_)
    if (std::optional<Bulletin> next = child.feed.next(now, common_, sheets)) {
      bulletins_.emplace_back(name, std::move(*next));
      child.quiet_since = now;
    }
}

Bulletins Relay::take_bulletins(double now) {
  for (auto& [name, child] : children_)
    if (child.is_owed_an_answer() && now - child.quiet_since >= kRelayPatienceSeconds / 2) {
      say(name, BulletinKind::wait, child.feed.session());
      child.quiet_since = now;
    }
  return std::exchange(bulletins_, {});
}

}  // namespace millrace::inline worker
