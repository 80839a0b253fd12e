#include "solver/exchange_benchmark.hpp"

#include "base/error.hpp"
#include "messages/all_to_all.hpp"
#include "messages/reduction.hpp"
#include "solver/usage.hpp"

namespace millrace::inline solver {
namespace {

constexpr Index kWarmUpRounds = 2;

ExchangeCost time_rounds(Team& team, Index rounds, const std::function<void()>& round) {
  Reduction totals(team, Reduction::Over::job, Reduction::To::all, 5, 1);
  for (Index count = 0; count < kWarmUpRounds; ++count) round();
  barrier(team);
  const Traffic before = team.mesh.traffic();
  const ResourceUsage used_before = ResourceUsage::so_far();
  const double began = monotonic_seconds();
  for (Index count = 0; count < rounds; ++count) round();
  // A rank may still have to relay for slower ones.
  barrier(team);

  const Traffic after = team.mesh.traffic();
  const ResourceUsage used = ResourceUsage::so_far().mean_since(used_before, 1);
  std::array values{monotonic_seconds() - began,
                    used.processor_seconds(),
                    used.machine_busy_seconds,
                    static_cast<double>(after.bytes_sent - before.bytes_sent),
                    static_cast<double>(after.messages_sent - before.messages_sent),
                    static_cast<double>(after.peers)};
  totals.start(values);
  totals.finish(values);
  const auto count = static_cast<double>(rounds * team.layout.ranks());
  return {values[0] / count, values[1] / count, values[2] / count,
          values[3] / count, values[4] / count, static_cast<Index>(values[5])};
}

Message filled(Mesh& mesh, Index bytes, Index mark) {
  Message message = mesh.allocate(bytes);
  std::ranges::fill(message.doubles(), static_cast<double>(mark));
  return message;
}

void check(const Message& message, Index bytes, Index mark) {
  const std::span values = message.doubles();
  if (message.size() != bytes || (!values.empty() && values.back() != static_cast<double>(mark)))
    fail("a message went astray");
}

}  // namespace

ExchangeCost time_all_to_all(Team& team, Index message_bytes, Index rounds) {
  AllToAll exchange(team, team.layout.along_x(team.rank()), message_bytes);
  const Index size = exchange.size();
  const Index place = exchange.place();
  return time_rounds(team, rounds, [&] {
    for (Index distance = 1; distance <= size; ++distance) {
      const Index to = wrap(place + distance, size);
      exchange.send(to, filled(team.mesh, message_bytes, place * size + to));
    }
    for (Index count = 0; count < size; ++count) {
      const Arrival arrival = exchange.receive();
      check(arrival.message, message_bytes, arrival.from * size + place);
    }
  });
}

ExchangeCost time_neighbours(Team& team, Index message_bytes, Index rounds) {
  const Tag tag = team.mesh.new_tag();
  const std::array neighbours{team.layout.rank(team.x_place() - 1, team.z_place()),
                              team.layout.rank(team.x_place() + 1, team.z_place())};
  return time_rounds(team, rounds, [&] {
    for (const Rank to : neighbours)
      team.mesh.send(to, tag, filled(team.mesh, message_bytes, team.rank().value));
    for (const Rank from : neighbours)
      check(team.mesh.receive(from, tag), message_bytes, from.value);
  });
}

}  // namespace millrace::inline solver
