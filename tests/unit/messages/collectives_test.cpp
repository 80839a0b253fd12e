#include <gtest/gtest.h>

#include <cmath>
#include <latch>
#include <set>

#include "grid/routing.hpp"
#include "messages/all_to_all.hpp"
#include "messages/reduction.hpp"

namespace millrace {
namespace {

using Over = Reduction::Over;
using To = Reduction::To;

TEST(Reduction, OverlappingRoundsFinishInOrderOnAnyLayout) {
  for (const Layout& layout :
       {Layout::of_ranks(1, 1), Layout::of_ranks(7, 1), Layout::of_ranks(1, 11),
        Layout::of_ranks(19, 3), Layout::of_ranks(70, 1)}) {
    run_in_process(layout, 1, [](Team& team) {
      Reduction job(team, Over::job, To::all, 1, 1);
      Reduction row(team, Over::along_x, To::first, 1, 0);
      const double rank = team.rank().value;
      const double ranks = team.layout.ranks();
      for (int round = 0; round < 3; ++round) {
        job.start(std::array{rank * round, rank + round});
        row.start(std::array{1.0 * round});
      }
      for (int round = 0; round < 3; ++round) {
        std::array<double, 2> total{};
        job.finish(total);
        EXPECT_EQ(total, (std::array{round * ranks * (ranks - 1) / 2, ranks - 1 + round}));
        std::array count{-1.0};
        row.finish(count);
        EXPECT_EQ(count[0], team.x_place() == 0 ? round * team.layout.in_x() : -1);
      }
    });
  }
}

TEST(Reduction, ANanBeatsAnyNumber) {
  for (Index bad = 0; bad < 6; ++bad) {
    run_in_process(Layout::of_ranks(3, 2), 1, [&](Team& team) {
      Reduction largest(team, Over::job, To::all, 0, 1);
      std::array value{team.rank().value == bad ? NAN : 1.0 * team.rank().value};
      largest.start(value);
      largest.finish(value);
      EXPECT_TRUE(std::isnan(value[0]));
    });
  }
}

TEST(Reduction, AdvancesWhileInnerRanksAreBusy) {
  const Layout layout = Layout::of_ranks(10, 3);
  std::latch last_has_result(1);
  run_in_process(layout, 1, [&](Team& team) {
    Reduction count(team, Over::job, To::all, 1, 0);
    std::array value{1.0};
    count.start(value);
    const bool last = team.rank().value == layout.ranks() - 1;
    if (!last) last_has_result.wait();
    count.finish(value);
    if (last) last_has_result.count_down();
    EXPECT_EQ(value[0], 30);
  });
}

void exchange_overlapping_rounds(Team& team) {
  AllToAll exchange(team, team.layout.along_x(team.rank()), 8);
  const auto contents = [](Index round, Index from, Index to) {
    return std::vector<double>((round + from + 2 * to) % 4, 1e6 * round + 1e3 * from + to);
  };
  for (Index round = 0; round < 3; ++round)
    for (Index to = 0; to < exchange.size(); ++to)
      exchange.send(to, team.mesh.copy_of(contents(round, exchange.place(), to)));
  for (Index round = 0; round < 3; ++round) {
    std::set<Index> senders;
    for (Index count = 0; count < exchange.size(); ++count) {
      const auto [from, message] = exchange.receive();
      senders.insert(from);
      EXPECT_EQ(std::vector(message.doubles().begin(), message.doubles().end()),
                contents(round, from, exchange.place()));
    }
    EXPECT_EQ(std::ssize(senders), exchange.size());
  }
}

TEST(AllToAll, EveryMessageArrivesOnceInItsRoundForAnyGroupSize) {
  for (const Routing routing : {Routing::direct, Routing::two_level})
    for (Index members = 1; members <= 26; ++members)
      run_in_process(Layout::of_ranks(members, 2), 1, exchange_overlapping_rounds, routing);
}

TEST(AllToAll, TwoLevelsAreChosenForTinyMessagesAndForTooManyPeers) {
  const auto chosen = [](Index rows, Index columns, Index bytes) {
    return goes_in_two_levels(Layout::of_ranks(columns, rows), columns, bytes, Routing::automatic);
  };
  EXPECT_TRUE(chosen(1, 64, 1000));
  EXPECT_FALSE(chosen(1, 64, 100'000));
  EXPECT_FALSE(chosen(4, 4, 8));
  EXPECT_TRUE(chosen(28, 142, 10'000'000));
}

TEST(AllToAll, RowsThatRouteDifferentlyStillAgreeOnLaterTags) {
  std::array<Tag, 2> next;
  run_in_process(Layout::of_ranks(25, 2), 1, [&](Team& team) {
    const AllToAll exchange(team, team.layout.along_x(team.rank()),
                            team.z_place() == 0 ? 8 : 1'000'000);
    if (team.x_place() == 0) next.at(team.z_place()) = team.mesh.new_tag();
  });
  EXPECT_EQ(next[0], next[1]);
}

TEST(InProcess, OneFailureEndsEveryRankAndIsRethrown) {
  const auto body = [](Team& team) {
    if (team.rank() == Rank(2)) throw std::domain_error("planted");
    barrier(team);
  };
  EXPECT_THROW(run_in_process(Layout::of_ranks(2, 2), 1, body), std::domain_error);
}

}  // namespace
}  // namespace millrace
