// What the processes of simulated workers share, in a file that each maps. It stands for the
// solvers' mesh and for the disks, so it outlasts any process. control_plane.py reads its start.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/error.hpp"
#include "base/file.hpp"
#include "saving/dataset.hpp"

namespace millrace::simulated {

// Times are on the monotonic clock.
struct Gauges {
  std::atomic<Index> saves_asked;  // by the driver
  std::atomic<Index> saves_begun;
  std::atomic<Index> attempt;      // the last of which every rank has had its orders,
  std::atomic<double> ordered_at;  // and when the last did
  std::atomic<double> last_shard_at;
  std::atomic<double> committed_at;  // when rank 0 last heard of a new save
  std::atomic<double> logged_at;     // or of a new row
};

// Of one attempt.
struct Mesh {
  std::atomic<Index> ranks;
  std::atomic<double> began;  // 0 until all are there
  std::atomic<Index> save_step;
};

// The datasets on one worker, each packed into a word. A free place is 0.
class Disk {
 public:
  void add(const DatasetId& id) {
    const std::uint64_t word = packed(id);
    if (std::count(places_.begin(), places_.end(), word) > 0) return;
    for (auto& place : places_)
      if (std::uint64_t found = 0; place.compare_exchange_strong(found, word) || found == word)
        return;
  }
  void remove(const DatasetId& id) {
    for (auto& place : places_)
      if (place == packed(id)) place = 0;
  }
  std::vector<DatasetId> inventory() const {
    std::vector<DatasetId> ids;
    for (const std::uint64_t word : places_)
      if (word != 0)
        ids.push_back({std::to_string(word >> 48), Attempt(static_cast<Index>(word >> 32 & 0xffff)),
                       Step(static_cast<Index>(word & 0xffffffff))});
    std::ranges::sort(ids);
    return ids;
  }

 private:
  static std::uint64_t packed(const DatasetId& id) {
    return std::stoull(id.job) << 48 | id.attempt.value << 32 | id.step.value;
  }

  std::array<std::atomic<std::uint64_t>, 8> places_;
};

// A worker's TreePlace.
struct StoredPlace {
  std::array<char, 16> host;  // empty if it has none
  std::uint16_t port;
  double heartbeat_seconds;
};

// For one job.
struct SharedWorld {
  Gauges gauges;
  std::array<Mesh, 10'000> meshes;                 // by attempt
  std::array<Disk, 60'000> disks;                  // by worker
  std::array<StoredPlace, 60'000> places;          // likewise
  std::array<std::atomic<double>, 60'000> pulses;  // by rank, when each last ran

  static SharedWorld& map(const char* file) {
    const Descriptor descriptor(::open(file, O_RDWR | O_CREAT, 0600));
    if (::ftruncate(descriptor.get(), sizeof(SharedWorld)) != 0) fail("cannot size {}", file);
    void* const memory = ::mmap(nullptr, sizeof(SharedWorld), PROT_READ | PROT_WRITE, MAP_SHARED,
                                descriptor.get(), 0);
    if (memory == MAP_FAILED) fail("cannot map {}", file);
    return *static_cast<SharedWorld*>(memory);
  }
};

}  // namespace millrace::simulated
