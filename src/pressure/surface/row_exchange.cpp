#include "pressure/surface/row_exchange.hpp"

#include <algorithm>

#include "messages/packing.hpp"
#include "pressure/received.hpp"

namespace millrace::inline pressure {
namespace {

// Up to this many columns, a second hop costs more than the messages that it saves.
constexpr Index kLongestDirectRow = 16;

// Passing on a larger message costs more than sending one more.
constexpr Index kMostRelayedDoubles = 2500;
constexpr Index kFarthestDirect = 8;

Index distance(Index from, Index to, Index columns) {
  return std::min(wrap(to - from, columns), wrap(from - to, columns));
}

}  // namespace

RowExchange::RowExchange(Team& team, const std::function<Index(Index, Index)>& doubles)
    : team_(team),
      row_(team.layout.row_group(team.rank())),
      tag_(team.mesh.new_tag()),
      outgoing_(row_.size()),
      received_(row_.size()) {
  const Index columns = std::ssize(row_), own = team.column();
  for (Index column = 0; column < columns; ++column) {
    doubles_to_.push_back(doubles(own, column));
    doubles_from_.push_back(doubles(column, own));
  }
  for (Index turn = 0; turn < columns; ++turn) farthest_first_.push_back((own + turn) % columns);
  std::stable_sort(farthest_first_.begin(), farthest_first_.end(), [&](Index a, Index b) {
    return distance(own, a, columns) > distance(own, b, columns);
  });

  if (team.routing == Routing::two_level ||
      (team.routing == Routing::automatic && columns > kLongestDirectRow)) {
    Index most_peers = 0;
    for (Index from = 0; from < columns; ++from) {
      Index peers = 0;
      for (Index to = 0; to < columns; ++to) peers += to != from && doubles(from, to) > 0 ? 1 : 0;
      most_peers = std::max(most_peers, peers);
    }
    relaying_ = team.routing == Routing::two_level || most_peers >= kLongestDirectRow;
    // Rows differ in whether they relay, but all must take the same tags.
    relay_.emplace(team, row_, 0);
  }
  for (Index column = 0; column < columns; ++column)
    if (doubles_to_[column] > 0 && !relayed(column, doubles_to_[column]))
      team.mesh.prepare(row_[column], tag_);
}

bool RowExchange::relayed(Index column, Index doubles) const {
  const Index apart = distance(team_.column(), column, std::ssize(row_));
  const bool large = doubles > kMostRelayedDoubles && team_.routing == Routing::automatic;
  return relaying_ && apart > (large ? kFarthestDirect : 1);
}

void RowExchange::post(Index column, Message message) {
  if (relayed(column, doubles_to_[column])) return relay_->send(column, std::move(message));
  if (relaying_) relay_->send(column, team_.mesh.allocate(0));
  if (doubles_to_[column] > 0)
    team_.mesh.send(row_[column], tag_, packed(team_.mesh, std::move(message)));
}

void RowExchange::begin() {
  for (const Index column : farthest_first_)
    outgoing_[column] = team_.mesh.allocate_doubles(doubles_to_[column]);
}

void RowExchange::send() {
  for (const Index column : farthest_first_) post(column, std::move(outgoing_[column]));
}

void RowExchange::receive() {
  const Index columns = std::ssize(row_);
  for (Index turn = 0; relaying_ && turn < columns; ++turn) {
    AllToAll::Arrival arrival = relay_->receive();
    received_[arrival.from] = std::move(arrival.message);
  }
  for (Index column = 0; column < columns; ++column)
    if (doubles_from_[column] > 0 && !relayed(column, doubles_from_[column]))
      received_[column] = unpacked(team_.mesh, team_.mesh.receive(row_[column], tag_));
  for (Index column = 0; column < columns; ++column)
    received_[column] = first_doubles(std::move(received_[column]), doubles_from_[column]);
}

void RowExchange::release() {
  for (Message& message : received_) message = {};
}

}  // namespace millrace::inline pressure
