#include "pressure/transposing/transposition.hpp"

#include "pressure/transposing/received.hpp"

namespace millrace::inline pressure {
namespace {

Index mean_message_bytes(const std::vector<Box>& boxes) {
  Index values = 0;
  for (const Box& box : boxes) values += box.size();
  return values * Index{sizeof(double)} / static_cast<Index>(boxes.size() * boxes.size());
}

}  // namespace

Transposition::Transposition(Team& team, std::vector<Rank> group, std::vector<Box> before,
                             std::vector<Box> after, Index line_room)
    : team_(team),
      before_(std::move(before)),
      after_(std::move(after)),
      exchange_(team, std::move(group), mean_message_bytes(before_)),
      line_room_(std::max(line_room, after_[exchange_.place()].x.size())),
      storage_(after_[exchange_.place()].y.size() * after_[exchange_.place()].z.size() *
               line_room_) {}

View Transposition::forward(const View& from, RunningSum& sum) {
  move(from, before_, moved(), after_, sum);
  return moved();
}

void Transposition::back(const View& to, RunningSum& sum) {
  move(moved(), after_, to, before_, sum);
}

void Transposition::move(const View& from, const std::vector<Box>& senders, const View& to,
                         const std::vector<Box>& receivers, RunningSum& sum) {
  const Profile::Phase phase(team_.profile, "pressure: transpose");
  const Index place = exchange_.place(), members = exchange_.size();
  for (Index turn = 1; turn < members; ++turn) {
    const Index other = (place + turn) % members;
    const Box part = from.box.intersect(receivers[other]);
    Message message = team_.mesh.allocate_doubles(part.size());
    const View sent = View::packed(message.doubles().data(), part);
    copy(from, sent);
    sum.remove(sent);
    exchange_.send(other, std::move(message));
  }
  exchange_.send(place, team_.mesh.allocate(0));
  copy(from, to);
  for (Index turn = 0; turn < members; ++turn) {
    const AllToAll::Arrival arrival = exchange_.receive();
    if (arrival.from == place) continue;
    const Box part = to.box.intersect(senders[arrival.from]);
    const View got = View::packed(doubles_in(arrival.message, part.size()), part);
    sum.add(got);
    copy(got, to);
  }
}

void Transposition::copy(const View& from, const View& to) {
  const Box shared = from.box.intersect(to.box);
  if (shared.empty()) return;
  team_.threads.for_each(shared.y.size(), [&](Index plane, int) {
    const Index j = shared.y.begin + plane;
    copy_overlap(from, to.sub({{j, j + 1}, shared.z, shared.x}));
  });
}

}  // namespace millrace::inline pressure
