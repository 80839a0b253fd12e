// What repeats bit for bit is the flow's, and what does not is the machine's.
#include <gmock/gmock.h>

#include "leader/running_job.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

using testing::ElementsAre, testing::HasSubstr, testing::IsEmpty, testing::Pair;

constexpr Index kSteps = 80;
constexpr std::array kSymptoms{Symptom::exact_alarm, Symptom::inexact_alarm, Symptom::blow_up,
                               Symptom::row_is_not_finite};

Case pinned(Index workers, Index steps = kSteps, Index save_every = 10) {
  Case settings = small_case(workers, steps, save_every);
  settings.resources.layout = {workers, 1};
  settings.grid = {6, 3, 16 * workers, 16, tanh_faces(16, 0)};
  return settings;
}

std::vector<std::uint64_t> rows_of(const World& world, const JobId& job) {
  std::vector<std::uint64_t> hashes;
  for (const Row& row : world.store.logs.at(job)) hashes.push_back(row.hash());
  return hashes;
}

std::vector<std::uint64_t> undisturbed_rows(const Case& settings) {
  World world(settings.resources.workers.value(), 1);
  const JobId job = world.submit(settings);
  world.run_until(job, "finished", 3000);
  return rows_of(world, job);
}

std::map<NodeName, Index> strikes_in(World& world) {
  std::map<NodeName, Index> strikes;
  for (const Json& worker : world.leader().workers())
    if (worker["strikes"] > 0) strikes[worker["name"]] = worker["strikes"];
  return strikes;
}

// A job that is some steps past its first saves, if it makes any.
struct Stepping {
  Stepping(const Case& given, Index spares)
      : settings(given),
        world(given.resources.workers.value() + spares, 1),
        job(world.submit(given)) {
    run_to(25);
  }
  Json status() { return world.status(job); }
  std::string logs() { return world.leader().logs(job)->dump(); }
  Machine& rank(Index number) { return world.machines.all.at(status()["nodes"][number]); }
  Json node(const Machine& machine) {
    const Json all = world.leader().workers();
    return *std::ranges::find(all, Json(machine.info.name), [](auto& one) { return one["name"]; });
  }
  void run_to(Index step) {
    world.run_until([&] { return world.seen[job].step >= step; }, 120);
  }
  void await_attempt(Index attempt) {
    world.run_until([&] { return world.has_leader() && status()["attempt"] == attempt; }, 60);
  }
  void expect_an_undisturbed_end() {
    world.run_until(job, "finished", 3000);
    EXPECT_EQ(rows_of(world, job), undisturbed_rows(settings));
    EXPECT_THAT(status()["breaks"], IsEmpty());
  }

  Case settings;
  World world;
  JobId job;
};

TEST(WrongBits, AnErrorCostsOneReturnToTheSaveAndItsMachineAStrike) {
  for (const Symptom symptom : {Symptom::exact_alarm, Symptom::inexact_alarm, Symptom::blow_up})
    for (const auto& [workers, spares] : {std::pair(1, 0), {1, 1}, {4, 0}, {4, 1}})
      for (const Index save_every : {Index{10}, kEndless}) {
        SCOPED_TRACE(fmt::format("{} {} {} {}", int(symptom), workers, spares, save_every));
        Stepping run(pinned(workers, kSteps, save_every), spares);
        Machine& faulty = run.rank(workers - 1);
        faulty.errs = symptom;
        run.await_attempt(2);
        EXPECT_EQ(&run.rank(workers - 1) == &faulty, workers + spares == 1);
        EXPECT_EQ(faulty.solvers.empty() && run.node(faulty)["job"].is_null(), spares > 0);
        run.expect_an_undisturbed_end();
        EXPECT_EQ(run.status()["attempt"], 2);
        EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair(faulty.info.name, 1)));
        EXPECT_THAT(run.logs(), HasSubstr(faulty.info.name + " gave wrong bits"));
        EXPECT_THAT(run.node(faulty).value("note", ""), HasSubstr("wrong bits once"));
      }
}

// A routine save is dropped. The last one is computed again.
TEST(WrongBits, ASaveThatWasCodedWronglyIsGivenUpAtOnce) {
  for (const Index save_every : {Index{10}, kEndless}) {
    Stepping run(pinned(4, kSteps, save_every), 1);
    Machine& faulty = run.rank(2);
    faulty.miscodes = true;
    run.world.run_until([&] { return !faulty.miscoded.empty(); }, 300);
    const auto has_moved_on = [&] {
      return run.status()["attempt"] == 2 ||
             run.status()["saved_step"] > faulty.miscoded.begin()->step.value;
    };
    run.world.run_until(has_moved_on, 20);
    run.expect_an_undisturbed_end();
    EXPECT_EQ(run.status()["attempt"], save_every == kEndless ? 2 : 1);
    EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair(faulty.info.name, 1)));
  }
}

TEST(WrongBits, ARowThatChangesInItsWorkerCostsOneReturnToTheSave) {
  for (const auto change : {+[](Row& row) { row.dissipation = std::nextafter(row.dissipation, 9); },
                            +[](Row& row) { row.step.value ^= 1024; }}) {
    Stepping run(pinned(2), 0);
    Row next = run.world.store.logs.at(run.job).back();
    ++next.step;
    next.put_seal();
    change(next);
    run.rank(0).solvers.front().report.rows = {next};
    run.expect_an_undisturbed_end();
    EXPECT_EQ(run.status()["attempt"], 2);
    EXPECT_THAT(run.logs(), HasSubstr("wrong bits on its way"));
  }
}

TEST(WrongBits, ARowThatIsNotFiniteOnceStrikesOnlyAMachineThatWasAlone) {
  for (const Index workers : {1, 2}) {
    Stepping run(pinned(workers), 0);
    run.rank(0).errs = Symptom::row_is_not_finite;
    run.expect_an_undisturbed_end();
    EXPECT_EQ(strikes_in(run.world).size(), workers == 1 ? 1 : 0);
    EXPECT_THAT(run.logs(), HasSubstr(workers == 1 ? "w0000 gave" : "one of w0000 and w0001 gave"));
  }
}

TEST(WrongBits, AnErrorInTheLastStepIsStillLaidAtItsMachinesDoor) {
  Stepping run(pinned(2), 0);
  Machine& faulty = run.rank(1);
  run.world.run_until([&] { return faulty.solvers.front().team->field.step == Step(kSteps - 1); },
                      60);
  faulty.errs = Symptom::inexact_alarm;
  run.expect_an_undisturbed_end();
  EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair(faulty.info.name, 1)));
}

TEST(WrongBits, TheSecondStrikeDrainsAMachineUntilItIsCleared) {
  for (const Symptom symptom : {Symptom::exact_alarm, Symptom::inexact_alarm}) {
    Stepping run(pinned(2), 0);
    Machine& faulty = run.rank(1);
    faulty.errs = symptom;
    faulty.always_errs = true;
    run.world.run_until(
        [&] { return run.status()["waits"] == true && run.node(faulty)["strikes"] == 2; }, 60);
    run.world.replace_leader(1);
    run.world.machines.wipe(faulty);
    run.world.machines.start(faulty);
    run.world.run_for(60);
    EXPECT_THAT(run.node(faulty).value("state", ""), HasSubstr("drain"));
    EXPECT_THAT(run.node(faulty).value("note", ""), HasSubstr("--undo"));
    EXPECT_THAT(run.status().value("reason", ""),
                HasSubstr(faulty.info.name + " is drained for giving wrong bits"));
    faulty.errs.reset();
    run.world.ask("drain", faulty.info.name, {{"undo", true}});
    run.expect_an_undisturbed_end();
    EXPECT_THAT(strikes_in(run.world), IsEmpty());
  }
}

TEST(WrongBits, AnAlarmThatRepeatsIsExcusedAndStrikesNobody) {
  Stepping run(pinned(2), 1);
  run.world.machines.flows_alarm = [](Step step) {
    return step == Step(37) ? std::optional(Alarm{step, false, 5}) : std::nullopt;
  };
  run.expect_an_undisturbed_end();
  EXPECT_EQ(run.status()["attempt"], 3);
  EXPECT_THAT(strikes_in(run.world), IsEmpty());
}

TEST(WrongBits, AFlowThatRaisesAnAlarmAtEveryStepGetsOn) {
  Stepping run(pinned(1, 4000, 100), 0);
  run.world.machines.flows_alarm = [](Step step) {
    return step >= Step(37) ? std::optional(Alarm{step, false, 5}) : std::nullopt;
  };
  run.expect_an_undisturbed_end();
  EXPECT_LE(run.status()["attempt"], 9);
  EXPECT_THAT(strikes_in(run.world), IsEmpty());
}

TEST(WrongBits, AnAlarmThatOutlastsItsExcuseFailsTheJobAndDoesNotLoop) {
  Stepping run(pinned(1), 0);
  run.world.watchers.emplace_back([&](bool /*is_shown*/) {
    for (Solver& solver : run.world.machine(0).solvers)
      solver.team->assignment->excused_until = Step(0);
  });
  run.world.machines.flows_alarm = [](Step step) {
    return step == Step(37) ? std::optional(Alarm{step, false, 5}) : std::nullopt;
  };
  run.world.run_until(run.job, "failed", 600);
  EXPECT_THAT(strikes_in(run.world), IsEmpty());
}

TEST(WrongBits, AChecksumThatFailsOnEveryMachineIsNoMachinesFault) {
  for (const Index spares : {0, 5}) {
    Stepping run(pinned(2), spares);
    run.world.machines.flows_alarm = [](Step step) {
      return step == Step(37) ? std::optional(Alarm{step, true}) : std::nullopt;
    };
    run.world.run_until(run.job, "failed", 60);
    EXPECT_THAT(run.status().value("reason", ""), HasSubstr("whichever machine"));
    EXPECT_THAT(strikes_in(run.world), IsEmpty());
    run.world.machines.flows_alarm = nullptr;
    run.world.ask("resume", run.job);
    run.expect_an_undisturbed_end();
  }
}

TEST(WrongBits, AnAlarmAboutTheStateThatWasRestoredIsNotPassedByRestoringIt) {
  for (const bool is_exact : {false, true}) {
    Stepping run(pinned(2), 5);
    run.world.machines.flows_alarm = [=](Step step) {
      return step == Step(21) ? std::optional(Alarm{Step(20), is_exact}) : std::nullopt;
    };
    set_phase(run.rank(0).solvers.front(), SolverPhase::crashed);
    run.world.run_until(run.job, is_exact ? "failed" : "finished", 120);
    EXPECT_EQ(run.status()["attempt"], 4);
    EXPECT_THAT(strikes_in(run.world), IsEmpty());
  }
}

TEST(WrongBits, ABlowUpIsFinalAfterOneRepeatEvenAcrossAChangeOfLeader) {
  for (const Index workers : {1, 4}) {
    Stepping run(pinned(workers, kSteps, kEndless), 0);
    run.world.machines.solvers_blow_up_at = Step(40);
    run.await_attempt(2);
    EXPECT_EQ(run.status()["blown_up"], false);
    run.world.replace_leader(1);
    run.world.run_until(run.job, "failed", 60);
    EXPECT_EQ(run.status()["attempt"], 2);
    EXPECT_EQ(run.status()["blown_up"], true);
    EXPECT_EQ(run.status()["reason"], "it blew up at step 40");
    EXPECT_THAT(strikes_in(run.world), IsEmpty());
  }
}

TEST(WrongBits, AJobThatIsPausingStillSavesWhatItShowed) {
  for (const Symptom symptom : kSymptoms) {
    Stepping run(pinned(2, kSteps, kEndless), 0);
    run.rank(1).errs = symptom;
    run.world.ask("pause", run.job);
    run.world.run_until(run.job, "paused", 60);
    EXPECT_EQ(run.status()["saved_step"], run.status()["step"]);
    run.world.ask("resume", run.job);
    run.expect_an_undisturbed_end();
  }
}

TEST(WrongBits, AReplayThatErrsIsRepeatedAndGivesUpNoStep) {
  Stepping run(pinned(1), 1);
  run.world.machine(1).flips_a_bit = true;
  run.world.machines.start(run.rank(0));
  run.expect_an_undisturbed_end();
  EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair("w0001", 1)));
}

TEST(WrongBits, AMachineThatAlwaysErrsTheSameWayDoesNotOutvoteTheShownRows) {
  for (const Index spares : {0, 2}) {
    Stepping run(pinned(2), spares);
    run.rank(1).miscomputes = true;
    set_phase(run.rank(0).solvers.front(), SolverPhase::crashed);
    if (spares == 0) {
      run.world.run_until(
          [&] { return run.status()["state"] == "paused" && run.status()["waits"] == false; }, 60);
      for (auto& [name, machine] : run.world.machines.all) machine.miscomputes = false;
      run.world.ask("resume", run.job);
    }
    run.expect_an_undisturbed_end();
  }
}

TEST(WrongBits, AMachineThatOnlyAgreesWithItselfDoesNotOutvoteOneThatIsAway) {
  Stepping run(pinned(1), 1);
  Machine& sound = run.rank(0);
  run.world.machine(1).miscomputes = true;
  run.world.crash(sound);
  run.world.run_until(run.job, "paused", 60);
  EXPECT_THAT(run.status().value("reason", ""), HasSubstr("came out differently"));
  EXPECT_EQ(run.status()["waits"], false);
  run.world.machines.start(sound);
  run.world.run_for(20);
  run.world.ask("resume", run.job);
  run.expect_an_undisturbed_end();
  EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair("w0001", 1)));
}

TEST(WrongBits, ASuspectGivesItsPencilToAMachineThatHasJustCrashed) {
  Stepping run(pinned(1), 1);
  run.world.machine(1).miscomputes = true;
  set_phase(run.rank(0).solvers.front(), SolverPhase::crashed);
  run.expect_an_undisturbed_end();
  EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair("w0001", 1)));
}

TEST(WrongBits, AMachineThatIsAloneOutvotesOnlyItself) {
  Stepping run(pinned(1, kSteps, kEndless), 0);
  run.rank(0).flips_a_bit = true;
  run.run_to(35);
  set_phase(run.rank(0).solvers.front(), SolverPhase::crashed);
  run.world.run_until(run.job, "finished", 120);
  EXPECT_EQ(run.status()["breaks"].size(), 1);
  EXPECT_THAT(strikes_in(run.world), ElementsAre(Pair("w0000", 1)));
}

TEST(WrongBits, ReplaysThatAgreeGoOnPastRowsThatWereWrongAndMarkTheBreak) {
  for (const Index workers : {1, 2}) {
    Stepping run(pinned(workers, kSteps, kEndless), 1);
    Machine& faulty = run.rank(0);
    faulty.flips_a_bit = true;
    run.run_to(35);
    set_phase(run.rank(workers - 1).solvers.front(), SolverPhase::crashed);
    run.await_attempt(3);
    run.world.replace_leader(1);
    run.world.run_until(run.job, "finished", 120);
    EXPECT_EQ(run.status()["attempt"], 4);
    EXPECT_EQ(run.status()["breaks"].size(), 1);
    EXPECT_THAT(run.logs(), HasSubstr(workers == 1 ? "w0000 gave" : "one of w0000 and w0001 gave"));
    EXPECT_EQ(run.node(faulty)["strikes"], workers == 1 ? 1 : 0);
  }
}

TEST(WrongBits, ErrorsThatNeverRepeatAndNameNobodyEndInAFailureThatCanBeResumed) {
  Stepping run(pinned(2), 0);
  const auto spoil = [&](bool /*is_shown*/) {
    for (Solver& solver : run.world.machine(0).solvers)
      if (solver.report.id.attempt <= Attempt(9) && solver.team->field.step == Step(20))
        solver.team->field.bits += solver.report.id.attempt.value;
  };
  run.world.watchers.emplace_back(spoil);
  set_phase(run.rank(0).solvers.front(), SolverPhase::crashed);
  run.world.run_until(run.job, "failed", 600);
  EXPECT_THAT(run.status().value("reason", ""), HasSubstr("a replay explained none"));
  run.world.ask("resume", run.job);
  run.expect_an_undisturbed_end();
}

// Errors that show, among false alarms, crashes, pauses and changes of leader.
class ErrorSchedule {
 public:
  explicit ErrorSchedule(Index seed)
      : settings_(pinned(1 + seed % 3, 150, seed % 5 == 0 ? kEndless : 15)),
        world_(6 + seed % 3, seed) {
    world_.longest_commit_seconds = world_.longest_message_seconds = world_.uniform(0, 0.6);
    world_.machines.flows_alarm = [period = 20 + world_.pick(300)](Step step) {
      return step.value % period == 0 ? std::optional(Alarm{step, false, 1}) : std::nullopt;
    };
  }

  void run() {
    const JobId job = world_.submit(settings_);
    for (Index turn = 0; turn < 6; ++turn) {
      world_.run_for(world_.uniform(0.5, 12));
      disturb(job);
    }
    world_.ask("resume", job);
    world_.run_until(job, "finished", 900);
    world_.run_until([&] { return world_.has_leader(); }, 10);
    require(rows_of(world_, job) == undisturbed_rows(settings_), "it has other rows");
    for (const auto& [name, strikes] : strikes_in(world_))
      require(strikes <= std::ssize(world_.machines.all.at(name).erred_in),
              "{} has {} strikes for fewer errors", name, strikes);
  }

  std::string story() const { return fmt::to_string(fmt::join(world_.notes, "\n")); }

 private:
  void disturb(const JobId& job) {
    std::vector<Machine*> busy;
    for (auto& [name, machine] : world_.machines.all)
      if (!machine.solvers.empty()) busy.push_back(&machine);
    const Index choice = world_.pick(7);
    if (choice == 0) return world_.replace_leader(world_.uniform(0, 3));
    if (choice == 1) return void(world_.ask("pause", job));
    if (choice == 2) return void(world_.ask("resume", job));
    if (busy.empty()) return;
    Machine& machine = *busy[world_.pick(std::ssize(busy))];
    if (choice == 3) return world_.machines.start(machine);
    machine.errs = kSymptoms[world_.pick(kSymptoms.size())];
  }

  Case settings_;
  World world_;
};

TEST(WrongBits, NoMixOfErrorsAndFailuresChangesARowOrStrikesASoundMachine) {
  for (Index shard = 0; shard < kShards; ++shard)
    play<ErrorSchedule>(shard, 50, &ErrorSchedule::run);
}

}  // namespace
}  // namespace millrace::model
