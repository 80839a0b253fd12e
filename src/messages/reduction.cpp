#include "messages/reduction.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <mutex>

#include "base/error.hpp"

namespace millrace::inline messages {
namespace {

// A message costs a node a sixth of a hop's latency, so a broad, shallow tree is the quickest.
constexpr Index kBranches = 8;

struct TreeNode {
  std::optional<Rank> parent;
  std::vector<Rank> sources;  // this rank, then its children: the order of summation

  // Hangs `line` from its first member. Each subtree is a run of neighbours.
  void join(const std::vector<Rank>& line, Rank self) {
    const Index place = std::find(line.begin(), line.end(), self) - line.begin();
    for (Index stride = 1; stride < std::ssize(line); stride *= kBranches) {
      if (const Index offset = place % (stride * kBranches); offset != 0) {
        parent = line[place - offset];
        return;
      }
      const Index end = std::min(place + stride * kBranches, std::ssize(line));
      for (Index child = place + stride; child < end; child += stride)
        sources.push_back(line[child]);
    }
  }
};

TreeNode tree_node(const Team& team, Reduction::Over over) {
  TreeNode node{.sources = {team.rank()}};
  node.join(team.layout.along_x(team.rank()), team.rank());
  if (over == Reduction::Over::job && team.x_place() == 0)
    node.join(team.layout.along_z(team.rank()), team.rank());
  return node;
}

}  // namespace

// Shared with the mesh's handlers, so that the tree goes on serving others after its owner is gone.
struct Reduction::State {
  State(Team& team, Over over, To audience, Index sum_count, Index maximum_count)
      : mesh(team.mesh),
        node(tree_node(team, over)),
        to(audience),
        sums(sum_count),
        count(sum_count + maximum_count),
        waiting(node.sources.size()) {}

  void check(Index values) const {
    if (values != count) fail("a reduction of {} values was given {}", count, values);
  }

  void combine(std::span<double> total, std::span<const double> part) const {
    for (Index i = 0; i < sums; ++i) total[i] += part[i];
    for (Index i = sums; i < count; ++i)
      if (std::isnan(part[i]) || part[i] > total[i]) total[i] = part[i];
  }

  // Sends while locked, so that rounds leave in order.
  void gather(Rank from, Message part) {
    check(std::ssize(part.doubles()));
    std::unique_lock lock(mutex);
    const auto source = std::find(node.sources.begin(), node.sources.end(), from);
    waiting.at(source - node.sources.begin()).push(std::move(part));
    if (std::any_of(waiting.begin(), waiting.end(), std::mem_fn(&CheckedQueue::empty))) return;
    Message total = waiting.front().pop();
    for (CheckedQueue& child : std::span(waiting).subspan(1))
      combine(total.doubles(), child.pop().doubles());
    if (!node.parent) return spread(std::move(total));
    ++rounds_gathered;
    mesh.send(*node.parent, up, std::move(total));
    lock.unlock();
    descend({});
  }

  // A shadow may be sent a round's result before its parts. The result waits for those, so that a
  // round that is finished has no message left on its way.
  void descend(Message total) {
    const std::lock_guard lock(descending);
    if (total.allocated()) results.push(std::move(total));
    for (; !results.empty() && rounds_spread < rounds_gathered; ++rounds_spread)
      spread(results.pop());
  }

  void spread(Message total) {
    check(std::ssize(total.doubles()));
    // The last children have the deepest subtrees.
    if (to == To::all)
      for (Index child = std::ssize(node.sources) - 1; child > 0; --child)
        mesh.send(node.sources[child], down, mesh.copy_of(total.doubles()));
    mesh.send(mesh.rank(), done, std::move(total));
  }

  Mesh& mesh;
  const Tag up = mesh.new_tag(Lane::express);
  const Tag down = mesh.new_tag(Lane::express);
  const Tag done = mesh.new_tag(Lane::express);
  const TreeNode node;
  const To to;
  const Index sums;
  const Index count;
  std::mutex mutex;
  std::vector<CheckedQueue> waiting;  // for each source
  std::atomic<Index> rounds_gathered = 0;
  std::mutex descending;
  CheckedQueue results;
  Index rounds_spread = 0;
};

Reduction::Reduction(Team& team, Over over, To to, Index sums, Index maxima)
    : state_(std::make_shared<State>(team, over, to, sums, maxima)) {
  if (state_->node.parent) team.mesh.prepare(*state_->node.parent, state_->up);
  for (const Rank source : state_->node.sources) team.mesh.prepare(source, state_->up);
  team.mesh.on_arrival(state_->up, [state = state_](Rank from, Message part) {
    state->gather(from, std::move(part));
  });
  team.mesh.on_arrival(state_->down,
                       [state = state_](Rank, Message total) { state->descend(std::move(total)); });
}

void Reduction::start(std::span<const double> values) {
  state_->check(std::ssize(values));
  state_->mesh.send(state_->mesh.rank(), state_->up, state_->mesh.copy_of(values));
}

void Reduction::finish(std::span<double> result) {
  if (state_->to == To::first && state_->node.parent) return;
  state_->check(std::ssize(result));
  const Message total = state_->mesh.receive(state_->mesh.rank(), state_->done);
  std::copy_n(total.doubles().begin(), state_->count, result.begin());
}

void barrier(Team& team) {
  Reduction everyone(team, Reduction::Over::job, Reduction::To::all, 0, 0);
  everyone.start({});
  everyone.finish({});
}

void part_company(Team& team) {
  barrier(team);
  try {
    barrier(team);
  } catch (const MeshBroken&) {
    // A peer leaves only after the second barrier, and by then every rank has passed the first.
  }
}

}  // namespace millrace::inline messages
