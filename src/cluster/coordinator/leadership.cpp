#include "cluster/coordinator/leadership.hpp"

#include <spdlog/spdlog.h>

namespace millrace::coordinator {
namespace {

constexpr double kTickSeconds = 0.1;
// An idle leader advances the head this often, to show the others that it lives.
constexpr double kPulseSeconds = 0.3;
constexpr double kDoubtSeconds = 1.5;
// Workers that are up call sooner than this.
constexpr double kCallingSeconds = 1.5;
// Long enough for etcd to elect a leader of its own, on slow disks.
constexpr Seconds kCommitPatience(7);
// Nobody else could do better.
constexpr Seconds kLoneCommitPatience(40);

}  // namespace

Leadership::Leadership(const Site& site, EtcdClient& etcd, FileStore& files, const Peers& peers,
                       const Head& claimed, leader::Records records, SendBulletin send_bulletin)
    : site_(site),
      peers_(peers),
      epoch_(peers.own().disk.epoch),
      records_(records),
      send_bulletin_(std::move(send_bulletin)),
      term_(etcd, claimed, site.alone() ? kLoneCommitPatience : kCommitPatience, !site.alone(),
            site.majority()),
      store_(site, etcd, files, term_),
      decider_("deciding", [this] { return guarded(&Leadership::decide); }),
      committer_("committing", [this] { return guarded(&Leadership::commit); }) {
  started_ = true;
  decider_.wake();
}

// Each thread wakes the other, so both end before either object goes.
Leadership::~Leadership() { stop(); }

void Leadership::stop() {
  end();
  decider_.join();
  committer_.join();
}

bool Leadership::is_in_doubt(double called_at) const {
  const double unconfirmed = std::max(term_.stalled_seconds(), called_at - term_.lasted_at());
  return !site_.alone() && unconfirmed > kDoubtSeconds * term_.slowness();
}

std::string Leadership::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void Leadership::end() {
  term_.end();
  const std::lock_guard lock(mutex_);
  waiting_.clear();
}

Seconds Leadership::guarded(Seconds (Leadership::*task)()) {
  try {
    if (started_ && !is_over()) return (this->*task)();
  } catch (const std::exception& error) {
    spdlog::warn("term {} ends: {}", term(), error.what());
    if (const std::lock_guard lock(mutex_); !loaded_) failure_ = error.what();
    end();
  }
  return Seconds(kTickSeconds);
}

void Leadership::load() {
  const StoredState stored = store_.load();
  const std::lock_guard lock(mutex_);
  const double now = monotonic_seconds();
  leader_.emplace(term(), stored, site_.settings.machine, now, unix_seconds() - now, records_,
                  site_.settings.branches);
  if (records_ != leader::Records::current && !site_.job_to_pause.empty())
    leader_->on_request(now, ++last_request_,
                        {.administrator = true,
                         .action = "pause",
                         .target = site_.job_to_pause,
                         .body = {{"at_once", true}}});
  loaded_ = true;
  spdlog::info("leading in term {}", term());
}

Seconds Leadership::decide() {
  if (!loaded_) load();
  std::unique_lock lock(mutex_);
  const double now = monotonic_seconds();
  // A tick takes time in proportion to the cluster, which an overrun leader needs for heartbeats.
  const double gap = kTickSeconds * std::clamp(backlog_ / leader::kOverrunSeconds, 1.0, 10.0);
  if (now - ticked_ >= gap) {
    leader_->set_unix_offset(unix_seconds() - monotonic_seconds());
    leader_->set_backlog(backlog_);
    if (const auto room = peers_.room_of_majority())
      leader_->set_room_for_records(room->first, room->second);
    leader_->on_tick(now);
    ticked_ = now;
  }
  Leader::Output output = leader_->take_output(now);
  for (auto& [id, reply] : output.replies)
    if (auto waiter = waiting_.extract(id)) waiter.mapped().set_value(std::move(reply));
  lock.unlock();
  const double held = monotonic_seconds() - now;

  for (const std::string& note : output.notes) spdlog::info("{}", note);
  if (output.batch) {
    const std::lock_guard batch_lock(batch_mutex_);
    batch_ = std::move(output.batch);
    committer_.wake();
  }
  for (auto& [worker, bulletin] : output.bulletins) send_bulletin_(worker, std::move(bulletin));
  // However busy the workers keep it, heartbeats and views get the lock half of the time.
  std::this_thread::sleep_for(Seconds(std::min(held, kTickSeconds)));
  return Seconds(std::min(ticked_ + gap - monotonic_seconds(), kTickSeconds));
}

// While two of five have yet to join, etcd commits on two disks. The others' greetings then tell
// when a majority have the change.
void Leadership::await_most_disks() {
  if (term_.voters() / 2 + 1 >= site_.majority()) return;
  const auto has_it = [own = peers_.own(), next = term_.next_head()](const Greeting& other) {
    return own.shares_a_quorum_with(other) && other.sequence + 1 >= next.sequence;
  };
  const double deadline = monotonic_seconds() + kCommitPatience.count() * term_.slowness();
  while (peers_.count(has_it) + 1 < site_.majority()) {
    term_.require_lasting();
    if (monotonic_seconds() > deadline) fail<Unavailable>("{}", kNoQuorum);
    std::this_thread::sleep_for(Seconds(0.02));
  }
}

Seconds Leadership::commit() {
  std::unique_lock batch_lock(batch_mutex_);
  const std::optional<Batch> batch = std::exchange(batch_, std::nullopt);
  batch_lock.unlock();

  std::vector<Index> pleas = peers_.pleas();
  if (!pleas.empty() && !(loaded_ && is_vouched_for())) pleas.clear();
  const std::lock_guard store_lock(store_mutex_);
  term_.grant(std::move(pleas));
  const double began = monotonic_seconds();
  // Workers go by a term that they have been told of, even if it has changed nothing else.
  const bool is_change = batch || (pulsed_ == 0 && records_ == leader::Records::current);
  term_.count_changes_in(is_change ? std::optional(epoch_) : std::nullopt);
  if (batch) {
    store_.commit(*batch);
    await_most_disks();
    pulsed_ = began;
    ++commits_;
    commit_seconds_ += monotonic_seconds() - began;
    {
      const std::lock_guard lock(mutex_);
      leader_->on_committed(monotonic_seconds());
    }
    decider_.wake();
    batch_lock.lock();
    committed_.notify_all();
    batch_lock.unlock();
  } else if (!site_.alone() && began - pulsed_ >= kPulseSeconds) {
    term_.commit({});
    pulsed_ = began;
  }
  if (loaded_) store_.tidy();
  return Seconds(kTickSeconds);
}

bool Leadership::on_summary(const Summary& summary, const RevokedTokens& noted) {
  const std::lock_guard lock(mutex_);
  const bool suffices = leader_->on_summary(monotonic_seconds(), summary);
  if (!noted.empty()) store_.hear_revoked(noted, leader_->is_refuted());
  decider_.wake();
  return suffices;
}

void Leadership::on_crash(const NodeName& worker) {
  const std::lock_guard lock(mutex_);
  leader_->on_link_closed(monotonic_seconds(), worker);
  decider_.wake();
}

Reply Leadership::submit(const Request& request) {
  std::unique_lock lock(mutex_);
  if (is_over()) fail<Unavailable>("this coordinator no longer leads");
  leader_->on_request(monotonic_seconds(), ++last_request_, request);
  std::future<Reply> reply = waiting_[last_request_].get_future();
  lock.unlock();
  decider_.wake();
  // A commit is retried for longer than a client should wait to hear that there is no quorum.
  while (reply.wait_for(Seconds(0.5)) == std::future_status::timeout) confirm();
  try {
    return reply.get();
  } catch (const std::future_error&) {
    fail<Unavailable>(
        "this coordinator lost its quorum or its leadership; the request may have taken effect");
  }
}

std::optional<std::string> Leadership::await_workers() const {
  const double began = monotonic_seconds();
  while (view(std::mem_fn(&Leader::is_listening))) {
    if (is_over()) fail<Unavailable>("this coordinator no longer leads");
    if (monotonic_seconds() - began > kCallingSeconds)
      if (auto reason = view(std::mem_fn(&Leader::missing_witnesses))) return reason;
    std::this_thread::sleep_for(Seconds(0.01));
  }
  return std::nullopt;
}

bool Leadership::is_vouched_for() const {
  return view([](const Leader& leader) { return !leader.is_listening() && !leader.complaint(); });
}

std::optional<bool> Leadership::is_refuted() const {
  if (view(std::mem_fn(&Leader::is_refuted))) return true;
  return is_vouched_for() ? std::optional(false) : std::nullopt;
}

// The leader's mark then advances, so that workers can tell records that lack this change.
void Leadership::set_user(const std::string& name, const std::optional<std::string>& token_digest) {
  std::unique_lock lock(store_mutex_);
  store_.set_user(name, token_digest);
  lock.unlock();
  if (const Reply reply = submit({.administrator = true, .action = "mark"}); reply.status != 200)
    throw Unavailable(reply.body.at("error").get<std::string>());
}

void Leadership::await_commit(Seconds patience, const std::function<bool()>& ready) {
  std::unique_lock lock(batch_mutex_);
  committed_.wait_for(lock, patience, ready);
}

}  // namespace millrace::coordinator
