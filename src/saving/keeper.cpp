#include "saving/keeper.hpp"

#include <spdlog/spdlog.h>

#include "saving/protection_run.hpp"
#include "saving/storage_server.hpp"

namespace millrace {
namespace {

// Runs tasks on a few threads, and never two for one shard at once.
class TaskQueue {
 public:
  TaskQueue(Home home, Store& store) : home_(std::move(home)), store_(store) {
    for (int i = 0; i < kThreads; ++i) threads_.emplace_back([this] { work(); });
  }

  ~TaskQueue() {
    const std::lock_guard lock(mutex_);
    is_closing_ = true;
    for (Entry& entry : entries_) entry.stop.request_stop();
    wake_.notify_all();
  }

  void add(ProtectTask task, std::function<void(ProtectResult)> done) {
    const std::lock_guard lock(mutex_);
    Entry entry{std::move(task), std::move(done)};
    // A new shard's placement changes when a holder is lost: do not wait for that holder first.
    for (Entry& older : entries_)
      if (older.shard() == entry.shard() && !older.is_repair() &&
          older.task.record.placement != entry.task.record.placement)
        older.stop.request_stop();
    if (is_closing_) entry.stop.request_stop();
    entries_.push_back(std::move(entry));
    wake_.notify_one();
  }

 private:
  static constexpr int kThreads = 4;
  static constexpr Index kMostRepairs = 2;  // so there are always threads for a save

  struct Entry {
    ProtectTask task;
    std::function<void(ProtectResult)> done;
    std::stop_source stop;
    bool is_running = false;

    ShardId shard() const { return {task.dataset, task.record.rank}; }
    bool is_repair() const { return task.source.has_value(); }
  };

  std::list<Entry>::iterator next_entry() {
    std::set<ShardId> busy;
    Index repairs = 0;
    for (const Entry& entry : entries_) {
      if (!entry.is_running) continue;
      busy.insert(entry.shard());
      repairs += entry.is_repair() ? 1 : 0;
    }
    auto repair = entries_.end();
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      if (busy.contains(entry->shard())) continue;
      if (!entry->is_repair()) return entry;
      if (repair == entries_.end() && repairs < kMostRepairs) repair = entry;
    }
    return repair;
  }

  void work() {
    std::unique_lock lock(mutex_);
    while (!is_closing_ || !entries_.empty()) {
      const auto entry = next_entry();
      if (entry == entries_.end()) {
        wake_.wait(lock);
        continue;
      }
      entry->is_running = true;
      lock.unlock();
      run(*entry);
      lock.lock();
      entries_.erase(entry);
      if (is_closing_ || !entries_.empty()) wake_.notify_all();
    }
  }

  void run(Entry& entry) {
    ProtectResult result{entry.task.dataset, entry.task.record};
    try {
      const Store::Use use(store_, entry.task.dataset, entry.stop);
      store_.note(entry.task.dataset);
      result = run_protection(home_, entry.task, entry.stop.get_token());
    } catch (const std::exception& error) {
      result.error = error.what();
    }
    for (const Damage& damage : result.damage) spdlog::warn("on {}, {}", damage.node, damage.what);
    std::exchange(entry.done, nullptr)(std::move(result));
  }

  Home home_;
  Store& store_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::list<Entry> entries_;
  bool is_closing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace

struct Keeper::State {
  State(NodeName name, const Path& folder, Descriptor listener, ClusterKey key)
      : store(folder),
        queue({std::move(name), folder, key}, store),
        server(store, std::move(listener), std::move(key),
               std::bind_front(&TaskQueue::add, &queue)) {}

  Store store;
  TaskQueue queue;
  StorageServer server;
};

Keeper::Keeper(NodeName name, const Path& folder, Descriptor listener, ClusterKey key)
    : state_(
          std::make_unique<State>(std::move(name), folder, std::move(listener), std::move(key))) {}

Keeper::~Keeper() = default;

const std::string& Keeper::disk_id() const { return state_->store.disk_id(); }

void Keeper::protect(ProtectTask task, std::function<void(ProtectResult)> done) {
  state_->queue.add(std::move(task), std::move(done));
}

std::vector<DatasetId> Keeper::inventory() const { return state_->store.inventory(); }
void Keeper::remove(const DatasetId& dataset) { state_->store.remove(dataset); }
Index Keeper::free_bytes() const { return state_->store.free_bytes(); }
Index Keeper::total_bytes() const { return state_->store.total_bytes(); }

}  // namespace millrace
