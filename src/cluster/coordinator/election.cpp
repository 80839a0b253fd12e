#include "cluster/coordinator/election.hpp"

#include <spdlog/spdlog.h>

namespace millrace::coordinator {
namespace {

constexpr Seconds kPollPatience(3);
// How long the head must stand still, if its leader does not answer or says that it has stopped.
constexpr double kAbandonedSeconds = 1;
// If it says that it leads. It may be waiting out a lost proposal, so only time with a quorum
// counts.
constexpr double kStuckSeconds = 6;
// For which the leader must seem cut off from the workers.
constexpr double kStrandedSeconds = 6;
// From only a few of them. The rest compute meanwhile, so there is less hurry.
constexpr double kPartlyStrandedSeconds = 15;
constexpr double kRescueGapSeconds = 60;

// To follow a reason why there is no quorum. Empty if all the others answer.
std::string whom_to_start(const Site& site, const Peers& peers) {
  std::vector<std::string> silent;
  for (const auto& [name, failure] : peers.silent()) silent.push_back(name);
  if (silent.empty()) return "";
  const Index answering = std::ssize(site.settings.coordinators) - std::ssize(silent);
  if (answering >= site.majority())
    return fmt::format("; {} cannot reach {}", site.own.name, fmt::join(silent, ", "));
  return fmt::format("; start or reconnect {} of {}, which {} cannot reach",
                     site.majority() - answering, fmt::join(silent, ", "), site.own.name);
}

// One that has gone on alone is a quorum to etcd, but would store each change on a single disk.
bool has_enough_members(const Site& site, EtcdClient& etcd) {
  return etcd.count_voters() >= site.majority();
}

}  // namespace

// A member that has skipped a transaction skips all later ones, though its head may look sound.
bool Election::lags_behind(const Head& head) const {
  const auto is_beside_it = [epoch = peers_.own().disk.epoch](const Greeting& other) {
    return other.ready && other.disk.epoch == epoch;
  };
  const Index ready = peers_.count(is_beside_it);
  return ready > 0 && ready == peers_.count([&](const Greeting& other) {
    return is_beside_it(other) && other.sequence > head.sequence;
  });
}

bool Election::should_claim(const std::optional<Head>& head, double now) {
  if (peers_.own().has_wrong_key) return false;
  if (!head) return true;
  const double still = now - head_moved_;
  if (lags_behind(*head)) {
    if (std::min(still, now - quorum_since_.value_or(now)) >= kStuckSeconds * slowness_)
      throw HeadDamaged();
    return false;
  }
  // Until the others have read their heads, it cannot tell whether its own lags.
  if (peers_.count(&Greeting::has_quorum) + 1 < site_.majority())
    return still >= 2 * kStuckSeconds * slowness_ && has_enough_members(site_, etcd_);
  const bool is_second_best = peers_.faster_peer() || peers_.own().is_damaged();
  const double abandoned = (is_second_best ? 3 : 1) * kAbandonedSeconds * slowness_;
  if (head->leader == site_.own.name) {
    // The data folder is locked, so the process that wrote this has gone. After a term that failed
    // here, the others get the first chance.
    return !has_claimed_ || still >= (site_.alone() ? 1 : 2) * abandoned;
  }
  if (site_.alone()) return true;
  const auto others = peers_.answering();
  const auto leader = others.find(head->leader);
  if (leader == others.end() || !leader->second.leading) return still >= abandoned;
  return std::min(still, now - quorum_since_.value_or(now)) >= kStuckSeconds * slowness_ ||
         should_rescue(leader->second, now) || should_relieve(leader->second, now);
}

bool Election::should_rescue(const Greeting& leader, double now) {
  const Greeting own = peers_.own();
  // While thousands start, a new leader may lag behind the others without being cut off.
  const bool hears_ever_more = leader.listening && leader.workers > most_listened_to_;
  most_listened_to_ = leader.listening ? std::max(most_listened_to_, leader.workers) : 0;
  if (!own.reaches_more_workers_than(leader) || leader.linked_workers > leaders_links_)
    outreached_since_ = now;
  leaders_links_ = leader.linked_workers.value_or(0);
  const bool misses_some =
      now - outreached_since_ >= (kPartlyStrandedSeconds - kStrandedSeconds) * slowness_;
  if (hears_ever_more || !(misses_some || own.hears_workers_that_miss(leader)))
    rescue_at_ = std::max(rescue_at_, now + kStrandedSeconds * slowness_);
  if (now < rescue_at_) return false;
  spdlog::warn("{} workers cannot hear the leader, and can reach this coordinator", own.workers);
  return true;
}

// The slow one never resigns, for it cannot know that another is able to lead.
bool Election::should_relieve(const Greeting& leader, double now) {
  if (now < relieve_at_ || !peers_.own().is_much_faster_than(leader)) return false;
  relieve_at_ = now + kRescueGapSeconds;
  spdlog::warn("the leader's disk is slow, and this coordinator's is not");
  return true;
}

// Only workers can vouch for them. A coordinator that has run ever since passes that on, for it
// would know an old disk of its epoch by its age. So does the head, in case that coordinator
// stopped before it was next greeted.
leader::Records Election::standing_of_records() const {
  const Greeting own = peers_.own();
  const auto leading = leadership();
  const bool has_been_told = (head_ && std::ranges::count(head_->granted_pleas, own.plea) > 0) ||
                             peers_.count([&](const Greeting& other) {
                               return !other.unvouched && other.disk.epoch == own.disk.epoch;
                             }) > 0;
  if (!own.unvouched || (leading ? leading->is_vouched_for() : has_been_told))
    return leader::Records::current;
  if (site_.alone()) return own.is_copy ? leader::Records::copied : leader::Records::maybe_old;
  const bool is_untried = head_.value_or(Head{}).changed.epoch != own.disk.epoch;
  if (!is_untried || own.disk.origin == EpochOrigin::majority) return leader::Records::agreed;
  return own.disk.origin == EpochOrigin::backup ? leader::Records::copied
                                                : leader::Records::maybe_old;
}

void Election::step_down() {
  peers_.set(&Greeting::leading, false);
  peers_.set(&Greeting::refuted, std::nullopt);
  peers_.set(&Greeting::workers_up, 0);
  const std::lock_guard lock(mutex_);
  if (!leadership_) return;
  leadership_->end();
  failure_ = leadership_->failure();
  past_.push_back(std::exchange(leadership_, nullptr));
}

void Election::on_damaged_head() {
  step_down();
  peers_.set(&Greeting::ready, false);
  if (!peers_.own().has_damaged_head) spdlog::error("{}", HeadDamaged().what());
  peers_.set(&Greeting::has_damaged_head, true);
  try {
    if (site_.alone()) replace_head(etcd_, read_spare_log(site_).value_or(SparedEntries{}).head);
  } catch (const Unavailable& error) {
    spdlog::warn("{}", error.what());
  }
}

void Election::claim(const std::optional<Head>& head, leader::Records records,
                     const Leadership::SendBulletin& send_bulletin) {
  const double now = monotonic_seconds();
  has_claimed_ = true;
  const std::optional<Head> claimed = claim_head(etcd_, head, site_.own.name, slowness_);
  if (!claimed) return;
  // Two halves of the workers that each reach one coordinator must not swap leaders all the time.
  if (now >= rescue_at_) rescue_at_ = now + kRescueGapSeconds;
  peers_.set(&Greeting::loading, true);
  peers_.set(&Greeting::leading, true);
  auto begun =
      std::make_shared<Leadership>(site_, etcd_, files_, peers_, *claimed, records, send_bulletin);
  begun->set_slowness(slowness_);
  const std::lock_guard lock(mutex_);
  leadership_ = std::move(begun);
}

void Election::poll(const Leadership::SendBulletin& send_bulletin) {
  if (leadership_ && (leadership_->is_over() || leadership_->epoch() != peers_.own().disk.pledge))
    step_down();
  slowness_ = peers_.slowness();
  if (leadership_) leadership_->set_slowness(slowness_);
  std::erase_if(past_, [](const auto& past) { return past.use_count() == 1; });

  try {
    if (const std::string obstacle = member_.obstacle(); !obstacle.empty())
      throw Unavailable(obstacle);
    // Before the head is read, since the workers refute a leader that has been deposed too.
    const auto serving = leadership();
    const std::optional<bool> refuted = serving ? serving->is_refuted() : std::nullopt;
    const std::optional<Head> head = read_head(etcd_, kPollPatience * slowness_);
    const double now = monotonic_seconds();
    if (!quorum_since_) quorum_since_ = now;
    if (head.value_or(Head{}).term != head_.value_or(Head{}).term)
      rescue_at_ = std::max(rescue_at_, now + kStrandedSeconds * slowness_);
    if (std::exchange(head_, head) != head) head_moved_ = now;
    const leader::Records records = standing_of_records();
    if (records == leader::Records::current) peers_.set(&Greeting::unvouched, false);
    const bool claims = !leadership_ && should_claim(head, now);
    peers_.set(&Greeting::sequence, head.value_or(Head{}).sequence);
    peers_.set(&Greeting::changed, head.value_or(Head{}).changed);
    peers_.set(&Greeting::ready, true);
    peers_.set(&Greeting::has_damaged_head, false);

    if (claims) return claim(head, records, send_bulletin);
    if (!leadership_) return;
    if (head.value_or(Head{}).term != leadership_->term()) return step_down();
    peers_.set(&Greeting::loading, !serving);
    peers_.set(&Greeting::listening, serving && serving->view(std::mem_fn(&Leader::is_listening)));
    peers_.set(&Greeting::refuted, refuted);
    if (serving)
      peers_.set(&Greeting::workers_up, serving->view(std::mem_fn(&Leader::count_workers_up)));
  } catch (const HeadDamaged&) {
    on_damaged_head();
  } catch (const Unavailable& error) {
    if (quorum_since_) spdlog::warn("no quorum: {}", error.what());
    quorum_since_.reset();
    peers_.set(&Greeting::ready, false);
    peers_.set(&Greeting::has_damaged_head, false);
  }
}

void Election::resign() {
  step_down();
  for (const auto& past : past_) past->stop();
}

std::shared_ptr<Leadership> Election::leadership() const {
  const std::lock_guard lock(mutex_);
  return leadership_ && leadership_->is_serving() ? leadership_ : nullptr;
}

std::optional<CoordinatorSettings> Election::other_leader() const {
  for (const auto& [name, greeting] : peers_.answering())
    if (greeting.leading && greeting.ready) return site_.find(name);
  return std::nullopt;
}

std::string Election::excuse() const {
  if (const auto leader = other_leader())
    return fmt::format("{} does not lead; {} does", site_.own.name, leader->name);
  const std::string trouble = site_.alone() ? peers_.own().trouble() : "";
  const std::string advice = trouble.empty() ? whom_to_start(site_, peers_) : "; " + trouble;
  if (const std::string obstacle = member_.obstacle(); !obstacle.empty()) return obstacle + advice;
  if (peers_.own().has_damaged_head) return HeadDamaged().what() + advice;
  if (peers_.own().ready && std::ssize(peers_.answering_and_own()) >= site_.majority()) {
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) return "the coordinators are choosing a leader";
    return fmt::format("the coordinators are choosing a leader; {} last failed to lead: {}{}",
                       site_.own.name, failure_, advice);
  }
  return std::string(site_.alone() ? kNoAnswerYet : kNoQuorum) + advice;
}

}  // namespace millrace::coordinator
