#include "messages/team.hpp"

#include <algorithm>
#include <deque>
#include <exception>
#include <thread>

#include "base/error.hpp"

namespace millrace::inline messages {
namespace {

// Hands each message straight to the receiver's mailbox.
class MemoryMesh final : public Mesh {
 public:
  MemoryMesh(const Layout& layout, Rank rank, const std::shared_ptr<MessagePool>& pool,
             std::deque<MemoryMesh>& all)
      : Mesh(rank, pool), all_(all), reachable_(layout.reachable(rank)), used_(reachable_.size()) {}

 private:
  void transmit(Rank to, Tag tag, Message message) override {
    const auto found = std::lower_bound(reachable_.begin(), reachable_.end(), to);
    if (found == reachable_.end() || *found != to)
      fail<std::logic_error>("rank {} cannot reach rank {}", rank(), to);
    used_[found - reachable_.begin()] = true;
    all_[to.value].deliver(rank(), tag, std::move(message));
  }

  Index peers() const override { return std::count(used_.begin(), used_.end(), true); }

  std::deque<MemoryMesh>& all_;
  std::vector<Rank> reachable_;
  std::vector<std::atomic<bool>> used_;
};

}  // namespace

void run_in_process(const Layout& layout, int threads_per_rank,
                    const std::function<void(Team&)>& body, Routing routing) {
  const auto pool = std::make_shared<MessagePool>();
  std::deque<MemoryMesh> meshes;
  for (Rank rank; rank.value < layout.ranks(); ++rank)
    meshes.emplace_back(layout, rank, pool, meshes);

  std::once_flag failed;
  std::exception_ptr first_failure;
  const auto run_rank = [&](Mesh& mesh) {
    try {
      ThreadPool threads(threads_per_rank);
      Profile profile;
      Team team{layout, mesh, threads, profile, routing};
      body(team);
    } catch (...) {
      std::call_once(failed, [&] { first_failure = std::current_exception(); });
      for (Mesh& other : meshes) other.abort(fmt::format("rank {} failed", mesh.rank()));
    }
  };
  {
    std::vector<std::jthread> ranks;
    ranks.reserve(meshes.size());
    for (Mesh& mesh : meshes) ranks.emplace_back(run_rank, std::ref(mesh));
  }
  if (first_failure) std::rethrow_exception(first_failure);
}

void run_alone(const Layout& layout, const std::function<void(Team&)>& body) {
  std::deque<MemoryMesh> meshes;
  MemoryMesh& mesh = meshes.emplace_back(layout, Rank(0), std::make_shared<MessagePool>(), meshes);
  ThreadPool threads(1);
  Profile profile;
  Team team{layout, mesh, threads, profile};
  body(team);
}

}  // namespace millrace::inline messages
