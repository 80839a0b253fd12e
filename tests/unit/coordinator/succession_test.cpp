// MILLRACE_SUCCESSION_SEEDS=100000 samples that many stories.
#include <gtest/gtest.h>

#include <random>

#include "coordinator/modelled_coordinators.hpp"

namespace millrace::coordinator {
namespace {

using Fate = ModelledCoordinators::Fate;
constexpr int kFates = 5;

// The last change has missed the first coordinator, and the backups lack two.
ModelledCoordinators three_with_one_behind() {
  ModelledCoordinators all(3);
  all.change();
  all.stop(0);
  all.require(all.change(), "two make no quorum");
  return all;
}

// Each digit of `code` is one coordinator's fate, and whether it has moved.
ModelledCoordinators stopped_with(int code) {
  ModelledCoordinators all = three_with_one_behind();
  for (int index = 0; index < 3; ++index, code /= 2 * kFates) {
    all.befall(index, static_cast<Fate>(code % kFates));
    if (code / kFates % 2 == 1) all.move(index);
  }
  return all;
}

// It was waiting to start its etcd again for as long as the later order was to be seen.
TEST(Succession, AFounderThatHasMissedALaterRestoreJoinsIt) {
  const auto in_epoch = [](Index epoch) {
    Contender each{.progress = LastChange{}, .has_witnesses = true};
    each.disk.epoch = each.disk.pledge = each.disk.age = epoch;
    return each;
  };
  Contender founder = in_epoch(1), later = in_epoch(2);
  founder.disk.founding = founder.is_broken = true;
  later.is_running = later.in_quorum = later.is_vouched_for = true;
  EXPECT_EQ(decide({"a", {{"a", founder}, {"b", later}, {"c", later}}, 3}).action, Action::join);
}

TEST(Succession, ThreeRecoverFromEveryFateOfTheirDisksInEveryOrderOfStarts) {
  for (int code = 0; code < 1000; ++code) {
    const ModelledCoordinators stopped = stopped_with(code);
    std::array order{0, 1, 2};
    do {
      ModelledCoordinators all = stopped;
      for (const int index : {order[0], order[1]}) all.start(index), all.settle();
      ModelledCoordinators(all).recover();
      // Or the administrator does not wait for the third, and one of the two then fails.
      if (all.follow_advice()) all.settle();
      all.change();
      all.stop(order[0]);
      all.start(order[2]);
      all.settle();
      all.recover();
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(Succession, ARecoveryMayBeCutShortAtAnyStepByTheStopOfAny) {
  // Three that have moved, three backups, and one disk that is left.
  for (const int code : {555, 333, 101}) {
    for (int steps = 0; steps < 30; ++steps) {
      for (int stopped = 1; stopped < 8; ++stopped) {
        for (const Fate fate : {Fate::kept, Fate::emptied}) {
          ModelledCoordinators all = stopped_with(code);
          for (int index = 0; index < 3; ++index) all.start(index);
          if (code != 555) all.settle(), all.follow_advice();
          for (int step = 0; step < steps; ++step) all.step(step % 3);
          for (int index = 0; index < 3; ++index)
            if ((stopped >> index) % 2 == 1) all.befall(index, fate);
          all.settle();
          all.change();
          all.recover();
        }
      }
    }
  }
}

TEST(Succession, AnOrderToTheWrongDiskOrToSeveralLosesNothing) {
  for (int code = 0; code < 1000; ++code) {
    for (const auto& ordered : {std::vector{0}, {1}, {0, 2}}) {
      ModelledCoordinators all = stopped_with(code);
      for (const int index : ordered) all.declare(index);
      all.recover();
    }
  }
}

TEST(Succession, NoCommandIsNeededWhileMostDisksAreKeptWhereverTheyHaveMoved) {
  for (int code = 0; code < 1000; ++code) {
    int kept = 0, moved = 0;
    for (const int digit : {code % 10, code / 10 % 10, code / 100}) {
      kept += digit % kFates == 0 ? 1 : 0;
      moved += digit / kFates;
    }
    if (kept < 2) continue;
    ModelledCoordinators all = stopped_with(code);
    all.recover();
    all.require(all.commands() == 0, "a command is needed");
    all.require(moved > 0 || all.epochs() == 1, "an epoch begins with no move");
  }
}

TEST(Succession, WithNoMoveAndNoCommandNoEpochBegins) {
  for (int code = 0; code < kFates * kFates * kFates; ++code) {
    ModelledCoordinators all =
        stopped_with(code % kFates + code / kFates % kFates * 10 + code / (kFates * kFates) * 100);
    for (int index = 0; index < 3; ++index) all.start(index);
    all.settle();
    all.require(all.epochs() == 1, "an epoch begins");
  }
}

TEST(Succession, TwoOfFiveThatMissedAMoveMakeAQuorumWithOneThatDidNot) {
  for (int left = 0; left < 3; ++left) {
    ModelledCoordinators all(5);
    for (int index = 0; index < 5; ++index) all.move(index);
    for (const int index : {0, 1, 2}) all.start(index);
    all.settle();
    EXPECT_TRUE(all.change());
    for (const int index : {0, 1, 2})
      if (index != left) all.stop(index);
    for (const int index : {3, 4}) all.start(index);
    all.settle();
    EXPECT_TRUE(all.change());
  }
}

// Up to 0.5.0, restored disks went on from the ages of their backups.
TEST(Succession, OneThatMissedARestoreOfAnEarlierReleaseDoesNotTakeTheOthersForOld) {
  const Contender restored{.disk = {.epoch = 5000, .pledge = 5000, .age = 8}};
  const Contender late{.disk = {.age = 49, .witnessed = {{"a", 48}, {"b", 49}}}};
  Assembly view{"c", {{"a", restored}, {"c", late}}, 3};
  view.answering["c"].disk = after_joining(view, "a");
  view.answering["b"] = restored;
  EXPECT_FALSE(is_rolled_back(view, "a"));
  EXPECT_FALSE(is_rolled_back(view, "b"));
}

TEST(Succession, ADiskThatCannotBeReadIsNotReliedOn) {
  const Contender sound{.disk = {.age = 9}, .progress = LastChange{}, .has_witnesses = true};
  Assembly view{"b", {{"a", sound}, {"b", sound}}, 3};
  view.answering["a"].is_broken = true;
  for (const bool has_moved : {false, true}) {
    view.answering["b"].has_moved = has_moved;
    EXPECT_EQ(decide(view).wait, Wait::restore);
    EXPECT_EQ(decide(view).other, "b");
  }
}

// With no `fates` but the first, disks only move.
void tell_a_story(int count, int fates, int seed) {
  std::mt19937 chance(seed);
  const auto below = [&](int end) { return static_cast<int>(chance() % end); };
  ModelledCoordinators all(count);
  for (int event = 0; event < 25; ++event) {
    const int index = below(count), kind = below(19);
    if (kind < 6)
      all.start(index);
    else if (kind < 7)
      all.stop(index);
    else if (kind < 10)  // a snapshot from between two changes is not known for one
      all.befall(index, static_cast<Fate>(below(fates))), all.start(index);
    else if (kind < 11)
      all.move(index), all.start(index);
    else if (kind < 12)
      all.back_up();
    else if (kind < 14)
      all.follow_advice();
    else if (kind < 16)
      all.put_on_side(index, below(3) / 2);
    else
      all.change();
    for (int steps = below(12 * count); steps > 0; --steps) {
      const int actor = below(count), what = below(3);
      if (what == 0) all.greet(actor, below(count));
      if (what == 1) all.step_on_old_greetings(actor);
      if (what == 2) all.step(actor);
    }
  }
  all.recover();
}

TEST(Succession, ThreeAndFiveRecoverFromRandomStories) {
  const char* const wanted = std::getenv("MILLRACE_SUCCESSION_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::stoi(wanted) : 1000); ++seed)
    tell_a_story(seed % 2 == 0 ? 3 : 5, seed % 3 == 0 ? 1 : kFates - 1, seed);
}

}  // namespace
}  // namespace millrace::coordinator
