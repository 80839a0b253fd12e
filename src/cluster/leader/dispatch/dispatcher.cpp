#include "cluster/leader/dispatch/dispatcher.hpp"

#include "cluster/leader/data/floors.hpp"
#include "cluster/leader/dispatch/letters.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/protocol/flat.hpp"

namespace millrace::leader {
namespace {

// Between two passes over all workers, for each of them.
constexpr double kPassGapSeconds = 100e-6;
// In one pass. If more are overdue, they would only add to the load of a leader that is behind.
constexpr Index kMostSummoned = 256;
// So many workers without relays, for so long, are worth a line in the log.
constexpr std::size_t kCrowd = 256;
constexpr double kCrowdSeconds = 5;

const Page& no_post() {
  static const Page page(flatten(Post{}));
  return page;
}

}  // namespace

bool Dispatcher::Holding::take_if_lacking(Digest digest) {
  const bool lacks = reported != digest || sent != digest;
  reported = sent = digest;
  return lacks;
}

bool Dispatcher::is_overtaken(const Report& report) const {
  if (const LastWord* const last = find(last_words_, report.worker))
    return last->process == report.process && last->number >= report.number;
  const Contact* const contact = find(contacts_, report.worker);
  return contact != nullptr && contact->process == report.process &&
         contact->number >= report.number;
}

Dispatcher::Contact& Dispatcher::note(const Report& report, const NodeName& route) {
  last_words_.erase(report.worker);
  const auto [entry, is_new] = contacts_.try_emplace(report.worker);
  Contact& contact = entry->second;
  if (is_new) contact = {.letter = {.sent = report.letter}, .post = {.sent = report.post}};
  if (contact.route == report.worker && route != report.worker) feeds_.erase(report.worker);
  contact.process = report.process;
  contact.number = report.number;
  contact.route = route;
  contact.is_summoned = false;
  contact.letter.reported = report.letter;
  contact.post.reported = report.post;
  cluster_.to_order.insert(report.worker);
  return contact;
}

void Dispatcher::note_direct(const Report& report) {
  if (const Contact* known = find(contacts_, report.worker);
      known && known->process != report.process)
    drop(report.worker);
  note(report, report.worker).recall.reset();
  shape_.add(report.worker);
}

void Dispatcher::recall(const Report& report, Errands errands) {
  note(report, report.worker).recall = std::move(errands);
}

bool Dispatcher::hear(const Summary& summary) {
  const Contact* const contact = find(contacts_, summary.sender);
  if (contact == nullptr || contact->process != summary.process || contact->route != summary.sender)
    return false;
  Feed& feed = feeds_[summary.sender];
  const Feed::Hearing hearing = feed.hear(cluster_.now, summary);
  if (hearing == Feed::Hearing::unknown)
    bulletins_.emplace_back(summary.sender, Bulletin{BulletinKind::restart, summary.session});
  if (hearing == Feed::Hearing::unknown || hearing == Feed::Hearing::stale) return false;
  feed.acknowledge(summary.number);
  to_feed_.insert(summary.sender);
  return true;
}

bool Dispatcher::is_introduction(const Report& report, const Summary& summary) const {
  if (report.is_lease || summary.leader != common_.leader() || contacts_.contains(report.worker))
    return false;
  const Worker* const worker = find(cluster_.workers, report.worker);
  return worker != nullptr && !worker->heard && worker->down_at == kLongAgo;
}

void Dispatcher::note_introduced(const Report& report, const NodeName& route) {
  note(report, route);
  shape_.add_below(report.worker, report.relay, std::ssize(cluster_.workers));
}

void Dispatcher::summon(const Report& report, const NodeName& route) {
  feeds_.at(route).deliver(
      cluster_.now, {.worker = report.worker, .process = report.process, .is_summons = true});
}

// A report that a relay has held up must not bring a worker back from the dead.
bool Dispatcher::note_relayed(const Report& report, const NodeName& relay) {
  const Contact* const contact = find(contacts_, report.worker);
  const Worker* const worker = find(cluster_.workers, report.worker);
  if (contact == nullptr || contact->process != report.process || contact->recall ||
      worker == nullptr || !worker->up()) {
    summon(report, relay);
    return false;
  }
  if (contact->number >= report.number) return false;
  note(report, relay);
  return true;
}

void Dispatcher::drop(const NodeName& name) {
  for (NodeName& moved : shape_.remove(name)) cluster_.to_order.insert(std::move(moved));
  feeds_.erase(name);
  contacts_.erase(name);
}

void Dispatcher::forget_all() {
  while (!contacts_.empty()) drop(NodeName(contacts_.begin()->first));
  bulletins_.clear();
}

void Dispatcher::drop_lost_workers() {
  if (health_changes_ == cluster_.health_changes || cluster_.now < drop_at_) return;
  health_changes_ = cluster_.health_changes;
  drop_at_ = cluster_.now + kPassGapSeconds * static_cast<double>(contacts_.size());
  std::set<NodeName> lost;
  for (const auto& [name, contact] : contacts_)
    if (const Worker* worker = find(cluster_.workers, name);
        !contact.recall && (worker == nullptr || !worker->up()))
      lost.insert(name);
  for (const NodeName& name : lost) {
    const Contact& contact = contacts_.at(name);
    last_words_[name] = {contact.process, contact.number};
    drop(name);
  }
  std::erase_if(last_words_,
                [&](const auto& entry) { return !cluster_.workers.contains(entry.first); });
}

void Dispatcher::summon_overdue_workers() {
  if (cluster_.now < summon_at_ || feeds_.size() == contacts_.size()) return;
  summon_at_ = cluster_.now + kPassGapSeconds * static_cast<double>(contacts_.size());
  Index summoned = 0;
  for (const auto& [name, worker] : cluster_.workers) {
    if (!worker.up() || is_responsive(cluster_, worker)) continue;
    Contact* const contact = find(contacts_, name);
    if (contact == nullptr || contact->route == name || std::exchange(contact->is_summoned, true))
      continue;
    bulletins_.emplace_back(name, Bulletin{BulletinKind::summons});
    if (++summoned == kMostSummoned) return;
  }
}

void Dispatcher::note_crowd() {
  const bool is_crowded = feeds_.size() > kCrowd + publications_.size() + shape_.branches();
  if (is_crowded && cluster_.now - uncrowded_at_ < kCrowdSeconds) return;
  uncrowded_at_ = cluster_.now;
  if (is_crowded)
    cluster_.notes.push_back(fmt::format("{} of {} workers talk to the leader without a relay",
                                         feeds_.size(), contacts_.size()));
}

bool Dispatcher::publish() {
  const auto is_wanted = [](const Job& job) {
    return job.durable && job.durable->attempt &&
           (job.durable->progress.life.is_live() || job.life().has_workers());
  };
  bool has_changed = false;
  common_.jobs_run = false;
  for (auto& [id, job] : cluster_.jobs) {
    common_.jobs_run = common_.jobs_run || job.run;
    if (!is_wanted(job)) continue;
    if (job.run && job.durable->progress.attempt == job.progress().attempt)
      job.run->told_at = std::min(job.run->told_at, cluster_.now);
    if (Publication& publication = publications_[id]; publication.refresh(cluster_, job)) {
      sheets_[id] = publication.sheet();
      has_changed = true;
    }
  }
  std::erase_if(publications_, [&](const auto& entry) {
    if (const Job* job = find(cluster_.jobs, entry.first); job && is_wanted(*job)) return false;
    sheets_.erase(entry.first);
    return has_changed = true;
  });
  return has_changed;
}

const std::optional<Address>& Dispatcher::relay_for(const NodeName& name, Contact& contact) const {
  const Index changes = shape_.changes() + cluster_.health_changes;
  if (std::exchange(contact.relay_as_of, changes) != changes) {
    const NodeName* const above = shape_.relay_of(name);
    const Worker* const relay = above != nullptr ? find(cluster_.workers, *above) : nullptr;
    contact.relay = relay && relay->up() ? std::optional(relay->info().mesh) : std::nullopt;
  }
  return contact.relay;
}

std::pair<Letter, const Page*> Dispatcher::letter_for(const Worker& worker,
                                                      Contact& contact) const {
  Letter letter = bare_letter(cluster_, worker);
  const Job* const served = job_served(cluster_, worker);
  const Publication* const publication = served ? find(publications_, served->id) : nullptr;
  const Publication::Posted* const posted = publication ? publication->post_of(worker) : nullptr;
  if (posted != nullptr) letter.job = served->id;
  if (const Job* spare_of = job_to_rehearse(cluster_, worker); spare_of && posted == nullptr) {
    letter.job = spare_of->id;
    letter.rehearses = true;
  }
  // Rank 0 has a row to hand in at every step, so it has no relay.
  if (posted != nullptr && posted->has_first_rank) {
    if (const Progress& progress = served->durable->progress; progress.life.is_live())
      letter.directive = {progress.attempt, first_ranks_directive(cluster_, *served)};
  } else {
    letter.relay = relay_for(worker.name(), contact);
  }
  return {std::move(letter), posted != nullptr ? &posted->page : &no_post()};
}

void Dispatcher::write_to(const NodeName& name) {
  Contact* const contact = find(contacts_, name);
  Feed* const feed = contact != nullptr ? find(feeds_, contact->route) : nullptr;
  const Worker* const worker = find(cluster_.workers, name);
  if (feed == nullptr || (worker == nullptr && !contact->recall)) return;
  const auto [letter, post] = contact->recall ? std::pair(Letter{*contact->recall}, &no_post())
                                              : letter_for(*worker, *contact);
  Bytes text = flatten(letter);
  Envelope envelope{name, contact->process, letter.job};
  if (contact->letter.take_if_lacking(checksum(text))) envelope.letter = std::move(text);
  if (contact->post.take_if_lacking(post->digest)) envelope.post = post->bytes;
  if (!envelope.letter && !envelope.post) return;
  feed->deliver(cluster_.now, std::move(envelope));
  to_feed_.insert(contact->route);
}

// A sheet and the posts that go with it leave together, so no worker sees one without the other.
Bulletins Dispatcher::take_bulletins(const Mark& mark) {
  const Common before = std::exchange(
      common_, {cluster_.term, mark, heartbeat_seconds(cluster_), cluster_.ledger.revocations});
  drop_lost_workers();
  summon_overdue_workers();
  note_crowd();
  update_floors(cluster_);
  if (publish() || common_.is_news_after(before))
    for (const auto& [name, feed] : feeds_) to_feed_.insert(name);
  for (const NodeName& name : std::exchange(cluster_.to_order, {})) write_to(name);
  return feed_all();
}

// Without relays there is nobody else to hear, and the workers had better go on searching.
Bulletins Dispatcher::take_acknowledgements(const Mark& mark) {
  if (std::ssize(cluster_.workers) <= shape_.branches()) return {};
  common_ = {.term = cluster_.term,
             .mark = mark,
             .heartbeat_seconds = heartbeat_seconds(cluster_),
             .is_listening = true};
  return feed_all();
}

Bulletins Dispatcher::feed_all() {
  for (auto& [name, bulletin] : bulletins_) bulletin.common = common_;
  for (const NodeName& name : std::exchange(to_feed_, {}))
    if (Feed* const feed = find(feeds_, name))
      if (std::optional<Bulletin> bulletin = feed->next(cluster_.now, common_, sheets_))
        bulletins_.emplace_back(name, std::move(*bulletin));
  return std::exchange(bulletins_, {});
}

}  // namespace millrace::leader
