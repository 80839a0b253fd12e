// What one rank of an attempt computes with.
#pragma once

#include <functional>

#include "base/profile.hpp"
#include "base/thread_pool.hpp"
#include "grid/layout.hpp"
#include "messages/mesh.hpp"

namespace millrace::inline messages {

struct Team {
  const Layout& layout;
  Mesh& mesh;
  ThreadPool& threads;
  Profile& profile;
  Routing routing = Routing::automatic;
  bool repeats_all = false;  // for tests: every strip of every sweep is made twice

  Rank rank() const { return mesh.rank(); }
  Index x_place() const { return layout.x_place(rank()); }
  Index z_place() const { return layout.z_place(rank()); }
};

// Runs `body` once for each rank of `layout`, each on its own thread of this process, joined by a
// mesh in memory. If one throws, the others are aborted and its exception is thrown from here.
void run_in_process(const Layout& layout, int threads_per_rank,
                    const std::function<void(Team&)>& body, Routing routing = Routing::automatic);
// Likewise for a layout of one rank, on the caller's thread.
void run_alone(const Layout& layout, const std::function<void(Team&)>& body);

}  // namespace millrace::inline messages
