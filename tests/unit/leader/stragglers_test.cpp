#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/leader/state/records.hpp"
#include "leader/timed_job.hpp"

namespace millrace::model {
namespace {

TEST(Stragglers, ASlowProcessorIsNamedThenSwappedForASpareWithTheSameBits) {
  Timed run(8, 1);
  run.world.machine(3).speed = 1.0 / 3;
  run.world.run_for(18);
  EXPECT_EQ(run.world.leader().workers()[3]["slow"], "processor");
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["lineage"], 1);
  run.expect_no_more_changes();
}

TEST(Stragglers, SeveralSlowMachinesAreSwappedInOneMove) {
  Timed run(16, 4, true);
  for (const Index slow : {2, 7, 11}) run.world.machine(slow).speed = 0.65;
  run.world.run_for(34);
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.changes(), 1);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, ALaterJobStartsOnTheMachinesThatWereFastestEvenUnderAnotherLeader) {
  Timed run(8, 0, true);
  for (const Index slower : {0, 2, 3, 6}) run.world.machine(slower).speed = 0.8;
  run.world.run_for(100);
  run.world.ask("cancel", run.job);
  run.world.replace_leader(1);
  run.world.run_for(10);
  const JobId later = run.world.submit(small_case(4, 1000));
  run.world.run_until(later, "running", 30);
  EXPECT_EQ(run.world.status(later)["nodes"].get<std::set<NodeName>>(),
            (std::set<NodeName>{"w0001", "w0004", "w0005", "w0007"}));
}

TEST(Stragglers, APauseOfFiveSecondsMovesNothing) {
  Timed run(8, 2);
  run.world.machine(3).speed = 0.05;
  run.world.run_for(6);
  run.world.machine(3).speed = 1;
  run.world.run_for(900);
  EXPECT_EQ(run.changes(), 0);
}

TEST(Stragglers, ASlowLinkIsNamedAndLeftOut) {
  Timed run(8, 0);
  run.world.machine(5).sending_seconds = 0.5;
  run.world.machine(4).sending_seconds = 0.2;  // held up by its neighbour
  EXPECT_LT(run.seconds_until_named("w0005", "network"), 30);
  run.world.machine(4).sending_seconds = 0;
  run.world.run_for(60);
  EXPECT_GT(run.speed(), 0.8);
  run.world.run_for(7200);
  EXPECT_LE(run.changes(), 7);  // it is tried again, but ever more seldom
}

TEST(Stragglers, ASlowLinkGetsASpareIfThereIsOneButNotForABriefJam) {
  Timed run(4, 3);
  run.world.machine(1).sending_seconds = 0.5;
  run.world.run_for(15);
  run.world.machine(1).sending_seconds = 0;
  run.world.run_for(60);
  EXPECT_EQ(run.changes(), 0);
  run.world.machine(1).sending_seconds = 0.5;
  run.world.run_for(70);
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Stragglers, ALinkThatIsSlowWhicheverMachineHasTheRankCostsOneSwap) {
  Timed run(4, 3);
  while (run.world.now < 1800) {
    const Json nodes = run.status()["nodes"];
    for (auto& [name, machine] : run.world.machines.all)
      machine.sending_seconds = !nodes.empty() && nodes[0] == name ? 1 : 0;
    run.world.run_for(1);
  }
  EXPECT_EQ(run.changes(), 1);
  EXPECT_EQ(run.status()["lineage"], 1);
}

// Expected to fail. Where all links are equally full, only the busiest has a queue.
TEST(Stragglers, KnownIssueTheBusiestOfEquallyFullLinksIsNamed) {
  Timed run(4, 3);
  Index named = 0;
  for (Index second = 0; second < 60; ++second) {
    const Json nodes = run.status()["nodes"];
    for (auto& [name, machine] : run.world.machines.all)
      machine.sending_seconds = !nodes.empty() && nodes[0] == name ? 1 : 0;
    run.world.run_for(1);
    named += std::ssize(run.status()["stragglers"]);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(named, 0), "named");
}

// Where other programs fill every core, all ranks have the same busy time.
TEST(Stragglers, ASlowMachineIsFoundWhileTheOthersSeemBusy) {
  Timed run(8, 1);
  for (auto& [name, machine] : run.world.machines.all) machine.shares_its_cores = true;
  run.world.machine(3).speed = 1.0 / 3;
  run.world.run_for(35);
  EXPECT_EQ(run.world.leader().workers()[3]["slow"], "processor");
  EXPECT_GT(run.speed(), 0.99);
  run.expect_no_more_changes();
}

TEST(Stragglers, ASlowDiskIsNamedAtTheNextSave) {
  Timed run(8, 0);
  run.world.machine(2).disk_seconds = 30;
  EXPECT_LT(run.seconds_until_named("w0002", "disk"), 60);
}

TEST(Stragglers, AWorkerThatWasNamedForItsDiskCanBeRemoved) {
  Timed run(4, 4);
  run.world.machine(6).disk_seconds = 30;
  run.seconds_until_named("w0006", "disk");
  run.world.crash(run.world.machine(6));
  run.world.run_until([&] { return run.world.ask("remove", "w0006").status == 200; }, 40);
  run.world.run_for(2);
  EXPECT_TRUE(run.status()["stragglers"].empty());
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, WithoutASpareAJobShrinksEvenly) {
  for (const Index workers : {4, 8, 16, 48}) {
    Timed run(workers, 0);
    run.world.machine(1).speed = 1.0 / 3;
    run.world.run_for(120);
    EXPECT_GE(run.speed(), workers == 4 ? 0.74 : 0.8) << workers;
    EXPECT_LT(run.status()["workers"], workers);
    EXPECT_TRUE(run.status()["stragglers"].empty());
    EXPECT_EQ(run.world.leader().workers()[1]["slow"], "processor");
    fmt::print("{} workers: {:.2f} with {}\n", workers, run.speed(), run.status()["layout"].dump());
    run.expect_no_more_changes();
  }
}

TEST(Stragglers, ASlowMachineIsLeftOutThoughTheOthersSeemBusierWhileTheyWaitForIt) {
  Timed run(8, 0);
  for (auto& [name, machine] : run.world.machines.all) machine.speed = 1 / 1.5;
  run.world.machine(3).speed = 1.0 / 3;
  EXPECT_LT(run.seconds_until_named("w0003", "processor"), 15);
  run.world.run_until([&] { return run.status()["workers"] == 7; }, 60);
}

TEST(Stragglers, SpeedsSpreadOverTwofoldNeverChangeTheBits) {
  for (const Index workers : {4, 16, 48}) {
    Timed run(workers, 0);
    for (Index i = 0; i < workers; ++i)
      run.world.machine(i * 7 % workers).speed = 0.5 + 0.5 * i / (workers - 1);
    run.world.run_for(600);
    EXPECT_EQ(run.status()["attempt"], 1);
    EXPECT_EQ(run.changes(), workers == 48 ? 1 : 0);  // it steps on 45, and so has spares
  }
}

TEST(Stragglers, MachinesThatWanderByTwofoldAreNeverNamed) {
  Timed run(48, 2);
  while (run.world.now < 3600) {
    for (auto& [name, machine] : run.world.machines.all)
      if (run.world.pick(4) != 0) machine.speed = run.world.pick(8) == 0 ? 0.5 : 1;
    run.world.run_for(3);
    ASSERT_TRUE(run.status()["stragglers"].empty());
  }
  EXPECT_EQ(run.changes(), 0);
}

TEST(Stragglers, MachinesThatAreSlowForMinutesAreRelievedAndServeAgainLater) {
  Timed run(48, 2);
  Index steps_before = run.status()["step"];
  for (Index turn = 0; turn < 12; ++turn) {
    const Json nodes = run.status()["nodes"];
    for (auto& [name, machine] : run.world.machines.all)
      machine.speed = name == nodes[turn] || name == nodes[30 + turn] ? 0.6 : 1;
    run.world.run_for(150);
  }
  EXPECT_EQ(run.status()["takeovers"].size(), 12);
  EXPECT_GT(run.status()["step"].get<Index>() - steps_before, 0.9 * 12 * 150 / 0.25);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, NoSpareIsSpentWhereTooManyMachinesAreSlow) {
  Timed run(48, 2);
  for (Index slow = 0; slow < 6; ++slow) run.world.machine(slow).speed = 0.6;
  run.world.run_for(600);
  EXPECT_EQ(run.changes(), 0);
}

TEST(Stragglers, AJobThatShrankGrowsBackSoonAfterTheMachineRecovers) {
  Timed run(8, 0);
  run.world.machine(3).speed = 1.0 / 3;
  run.world.run_for(600);
  EXPECT_EQ(run.status()["workers"], 7);
  EXPECT_EQ(run.changes(), 1);
  run.world.machine(3).speed = 1;
  run.world.run_for(30);
  EXPECT_GT(run.speed(), 0.95);
}

TEST(Stragglers, AJobThatShrankForALinkTriesItAgain) {
  Timed run(8, 0);
  run.world.machine(3).sending_seconds = 0.5;
  run.world.run_until([&] { return run.status()["workers"] == 7; }, 100);
  run.world.machine(3).sending_seconds = 0;
  run.world.run_for(150);
  EXPECT_GT(run.speed(), 0.95);
}

TEST(Stragglers, TheLogNamesTheMachineAndItsSuccessorAndOutlivesTheLeader) {
  Timed run(8, 1);
  run.world.machine(3).speed = 1.0 / 3;
  run.world.run_for(40);
  run.world.replace_leader(1);
  run.world.run_for(3);
  const std::string log = run.world.leader().logs(run.job)->at("events").dump();
  for (const char* text : {"submitted by ada", "attempt 1 starts", "w0003 holds the job back",
                           "w0008 took over from w0003", "saved step"})
    EXPECT_NE(log.find(text), std::string::npos) << text << " is not in " << log;
}

TEST(Stragglers, HundredsOfThemDoNotCrowdTheAttemptsOutOfTheLog) {
  Timed run(32, 0, true);
  for (Index turn = 0; turn < 40; ++turn) {
    for (Index n = 0; n < 20; ++n) run.world.machine(n).speed = n % 2 == turn % 2 ? 0.3 : 1;
    run.world.run_for(30);
  }
  const std::string log = run.world.leader().logs(run.job)->at("events").dump();
  for (const char* text : {"attempt 1 starts", "holds the job back"})
    EXPECT_NE(log.find(text), std::string::npos) << text;
}

TEST(Stragglers, ACrowdOfThemIsOneEventAMinute) {
  Timed run(64, 0, true);
  for (Index n = 0; n < 28; ++n) {
    run.world.machine(n).speed = 0.3;
    run.world.run_for(6);
  }
  ASSERT_GT(run.status()["stragglers"].size(), 3);
  std::vector<std::string> texts;
  const Json events = run.world.leader().logs(run.job)->at("events");
  for (const Json& event : events)
    if (const std::string text = event["text"]; text.find("holds the job back") != text.npos)
      texts.push_back(text);
  ASSERT_EQ(texts.size(), 3);
  EXPECT_NE(texts.back().find("; also slow: w0000, w0001, w0002, w0003 and "), std::string::npos)
      << texts.back();
}

TEST(Stragglers, APinnedLayoutNeverChanges) {
  Timed run(8, 0, true);
  run.world.machine(3).speed = 1.0 / 3;
  run.expect_no_more_changes();
  EXPECT_EQ(run.status()["stragglers"].size(), 1);
}

TEST(Stragglers, ASlownessThatWandersSeldomChangesTheLayout) {
  Timed run(4, 0);
  for (Index turn = 0; turn < 40; ++turn) {
    run.world.machine(turn % 4).speed = 0.4;
    run.world.run_for(90);
    run.world.machine(turn % 4).speed = 1;
  }
  EXPECT_LE(run.status()["attempt"], 9);
  EXPECT_GT(run.status()["step"], 3600 * 0.4 / 0.25);  // had it stayed
  EXPECT_LE(run.seconds_paused(), 0.015 * 3600);
}

TEST(Stragglers, WithMoreVerySlowMachinesThanSparesEverySpareStillHelps) {
  double before = 0;
  for (const Index spares : {0, 1, 2}) {
    Timed run(16, spares);
    run.world.machine(3).speed = run.world.machine(9).speed = 0.2;
    run.world.run_for(3600);
    const double steps = run.status()["step"];
    fmt::print("{} spares: {} steps\n", spares, steps);
    EXPECT_GT(steps, std::max(before, 12'000.0));
    before = steps;
  }
}

TEST(Stragglers, AJobThatCannotShrinkDoublesUpAndPartsAgainOnceTheMachineRecovers) {
  Timed run(4, 0);
  // A layout for three has larger blocks, for which the first machine lacks the memory.
  const Index need = estimate(run.settings, *choose_layout(run.settings, 4, {}), {}).memory_bytes;
  run.world.machine(0).info.memory_bytes = need;
  run.world.machine(3).speed = 0.2;
  run.world.run_for(30);
  EXPECT_EQ(run.status()["workers"], 3);
  EXPECT_NEAR(run.speed(), 0.5, 0.01);
  run.world.replace_leader(1);
  run.world.run_for(300);
  run.world.machine(3).speed = 1;
  run.world.run_for(30);
  EXPECT_EQ(run.status()["workers"], 4);
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, AMachineWhoseSlownessNoProbeCanSeeIsNotPutBack) {
  Timed run(8, 1);
  run.world.machine(3).speed = 0.6;
  run.world.machine(3).has_slow_memory = true;
  run.world.run_for(100);
  ASSERT_EQ(run.changes(), 1);
  run.world.replace_leader(1);
  run.world.machine(5).speed = 0.7;
  run.world.run_for(200);
  EXPECT_EQ(run.changes(), 1);
}

TEST(Stragglers, AMarkThatAnEarlierBuildStoredNamesNoMachine) {
  Timed run(8, 0);
  Bytes& stored = run.world.store.state.files.at(std::string(leader::kRosterKey));
  auto roster = leader::unpack<std::vector<leader::WorkerRecord>>(stored);
  roster[3].slow = "network";  // with none of the dates that are kept now
  stored = leader::pack(roster);
  run.world.replace_leader(0);
  for (Index second = 0; second < 20; ++second) {
    run.world.run_for(1);
    ASSERT_EQ(run.status()["stragglers"], Json::array());
  }
}

TEST(Stragglers, OneLongPauseDoesNotRuleOutEveryLaterMove) {
  Timed run(8, 2, true);
  run.world.machines.handover_seconds = 25;
  run.world.ask("drain", "w0000");
  run.world.run_until([&] { return run.changes() == 1; }, 60);
  run.world.machines.handover_seconds = 1;
  run.world.machine(3).speed = 0.88;
  run.world.run_until([&] { return run.changes() == 2; }, 600);
}

TEST(Stragglers, AVerySlowMachineIsNotKeptWaitingByAnEarlierMove) {
  Timed run(48, 2, true);
  run.world.machines.handover_seconds = 3;
  run.world.machine(3).speed = 0.7;
  run.world.run_until([&] { return run.changes() == 1; }, 60);
  run.world.machine(7).speed = 1 / 1.9;
  run.world.run_until([&] { return run.changes() == 2; }, 60);
}

}  // namespace
}  // namespace millrace::model
