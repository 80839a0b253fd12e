#include "solver/message_trace.hpp"

#include <fmt/format.h>

#include <ctime>
#include <deque>
#include <thread>

namespace millrace::inline solver {
namespace {

std::string_view name_of(MeshEvent::Kind kind) {
  constexpr std::array kNames{"sent", "arrived", "wait", "woken", "taken", "handling", "handled"};
  return kNames.at(static_cast<std::size_t>(kind));
}

double seconds_of_this_thread() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
}

}  // namespace

struct MessageTrace::Log {
  struct Entry {
    std::string_view name;
    MeshEvent event;
    double time = 0;
    // These are valid on the stepping thread.
    std::optional<double> processor_time;
    std::string_view phase;
  };

  explicit Log(const Profile& given) : profile(given) {}

  void note(std::string_view name, const MeshEvent& event) {
    const std::lock_guard lock(mutex);
    Entry& entry = entries.emplace_back(Entry{name, event, monotonic_seconds() - began});
    if (std::this_thread::get_id() != stepping_thread) return;
    entry.processor_time = seconds_of_this_thread();
    entry.phase = profile.current();
  }

  const Profile& profile;
  const std::thread::id stepping_thread = std::this_thread::get_id();
  const double began = monotonic_seconds();
  std::mutex mutex;
  std::deque<Entry> entries;
};

MessageTrace::MessageTrace(Team& team)
    : rank_(team.rank()), log_(std::make_shared<Log>(team.profile)) {
  team.mesh.trace([log = log_](const MeshEvent& event) { log->note(name_of(event.kind), event); });
}

void MessageTrace::note_step() { log_->note("step", {}); }

void MessageTrace::write(const Path& folder) const {
  std::string text = "time,event,peer,tag,bytes,processor_time,phase\n";
  std::unique_lock lock(log_->mutex);
  const std::deque<Log::Entry> entries = log_->entries;
  lock.unlock();
  for (const auto& [name, event, time, processor_time, phase] : entries)
    fmt::format_to(std::back_inserter(text), "{:.5f},{},{},{},{},{},{}\n", time, name,
                   event.peer.value, event.tag.value, event.bytes,
                   processor_time ? fmt::format("{:.4f}", *processor_time) : "", phase);
  write_file_durably(folder / fmt::format("rank-{}.csv", rank_.value), bytes_of(text));
}

}  // namespace millrace::inline solver
