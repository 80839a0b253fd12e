#include "messages/all_to_all.hpp"

#include <algorithm>

#include "grid/routing.hpp"
#include "messages/packing.hpp"
#include "messages/two_level.hpp"

namespace millrace::inline messages {

struct AllToAll::State {
  State(Mesh& carrier, std::vector<Rank> members)
      : mesh(carrier), group(std::move(members)), place(place_of(mesh.rank())) {}

  Index place_of(Rank rank) const { return std::ranges::find(group, rank) - group.begin(); }

  Mesh& mesh;
  std::vector<Rank> group;
  Index place;
  std::optional<TwoLevelExchange> two_level;
  std::optional<RoundReceiver> direct;
};

AllToAll::AllToAll(Team& team, std::vector<Rank> group, Index typical_bytes)
    : state_(std::make_unique<State>(team.mesh, std::move(group))) {
  // Both are taken either way, since two rows may choose differently.
  const Tag first_hop = team.mesh.new_tag();
  const Tag last_hop = team.mesh.new_tag();
  if (goes_in_two_levels(team.layout, size(), typical_bytes, team.routing)) {
    state_->two_level.emplace(team.mesh, state_->group, place(), first_hop, last_hop);
  } else {
    state_->direct.emplace(team.mesh, state_->group, last_hop);
  }
}

AllToAll::AllToAll(AllToAll&&) noexcept = default;
AllToAll::~AllToAll() = default;

Index AllToAll::size() const { return std::ssize(state_->group); }
Index AllToAll::place() const { return state_->place; }

void AllToAll::send(Index to, Message message) {
  if (to != place()) message = packed(state_->mesh, std::move(message));
  if (state_->two_level) return state_->two_level->send(to, std::move(message));
  state_->mesh.send(state_->group[to], state_->direct->tag(), std::move(message));
}

AllToAll::Arrival AllToAll::receive() {
  Arrival arrival = state_->two_level ? state_->two_level->receive() : state_->direct->receive();
  if (arrival.from != place()) arrival.message = unpacked(state_->mesh, std::move(arrival.message));
  return arrival;
}

}  // namespace millrace::inline messages
