#include "cluster/coordinator/worker_links.hpp"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/descriptors.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/hello.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLargestBacklog = kLargestFrame;
constexpr double kProbeSeconds = 0.5;
constexpr double kRollCallSeconds = 2;  // into a term
constexpr std::size_t kMostProbes = 256;
constexpr double kCountingSeconds = 1.25 * kHeartbeatSeconds;
// A worker that has had no answer repeats its call ever more seldom, but within this time.
constexpr double kLongestRepeatSeconds = 12;
constexpr double kLongestSearchGapSeconds = 4;  // of a worker that is left to itself
constexpr double kEchoSeconds = 3;
// About a quarter of a small core. A follower with a full one costs the leader its quorum.
constexpr double kSearchesEachSecond = 500;

Index term_of(const std::shared_ptr<Leadership>& leadership) {
  return leadership ? leadership->term() : 0;
}

// A worker that asks for a name in use waits until its holder is found dead, or is heard again.
CoordinatorReply reply_to_newcomer(const NodeName& name, const Namesake& holder, double waited) {
  if (holder.silent_seconds.value_or(waited) + kHeartbeatSeconds / 2 > waited) return {};
  return {.refusal = fmt::format(
              "a worker named {} is already running at {}; give this one another --name", name,
              holder.storage.text())};
}

}  // namespace

// A worker states everything afresh on a new link, so a link serves one term only.
struct WorkerLinks::Line {
  std::shared_ptr<Link> link;
  std::shared_ptr<void> tally;  // shared by all lines that have a link, and so their count
  double opened_at = monotonic_seconds();
  bool is_welcome = false;    // its hello named this protocol
  std::optional<Index> term;  // of its first heartbeat
  NodeName worker;
  Address storage;
  std::string boot_id;
  bool replaced = false;  // by a newer link from the same worker
  Index counted_in = -1;
  double counted_at = 0;  // under the mutex
  bool has_testified = false;
  std::atomic<double> searches_until = 0;  // unless it finds a leader, it calls again by then
};

WorkerLinks::WorkerLinks(Descriptor listener, const Site& site, const Election& election,
                         Peers& peers)
    : election_(election), peers_(peers), second_opinion_(site, peers), network_(site.key) {
  backlog_.attach(network_);
  network_.accept(std::move(listener),
                  [this, tally = std::make_shared<bool>()](const std::shared_ptr<Link>& link) {
                    if (tally.use_count() > most_worker_links() || !can_spare_a_descriptor())
                      return link->close();
                    const auto line = std::make_shared<Line>(link, tally);
                    link->start({[this, line](const Bytes& frame) { on_frame(line, frame); },
                                 [this, line](const std::string& /*why*/) { on_close(line); }});
                  });
}

// No link may outlive the network.
WorkerLinks::~WorkerLinks() {
  const std::lock_guard lock(mutex_);
  closing_ = true;
  backlog_.detach();
  lines_.clear();
  standby_.clear();
  linked_.clear();
  sounded_.clear();
  probes_.clear();
}

void WorkerLinks::on_frame(const std::shared_ptr<Line>& line, const Bytes& frame) {
  const auto count_as_linked = [&] {
    const std::lock_guard lock(mutex_);
    if (!closing_) linked_.insert(line);
    sounded_.erase(line);
  };
  if (!line->is_welcome) {
    HelloAnswer answer = answer_hello(frame);
    line->is_welcome = answer.is_welcome;
    if (line->is_welcome) {
      count_as_linked();
      const std::lock_guard lock(mutex_);
      line->worker = answer.caller.name;
      line->storage = answer.caller.storage;
      line->boot_id = answer.caller.boot_id;
      if (!closing_) standby_[line->worker] = line;
    }
    line->link->send(std::move(answer.frame));
    if (!line->is_welcome) line->link->close();  // what follows its hello cannot be read
    return;
  }
  if (is_echo(frame)) return count_as_linked();
  if (asks_who_leads(frame))
    return line->link->send(flatten(CoordinatorReply{.backlog = leaders_backlog_,
                                                     .leads_in = term_of(election_.leadership())}));
  const auto summary = unflatten<Summary>(frame);
  const Report* const own = summary.own_report();
  heard_now_ += std::ssize(summary.reports) - Index{own != nullptr};
  if (const Index period = period_; std::exchange(line->counted_in, period) != period) {
    ++heard_now_;
    const std::lock_guard lock(mutex_);
    line->counted_at = monotonic_seconds();
  }
  const auto leadership = election_.leadership();
  // A line that has had no orders has carried only searches, which state everything. Keeping it
  // spares a new leader thousands of handshakes.
  if (leadership && line->term == 0) {
    const std::lock_guard lock(mutex_);
    line->term.reset();
    line->opened_at = monotonic_seconds();
  }
  if (line->term && *line->term != term_of(leadership)) return line->link->close();
  if (!leadership) {
    line->term = 0;
    if (own != nullptr && !line->has_testified) {  // a new worker has nothing to tell at first
      const auto search = unflatten<Heartbeat>(own->body);
      const DiskAges ages = search.testimony.value_or(Testimony{}).ages;
      peers_.hear_worker(search.info.name, ages);
      line->has_testified = !ages.empty();
    }
    const double gap = search_gap_;
    line->searches_until = monotonic_seconds() + gap + kLongestSearchGapSeconds;
    return line->link->send(flatten(CoordinatorReply{
        .backlog = leaders_backlog_, .knows_a_leader = knows_a_leader_, .search_gap = gap}));
  }

  RevokedTokens noted;
  if (!line->term) {
    if (own == nullptr) return line->link->close();
    const auto first = unflatten<Heartbeat>(own->body);
    const WorkerInfo& info = first.info;
    if (first.testimony) noted = first.testimony->revoked;
    const auto namesake = [&] {
      return leadership->view([&](const Leader& leader) { return leader.namesake(info); });
    };
    // It may be the one that knows of newer records, so it is heard before it is turned away.
    if (namesake()) leadership->on_summary(summary, noted);
    if (const auto holder = namesake())
      return line->link->send(
          flatten(reply_to_newcomer(info.name, *holder, monotonic_seconds() - line->opened_at)));
    line->term = leadership->term();
    const std::lock_guard lock(mutex_);
    if (closing_) return;
    if (const auto older = std::exchange(lines_[line->worker], line)) {
      older->replaced = true;
      older->link->close();
    }
  }
  // An answer without orders tells the worker that its inventory was not kept.
  if (!line->replaced && !leadership->on_summary(summary, noted))
    line->link->send(flatten(CoordinatorReply{.backlog = leaders_backlog_}));
}

// A worker also closes its link when it has heard nothing for a while, so a closed link alone does
// not show a crash. A storage port that refuses or drops a connection straight away does, if
// no other coordinator can open it.
void WorkerLinks::on_close(const std::shared_ptr<Line>& line) {
  const auto leadership = election_.leadership();
  const bool is_watched = leadership && leadership->view([&](const Leader& leader) {
    return leader.has_process(line->worker, line->boot_id);
  });
  const std::lock_guard lock(mutex_);
  linked_.erase(line);
  sounded_.erase(line);
  for (auto* const lines : {&lines_, &standby_})
    if (const auto found = lines->find(line->worker);
        found != lines->end() && found->second == line)
      lines->erase(found);
  if (!leadership || closing_ || line->replaced || lines_.contains(line->worker)) return;
  if (line->term == leadership->term() || (line->term.value_or(0) == 0 && is_watched))
    probe(line->worker, line->storage, leadership->term());
}

// A worker that died together with the last leader has no link to close.
void WorkerLinks::probe_unheard(const Leadership& leadership) {
  const Directory unheard = leadership.view(std::mem_fn(&Leader::unheard));
  const std::lock_guard lock(mutex_);
  for (const auto& [worker, storage] : unheard)
    if (probes_.size() < kMostProbes && !standby_.contains(worker))
      probe(worker, storage, leadership.term());
}

void WorkerLinks::probe(const NodeName& worker, const Address& storage, Index term) {
  const double deadline = monotonic_seconds() + kProbeSeconds;
  const auto on_closed = [=, this](const std::string& /*why*/) {
    if (monotonic_seconds() < deadline)
      second_opinion_.ask(storage, std::bind_front(&WorkerLinks::on_stopped, this, worker, term));
  };
  const auto link = network_.connect(storage, Seconds(10 * kProbeSeconds));
  link->start({[](const Bytes& /*frame*/) {}, on_closed});
  probes_.push_back({link, deadline});
}

void WorkerLinks::on_stopped(const NodeName& worker, Index term) {
  const auto leadership = election_.leadership();
  if (!leadership || term != leadership->term()) return;
  if (const std::lock_guard lock(mutex_); closing_ || lines_.contains(worker)) return;
  spdlog::info("worker {} has stopped", worker);
  leadership->on_crash(worker);
}

void WorkerLinks::send(const NodeName& worker, Bulletin bulletin) {
  heartbeat_seconds_ = bulletin.common.heartbeat_seconds;
  const auto leadership = election_.leadership();
  std::unique_lock lock(mutex_);
  const bool stands_by = bulletin.kind == BulletinKind::summons && !lines_.contains(worker);
  const auto& lines = stands_by ? standby_ : lines_;
  const auto found = lines.find(worker);
  if (found == lines.end() || (!stands_by && found->second->term != bulletin.common.term)) return;
  const std::shared_ptr<Link> link = found->second->link;
  // Without orders a worker tries every coordinator, this one included, and so finds any successor.
  if (!leadership || leadership->is_in_doubt(found->second->opened_at))
    return link->send(flatten(CoordinatorReply{.backlog = leaders_backlog_}));
  lock.unlock();
  if (link->backlog() > kLargestBacklog) return link->close();
  bulletin.common.ages = peers_.ages();
  bulletin.common.revoked = leadership->store().latest_revoked();
  bulletin.common.backlog = leaders_backlog_;
  link->send(
      flatten(CoordinatorReply{.bulletin = std::move(bulletin), .backlog = leaders_backlog_}));
}

// A leader that is still listening answers nobody, and so is called less often than the others.
Index WorkerLinks::waiting() {
  const double since = monotonic_seconds() - kLongestRepeatSeconds;
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(lines_,
                               [&](auto& entry) { return entry.second->counted_at > since; });
}

Index WorkerLinks::linked() {
  const std::lock_guard lock(mutex_);
  return std::ssize(linked_);
}

void WorkerLinks::pace_searches() {
  const double now = monotonic_seconds();
  const std::lock_guard lock(mutex_);
  const Index searchers = std::ranges::count_if(
      standby_, [&](const auto& entry) { return entry.second->searches_until > now; });
  search_gap_ = static_cast<double>(searchers) / kSearchesEachSecond;
}

void WorkerLinks::call_searchers(Index term) {
  const double now = monotonic_seconds();
  for (const auto& [worker, line] : standby_)
    if (line->searches_until > now && !lines_.contains(worker))
      line->link->send(flatten(CoordinatorReply{.leads_in = term}));
}

// An idle link outlasts a power cut or a partition by minutes. So a coordinator tries its links
// whenever their number would let it take over.
void WorkerLinks::sound_links() {
  const double now = monotonic_seconds();
  if (now - sounded_at_ < kEchoSeconds + backlog()) return;
  sounded_at_ = now;
  const bool would_take_over = peers_.count([own = peers_.own()](const Greeting& other) {
    return other.leading && own.reaches_more_workers_than(other);
  }) > 0;
  const std::lock_guard lock(mutex_);
  for (const auto& silent : std::exchange(sounded_, {})) linked_.erase(silent);
  if (would_take_over) sounded_ = linked_;
  for (const auto& line : sounded_) line->link->send(echo_frame());
}

void WorkerLinks::poll() {
  sound_links();
  const auto period = static_cast<Index>(monotonic_seconds() / kCountingSeconds);
  const auto leadership = election_.leadership();
  // Each that a leader hears stands for all those whose turn has not come.
  const double weight = leadership ? heartbeat_seconds_ / kHeartbeatSeconds : 1;
  if (period_.exchange(period) != period) {
    const Index heard = std::lround(weight * static_cast<double>(heard_now_.exchange(0)));
    heard_before_ = leadership && peers_.own().listening ? std::max(heard, waiting()) : heard;
    pace_searches();
  }
  backlog_.measure();
  if (leadership) leadership->set_backlog(backlog());
  double longest = leadership ? backlog() : 0;
  for (const auto& [name, other] : peers_.answering())
    if (other.leading) longest = std::max(longest, other.backlog);
  knows_a_leader_ =
      peers_.count([](const Greeting& other) { return other.leading && !other.loading; }) > 0;
  leaders_backlog_ = longest;
  const Index term = term_of(leadership);
  if (leadership && term == term_ && roll_call_at_ && monotonic_seconds() >= *roll_call_at_) {
    roll_call_at_.reset();
    probe_unheard(*leadership);
  }
  const std::lock_guard lock(mutex_);
  for (; !probes_.empty() && probes_.front().deadline < monotonic_seconds(); probes_.pop_front())
    probes_.front().link->close();
  if (std::exchange(term_, term) == term) return;
  roll_call_at_ = monotonic_seconds() + kRollCallSeconds;
  if (leadership) call_searchers(term);
  for (const auto& [worker, line] : lines_)
    if (line->term != term_of(election_.leadership())) line->link->close();
}

}  // namespace millrace::coordinator
