#include "messages/all_to_all.hpp"

#include <algorithm>

namespace millrace {

struct AllToAll::State {
  Mesh& mesh;
  std::vector<Rank> group;
  Index place;
  Tag tag;
  std::vector<Expected> missing;  // in the oldest unfinished round
};

AllToAll::AllToAll(Team& team, std::vector<Rank> group, Index /*typical_bytes*/) {
  const Index place = std::find(group.begin(), group.end(), team.rank()) - group.begin();
  state_ = std::make_unique<State>(State{team.mesh, std::move(group), place, team.mesh.new_tag()});
  for (const Rank member : state_->group) team.mesh.prepare(member, state_->tag);
}

AllToAll::AllToAll(AllToAll&&) noexcept = default;
AllToAll::~AllToAll() = default;

Index AllToAll::size() const { return std::ssize(state_->group); }
Index AllToAll::place() const { return state_->place; }

void AllToAll::send(Index to, Message message) {
  state_->mesh.send(state_->group[to], state_->tag, std::move(message));
}

AllToAll::Arrival AllToAll::receive() {
  auto& [mesh, group, place, tag, missing] = *state_;
  if (missing.empty())
    for (const Rank member : group) missing.push_back({member, tag});
  const auto ready = missing.begin() + mesh.wait_any(missing);
  const Rank from = ready->from;
  missing.erase(ready);
  return {std::find(group.begin(), group.end(), from) - group.begin(),
          *mesh.try_receive(from, tag)};
}

}  // namespace millrace
