// The parts of an export or a pack get one save, or else a refusal.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/leader/state/records.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

struct Transfers : testing::Test {
  Transfers() {
    Case settings = small_case(2, 10'000);
    settings.output.snapshot_times = {10};
    job = world.submit(settings);
  }

  Reply begin(Index part) {
    request["part"] = part;
    return world.ask("hold", job, request);
  }
  Index end(Index part, const Json& held) {
    Json release = request;
    release.update({{"part", part}, {"hold", held["hold"]}, {"release", true}, {"done", true}});
    return world.ask("hold", job, release).status;
  }
  // Gives what it fetched. The job then saves again.
  Json fetch(Index part) {
    const Json held = begin(part).body;
    EXPECT_EQ(end(part, held), 200);
    world.run_for(8);
    return {held.at("save"), held.at("snapshots"), held.at("status").at("saved_step")};
  }
  // Gives the hold of part 2.
  Json forget_a_part_and_pack_another_case() {
    request["pack"] = true;
    world.run_for(10);
    world.ask("pause", job);
    world.run_until(job, "paused", 10);
    world.ask("resize", job, {{"workers", 2}});
    Json silent = begin(2).body;
    world.run_for(100);
    EXPECT_EQ(world.ask("resize", job, {{"workers", 1}}).status, 200);
    EXPECT_EQ(fetch(1)[0], silent["save"]);
    request["edition"] = silent["edition"];
    return silent;
  }

  World world{2, 1};
  JobId job;
  Json request{{"parts", 3}};
};

TEST_F(Transfers, KeepTheirSaveThroughChangesOfLeaderAndTheNextHasALaterOne) {
  world.run_for(10);
  Json last;
  for (Index round = 0; round < 2; ++round) {
    const Json first = fetch(2);
    EXPECT_NE(std::exchange(last, first), first);
    for (const Index part : {3, 1}) {
      world.replace_leader(2);
      world.run_for(30);
      EXPECT_EQ(fetch(part), first);
    }
  }
  world.run_for(60);
  EXPECT_TRUE(world.store.declared_dead.contains(last[0]));
}

TEST_F(Transfers, KeepTheirDatasetsThoughTheJobStopsAndASnapshotIsArchived) {
  world.run_for(10);
  const Json first = fetch(1);
  world.ask("pause", job);
  world.run_until(job, "paused", 10);
  EXPECT_EQ(fetch(2), first);
  world.ask("forget", job, {{"step", 10}});
  EXPECT_EQ(fetch(3), first);
  EXPECT_EQ(first[1].size(), 1);
}

TEST_F(Transfers, APackThatBeganBeforeTheFirstSaveStaysAtTheStart) {
  request["pack"] = true;
  const Json first = fetch(1);
  EXPECT_EQ(first[2], 0);
  EXPECT_EQ(fetch(2), first);
}

TEST_F(Transfers, APartThatComesTooLateIsRefusedUntilOneThatWasDoneBeginsAnew) {
  world.run_for(10);
  const Json lapsed = fetch(2);
  world.run_for(100);
  world.replace_leader(1);
  for (const Index part : {1, 3}) {
    const Reply late = begin(part);
    EXPECT_EQ(late.status, 409);
    EXPECT_THAT(late.body.dump(), testing::HasSubstr("run part 2/3 again"));
  }
  const Json first = fetch(2);
  EXPECT_NE(first, lapsed);
  for (const Index part : {1, 3}) EXPECT_EQ(fetch(part), first);
}

TEST_F(Transfers, OnlyAPacksLatePartAsksForEmptyFolders) {
  for (const bool is_pack : {false, true}) {
    if (is_pack) request["pack"] = true;
    world.run_for(10);
    fetch(2);
    world.run_for(100);
    const std::string advice = begin(1).body.dump();
    EXPECT_THAT(advice, testing::HasSubstr("run part 2/3 again"));
    EXPECT_EQ(advice.find("empty folders") != std::string::npos, is_pack) << advice;
  }
}

// Expected to fail. Once output has been archived, `pack` replaces only a pack whose attempt it
// finds in the job's record, and that cannot grow for ever.
TEST(Packs, KnownIssueTheAttemptOfAnEarlierOneIsKnownAfterAnyNumberOfOthers) {
  World world(1, 1);
  const JobId job = world.submit(small_case(1, 1));
  world.run_until(job, "finished", 30);
  const auto stored = [&]() -> auto& {
    return world.store.state.files.at(std::string(leader::kAttemptPrefix) + job);
  };
  // As after 5,000 attempts, which would take minutes. The pack is of the first.
  constexpr double kPacked = 1;
  auto record = leader::unpack<leader::AttemptRecord>(stored());
  record.history.resize(100, record.history.back());
  for (Index each = 0; each < 4900; ++each) record.before_history.emplace_back(kPacked + each, 0);
  stored() = leader::pack(record);
  world.replace_leader(1);
  world.run_for(10);
  ASSERT_EQ(world.ask("extend", job, {{"steps", 2}}).status, 200);
  world.run_until([&] { return world.seen[job].saved_step == 2; }, 30);
  record = leader::unpack<leader::AttemptRecord>(stored());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record.before_history.at(0).first, kPacked), "kPacked");
}

TEST_F(Transfers, APartThatWasForgottenIsNotCountedAsDoneThoughItsSaveIsStillThere) {
  world.run_for(10);
  const Json silent = begin(2).body;
  const Json other = world.ask("hold", job).body;
  for (Index renewal = 0; renewal < 10; ++renewal, world.run_for(10))
    world.ask("hold", job, {{"hold", other["hold"]}});
  EXPECT_NE(fetch(1)[0], silent["save"]);
  ASSERT_TRUE(world.leader().dataset(silent["save"]));
  EXPECT_EQ(end(2, silent), 404);
}

TEST_F(Transfers, APartOfAPackThatWasForgottenIsNotCountedOnceTheCaseHasChanged) {
  EXPECT_EQ(end(2, forget_a_part_and_pack_another_case()), 404);
}

TEST_F(Transfers, NorIsItCountedIfTheCaseHasChangedBack) {
  const Json silent = forget_a_part_and_pack_another_case();
  ASSERT_EQ(world.ask("resize", job, {{"workers", 2}}).status, 200);
  EXPECT_EQ(end(2, silent), 404);
}

TEST_F(Transfers, NorIfTheOthersLackASnapshotThatHasBeenArchived) {
  request["pack"] = true;
  world.run_for(10);
  world.ask("pause", job);
  world.run_until(job, "paused", 10);
  const Json silent = begin(2).body;
  world.run_for(100);
  ASSERT_EQ(world.ask("forget", job, {{"step", silent["snapshots"][0]["step"]}}).status, 200);
  EXPECT_TRUE(fetch(1)[1].empty());
  request["contents"] = silent.value("contents", "");
  EXPECT_EQ(end(2, silent), 404);
}

TEST_F(Transfers, APartThatEndsLateIsCountedIfTheJobHasNotSavedAndMaySaySoTwice) {
  world.run_for(10);
  world.ask("pause", job);
  world.run_until(job, "paused", 10);
  const Json silent = begin(2).body;
  world.run_for(100);
  EXPECT_EQ(end(2, silent), 200);
  world.ask("resume", job);
  world.run_for(100);
  EXPECT_EQ(end(2, silent), 200);
  EXPECT_EQ(begin(1).status, 409);
}

TEST_F(Transfers, PartsThatAreAllRunAgainAfterOneFailedAgreeWhicheverComesFirst) {
  world.run_for(10);
  for (const Index part : {1, 2}) fetch(part);
  const Json third = begin(3).body;
  EXPECT_EQ(fetch(1)[0], third["save"]);
  end(3, third);
  EXPECT_EQ(fetch(2)[0], third["save"]);
}

TEST_F(Transfers, ALoopThatIsRunAgainAfterItsFirstPartFailedNeverGetsTwoSaves) {
  world.run_for(10);
  for (const bool is_refused : {false, true}) {
    if (is_refused) {
      fetch(2);
      world.run_for(100);
    }
    ASSERT_EQ(begin(1).status, is_refused ? 409 : 200);
    world.run_for(100);
    for (const Index part : {2, 3}) fetch(part);
    fetch(1);
    for (const Index part : {2, 3}) EXPECT_EQ(begin(part).status, 409);
    const Json first = fetch(1);
    for (const Index part : {2, 3}) EXPECT_EQ(fetch(part), first);
  }
}

TEST_F(Transfers, NorDoesOneWhoseFirstPartFailedUnknownToThisLeader) {
  world.run_for(10);
  for (const Index part : {2, 3}) fetch(part);
  request["repeat"] = true;
  fetch(1);
  request.erase("repeat");
  for (const Index part : {2, 3}) EXPECT_EQ(begin(part).status, 409);
}

TEST_F(Transfers, APartOfAStoppedJobThatIsFetchedAgainHoldsNoLaterTransferBack) {
  world.run_for(10);
  world.ask("pause", job);
  world.run_until(job, "paused", 10);
  for (const Index part : {1, 2, 3}) fetch(part);
  const Json again = fetch(2);
  world.ask("resume", job);
  world.run_for(10);
  const Json first = fetch(1);
  EXPECT_NE(first, again);
  for (const Index part : {2, 3}) EXPECT_EQ(fetch(part), first);
}

TEST_F(Transfers, OneThatBeginsWhileTheJobRestsKeepsItsSaveThoughAnotherCameBefore) {
  world.run_for(10);
  for (const bool finds_files : {false, true}) {
    world.ask("pause", job);
    world.run_until(job, "paused", 10);
    request["finds_files"] = finds_files;
    for (const Index part : {1, 2, 3}) fetch(part);
    const Json first = fetch(1);
    world.ask("resume", job);
    world.run_for(10);
    request["finds_files"] = true;
    // In a folder that had files, part 1 may as well have mended the earlier transfer.
    for (const Index part : {2, 3})
      if (finds_files)
        EXPECT_THAT(begin(part).body.dump(), testing::HasSubstr("run part 1/3 again"));
      else
        EXPECT_EQ(fetch(part), first);
  }
  const Json first = fetch(1);
  for (const Index part : {2, 3}) EXPECT_EQ(fetch(part), first);
}

TEST_F(Transfers, TwoFoldersThatAreFilledByTurnsEachGetOneSaveOrARefusal) {
  world.run_for(10);
  request["parts"] = 2;
  std::array<std::pair<Index, Index>, 4> turns{{{0, 1}, {0, 2}, {1, 1}, {1, 2}}};
  Index round = 0;
  do {
    std::map<Index, Json> saves;
    for (const auto& [folder, part] : turns) {
      request.update({{"folder", 2 * round + folder}, {"finds_files", saves.contains(folder)}});
      const Reply held = begin(part);
      if (held.status == 409) continue;
      EXPECT_EQ(saves.emplace(folder, held.body["save"]).first->second, held.body["save"]);
      end(part, held.body);
      world.run_for(4);
    }
    EXPECT_EQ(saves.size(), 2);
    ++round;
  } while (std::ranges::next_permutation(turns).found);
}

TEST_F(Transfers, OneThatIsUnderWayIsNotForgottenForOthers) {
  world.run_for(10);
  const Json first = fetch(1);
  for (Index other = 4; other < 24; ++other) {
    EXPECT_EQ(world.ask("hold", job, {{"part", 1}, {"parts", 3}}, std::to_string(other)).status,
              200);
    EXPECT_EQ(world.ask("hold", job, {{"part", 1}, {"parts", other}}).status,
              other < 19 ? 200 : 409);
  }
  EXPECT_EQ(fetch(2), first);
}

TEST_F(Transfers, AHoldKeepsAnArchivedSnapshotThroughAChangeOfLeader) {
  world.run_for(10);
  const Json held = world.ask("hold", job).body;
  world.ask("forget", job, {{"step", 10}});
  world.replace_leader(1);
  for (Index renewal = 0; renewal < 10; ++renewal) {
    world.ask("hold", job, {{"hold", held["hold"]}});
    world.run_for(10);
  }
  EXPECT_TRUE(world.leader().dataset(held["snapshots"].at(0)));
  world.run_for(60);
  EXPECT_FALSE(world.leader().dataset(held["snapshots"].at(0)));
}

TEST_F(Transfers, NobodyReleasesAnothersHold) {
  world.run_for(10);
  const Json held = world.ask("hold", job, Json::object(), "ada").body;
  world.ask("hold", job, {{"hold", held["hold"]}, {"release", true}}, "bo");
  world.run_for(30);
  EXPECT_TRUE(world.leader().dataset(held["save"]));
}

TEST_F(Transfers, APartThatCannotBeIsRefused) {
  for (const Index part : {-1, 0, 4}) EXPECT_EQ(begin(part).status, 400);
  request["parts"] = 1001;
  EXPECT_EQ(begin(1).status, 400);
}

}  // namespace
}  // namespace millrace::model
