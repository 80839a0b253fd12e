#include "saving/keeper.hpp"

#include <spdlog/spdlog.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "saving/kept/courier.hpp"
#include "saving/protection_run.hpp"
#include "saving/rebuilding.hpp"
#include "saving/storage_server.hpp"

namespace millrace::inline saving {
namespace {

using namespace storage;

// Runs a few tasks at once, and never two for one shard. Each has a thread of its own.
class TaskQueue {
 public:
  TaskQueue(Home home, Store& store) : home_(std::move(home)), store_(store) {}

  ~TaskQueue() {
    std::unique_lock lock(mutex_);
    is_closing_ = true;
    for (Entry& entry : entries_) entry.stops.whole.request_stop();
    emptied_.wait(lock, [&] { return entries_.empty(); });
  }

  void add(ProtectTask task, std::function<void(ProtectResult)> done) {
    const std::lock_guard lock(mutex_);
    Entry entry{std::move(task), std::move(done)};
    entry.stops.holders.resize(entry.task.record.placement.holders.size());
    for (Entry& older : entries_)
      if (older.shard() == entry.shard()) older.give_way_to(entry.task.record.placement);
    if (is_closing_) entry.stops.whole.request_stop();
    entries_.push_back(std::move(entry));
    dispatch();
  }

  bool has_stuck_repair() {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(entries_, [now = monotonic_seconds()](const Entry& entry) {
      return entry.is_repair() && now > *entry.deadline;
    });
  }

 private:
  static constexpr std::size_t kMostTasks = 4;
  static constexpr Index kMostRepairs = 2;  // so there is always room for a save

  struct Entry {
    ProtectTask task;
    std::function<void(ProtectResult)> done;
    TaskStops stops;
    std::unique_ptr<Deadline> deadline = std::make_unique<Deadline>(kNoDeadline);
    std::jthread thread;  // once it runs

    ShardId shard() const { return {task.dataset, task.record.rank}; }
    bool is_repair() const { return task.source.has_value(); }

    // A new shard's placement changes when a holder is lost or leaves. It must not wait for that
    // holder first, but the fragments that keep their places need not be sent again.
    void give_way_to(const Placement& next) {
      const Placement& present = task.record.placement;
      if (!is_repair() && present == next) return;
      bool keeps_any = false;
      for (std::size_t place = 0; place < stops.holders.size(); ++place) {
        const NodeName& holder = present.holders[place];
        if (copy_on(next, holder) == copy_on(present, holder))
          keeps_any = true;
        else
          stops.holders[place].request_stop();
      }
      if (is_repair() || !keeps_any) stops.whole.request_stop();
    }
  };

  std::list<Entry>::iterator next_entry() {
    std::set<ShardId> busy;
    Index repairs = 0;
    for (const Entry& entry : entries_) {
      if (!entry.thread.joinable()) continue;
      busy.insert(entry.shard());
      repairs += entry.is_repair() ? 1 : 0;
    }
    auto repair = entries_.end();
    if (busy.size() == kMostTasks) return repair;
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      if (busy.contains(entry->shard())) continue;
      if (!entry->is_repair()) return entry;
      if (repair == entries_.end() && repairs < kMostRepairs) repair = entry;
    }
    return repair;
  }

  // With the mutex held.
  void dispatch() {
    for (auto entry = next_entry(); entry != entries_.end(); entry = next_entry()) {
      try {
        entry->thread = std::jthread([this, entry] {
          run(*entry);
          retire(entry);
        });
      } catch (const std::system_error& error) {
        entry->done({entry->task.dataset, entry->task.record, error.what(), home_.name});
        entries_.erase(entry);
      }
    }
  }

  // A thread cannot join itself, so each joins the one that ended before it.
  void retire(std::list<Entry>::iterator entry) {
    std::jthread earlier;
    const std::lock_guard lock(mutex_);
    earlier = std::exchange(last_retired_, std::move(entry->thread));
    entries_.erase(entry);
    dispatch();
    emptied_.notify_all();
  }

  void run(Entry& entry) {
    ProtectResult result{entry.task.dataset, entry.task.record};
    try {
      const Store::Use use(store_, entry.task.dataset, entry.stops.whole);
      if (!entry.task.only_checks) store_.note(entry.task.dataset);
      if (!entry.is_repair()) store_.note_written(Copy::whole(result.dataset, result.record));
      result = run_protection(home_, entry.task, entry.stops, *entry.deadline);
      if (!entry.task.only_checks && std::ranges::count(result.sound, home_.name) > 0)
        store_.note_sound(Copy::whole(result.dataset, result.record));
    } catch (const std::exception& error) {
      result.error = error.what();
    }
    for (const Damage& damage : result.damage) spdlog::warn("on {}, {}", damage.node, damage.what);
    std::exchange(entry.done, nullptr)(std::move(result));
  }

  Home home_;
  Store& store_;
  std::mutex mutex_;
  std::condition_variable emptied_;
  std::list<Entry> entries_;
  bool is_closing_ = false;
  std::jthread last_retired_;
};

}  // namespace

struct Keeper::State {
  State(const NodeName& name, const Path& folder, Descriptor listener, ClusterKey key)
      : store(folder, key),
        queue({name, folder, key, foreground}, store),
        courier({name, folder, key, foreground}, store, std::bind_front(&TaskQueue::add, &queue)),
        server(name, store, std::move(listener), std::move(key),
               std::bind_front(&TaskQueue::add, &queue), courier) {}

  SharedForeground foreground;
  Store store;
  TaskQueue queue;
  Courier courier;
  StorageServer server;
};

Keeper::Keeper(const NodeName& name, const Path& folder, Descriptor listener, ClusterKey key)
    : state_(std::make_unique<State>(name, folder, std::move(listener), std::move(key))) {}

Keeper::~Keeper() = default;

const std::string& Keeper::disk_id() const { return state_->store.disk_id(); }

void Keeper::protect(ProtectTask task, std::function<void(ProtectResult)> done) {
  state_->queue.add(std::move(task), std::move(done));
}

bool Keeper::has_stuck_repair() const { return state_->queue.has_stuck_repair(); }

void Keeper::make_way_for(const Foreground& foreground) {
  state_->foreground.step_seconds = foreground.step_seconds;
  state_->foreground.is_moving_state = foreground.is_moving_state;
  state_->foreground.stretch = foreground.stretch;
}

void Keeper::honour_rights(Index era, double until) { state_->server.honour_rights(era, until); }

void Keeper::expect_shard(Index bytes) { state_->store.expect_shard(bytes); }

std::vector<DatasetId> Keeper::inventory() const { return state_->store.inventory(); }
void Keeper::list(const std::vector<DatasetId>& datasets) { state_->store.list(datasets); }
std::vector<Listing> Keeper::listings() const { return state_->store.listings(); }
std::vector<LostCopy> Keeper::losses() const { return state_->store.losses(); }
void Keeper::settle_losses(std::span<const Index> ids) { state_->store.settle_losses(ids); }
void Keeper::remove(const DatasetId& dataset) { state_->store.remove(dataset); }
void Keeper::discard(const Listing& copies) { state_->store.discard(copies); }
void Keeper::note_failed_write(Index bytes) { state_->store.note_failed_write(bytes); }
bool Keeper::is_unwritable() const { return state_->store.is_unwritable(); }
void Keeper::hold_floor(Index bytes) { state_->store.hold_floor(bytes); }
Floor Keeper::floor() const { return state_->store.floor(); }
Index Keeper::free_bytes() const { return state_->store.free_bytes(); }
Index Keeper::total_bytes() const { return state_->store.total_bytes(); }
std::optional<Index> Keeper::stored_bytes() const { return state_->store.stored_bytes(); }

MILLRACE_JSON(ProtectTask, dataset, record, source, directory, only_checks, parts, purpose)
MILLRACE_JSON(ProtectResult, dataset, record, error, culprit, slowest, seconds, damage, sound,
              failed, has_slipped, unverified, full)

}  // namespace millrace::inline saving
