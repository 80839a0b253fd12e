#include "cluster/worker/attempt_run.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "cluster/worker/ranks.hpp"
#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

constexpr Index kManyRows = 4500;

// What this program does when a worker starts it as its solver. The job's id names the part.
void play_solver(const SolverLaunch& launch, Link& worker) {
  const AttemptId& id = launch.assignment.id;
  if (id.job == "dies") std::raise(SIGKILL);
  SolverUpdate update{.status = {.phase = SolverPhase::stepping}, .attempt = id.attempt};
  if (id.job == "steps" || id.job == "saves") update.status.seconds_per_step = 100;
  if (id.job == "awaits") {
    update.status.seconds_per_step = 100;
    update.status.awaits_save = true;
  }
  if (launch.assignment.predecessor) update.status = {.is_ready = true};
  if (id.job == "blows-up" || id.job == "errs") {
    update.status.phase = id.job == "errs" ? SolverPhase::wrong_bits : SolverPhase::blown_up;
    if (id.job == "errs") update.status.alarm.emplace();
    for (Index step = 1; step <= kManyRows; ++step) update.rows.push_back({.step = Step(step)});
  }
  if (id.job == "farm") {
    Row row;
    for (int turbine = 0; turbine < 400; ++turbine) row[std::to_string(turbine)] = 1;
    for (row.step = Step(1); row.step.value <= 200; ++row.step) update.rows.push_back(row);
  }
  if (id.job == "flips") {
    for (const Index step : {1, 2, 3}) update.rows.emplace_back(Row{Step(step)}).put_seal();
    update.rows[2].step.value ^= 2;
  }
  if (id.job == "saves") {
    const DatasetId save{id.job, id.attempt, Step(10)};
    const std::vector<double> values(8, 1.0);
    const NamedArray array{"u", ConstView::packed(values.data(), {{0, 2}, {0, 2}, {0, 2}})};
    update.shards = {{save, write_shard(launch.storage_folder, {save, Rank(0)}, {&array, 1})}};
    update.notice = SaveNotice{.step = save.step};
  }
  worker.send(encode(update));
}

[[noreturn]] void stand_in_for_the_solver() {
  Network network(kKey);
  const std::shared_ptr<Link> worker = network.adopt(Descriptor(3));
  bool launched = false;
  worker->start({.on_frame =
                     [&](const Bytes& frame) {
                       if (!std::exchange(launched, true))
                         play_solver(decode<SolverLaunch>(frame), *worker);
                     },
                 .on_close = [](const std::string& /*why*/) {}});
  for (;;) ::pause();
}

class AttemptRunTest : public testing::Test {
 protected:
  void start(const JobId& job) {
    duty.id = {job, Attempt(1)};
    run.emplace(
        SolverLaunch{
            {.id = duty.id, .layout = Layout::of_ranks(1, 1)}, "own", folder.path() / "own", kKey},
        WorkerParts{inbox, network, keeper, port, has_news});
    run->obey(duty);
  }

  bool await(const std::function<bool()>& condition) {
    return eventually(
        [this] {
          inbox.run(Seconds(0.01));
          run->tend();
          report = run->report();
        },
        condition);
  }

  void obey() {
    run->obey(duty);
    report = run->report();
  }

  TemporaryFolder folder;
  Inbox inbox;
  Keeper keeper{"own", folder.path() / "own", listen_on({"127.0.0.1", 0}), kKey};
  Network network{kKey};
  SharedPort port{listen_on({"127.0.0.1", 0}), kKey};
  bool has_news = false;
  Duty duty{.placement = {.owner = "own"}};
  std::optional<AttemptRun> run;
  AttemptReport report;
};

TEST_F(AttemptRunTest, ReportsASolverThatIsKilledAsACrash) {
  start("dies");
  ASSERT_TRUE(await([&] { return report.status.phase == SolverPhase::crashed; }));
  EXPECT_THAT(report.status.reason, testing::HasSubstr("killed"));
}

TEST_F(AttemptRunTest, RepeatsRowsUntilTheyAreLoggedAndTellsOfABlowUpOnlyWithTheLast) {
  start("blows-up");
  ASSERT_TRUE(await([&] { return !report.rows.empty(); }));
  while (!report.rows.empty()) {
    ASSERT_EQ(report.rows.front().step.value, duty.directive.logged.value + 1);
    EXPECT_EQ(report.status.phase == SolverPhase::blown_up,
              report.rows.back().step.value == kManyRows);
    duty.directive.logged = report.rows[report.rows.size() / 2].step;
    obey();
  }
  EXPECT_EQ(duty.directive.logged.value, kManyRows);
}

TEST_F(AttemptRunTest, SendsNoMoreOfAFarmsRowsThanOneCommitTakes) {
  start("farm");
  ASSERT_TRUE(await([&] { return !report.rows.empty(); }));
  while (!report.rows.empty()) {
    EXPECT_LE(std::ssize(report.rows) * report.rows.front().columns(), 55'000);
    duty.directive.logged = report.rows.back().step;
    obey();
  }
  EXPECT_EQ(duty.directive.logged.value, 200);
}

TEST_F(AttemptRunTest, PassesOnEachRowsSealAndDoesNotTakeAChangedRowForLogged) {
  start("flips");
  ASSERT_TRUE(await([&] { return !report.rows.empty(); }));
  duty.directive.logged = Step(2);
  obey();
  ASSERT_EQ(report.rows.size(), 1U);
  EXPECT_FALSE(report.rows[0].is_sound());
}

TEST_F(AttemptRunTest, TellsOfWrongBitsAtOnceSinceTheLeaderTakesNoRowWithThem) {
  start("errs");
  ASSERT_TRUE(await([&] { return !report.rows.empty(); }));
  EXPECT_TRUE(report.status.alarm);
  EXPECT_EQ(report.status.phase, SolverPhase::wrong_bits);
}

TEST_F(AttemptRunTest, RetriesAShardUntilItsHolderIsFoundAndForgetsItOnceSaved) {
  duty.placement = {.owner = "own", .data_fragments = 1, .holders = {"other"}};
  start("saves");
  ASSERT_TRUE(await([&] { return !report.shards.empty(); }));
  EXPECT_EQ(report.shards[0].culprit, "other");

  Descriptor listener = listen_on({"127.0.0.1", 0});
  duty.directory["other"] = {"127.0.0.1", port_of(listener)};
  const Keeper other("other", folder.path() / "other", std::move(listener), kKey);
  obey();
  ASSERT_TRUE(await([&] { return report.shards.at(0).error.empty(); }));
  EXPECT_EQ(other.inventory().size(), 1);
  EXPECT_EQ(report.notices.size(), 1);

  duty.directive.saved = Step(10);
  obey();
  EXPECT_TRUE(report.shards.empty() && report.notices.empty());
}

TEST_F(AttemptRunTest, WithdrawsAShardsResultWhenItsPlacementChanges) {
  duty.placement = {.owner = "own", .data_fragments = 1, .holders = {"gone"}};
  start("saves");
  ASSERT_TRUE(await([&] { return !report.shards.empty(); }));
  duty.placement = {.owner = "own"};
  obey();
  EXPECT_TRUE(report.shards.empty());
  ASSERT_TRUE(await([&] { return !report.shards.empty(); }));
  EXPECT_EQ(report.shards[0].error, "");
  EXPECT_EQ(report.shards[0].record.placement, duty.placement);
}

TEST_F(AttemptRunTest, ASaveIsNotPacedWhileTheJobWaitsForIt) {
  start("awaits");
  ASSERT_TRUE(await([&] { return report.status.phase == SolverPhase::stepping; }));
  EXPECT_EQ(run->foreground().step_seconds, 0);
}

TEST_F(AttemptRunTest, ASaveThatTheLeaderHurriesIsNotPacedButLaterRepairsAre) {
  start("saves");
  ASSERT_TRUE(await([&] { return !report.shards.empty(); }));
  EXPECT_EQ(run->foreground().step_seconds, 100);
  duty.directive.hurries_saves = true;
  obey();
  EXPECT_EQ(run->foreground().step_seconds, 0);
  duty.directive.saved = Step(10);
  obey();
  EXPECT_EQ(run->foreground().step_seconds, 100);
}

TEST_F(AttemptRunTest, ARankThatComesAndGoesLeavesTheOtherSteppingAndItsSavesPaced) {
  Ranks ranks({{}, "own", folder.path() / "own", kKey}, {inbox, network, keeper, port, has_news});
  const AttemptId id{"steps", Attempt(1)};
  Orders orders;
  for (const Rank rank : {Rank(0), Rank(1)}) {
    Duty& own = orders.duties.emplace_back();
    own.id = id;
    own.rank = rank;
    own.assignment = {.id = id, .rank = rank, .layout = Layout::of_ranks(2, 1)};
  }
  orders.duties[1].assignment->predecessor.emplace();
  ranks.obey(orders);
  ASSERT_TRUE(eventually([&] { inbox.run(Seconds(0.01)); },
                         [&] {
                           const std::vector<AttemptReport> reports = ranks.reports();
                           return reports.at(0).status.phase == SolverPhase::stepping &&
                                  reports.at(1).status.is_ready;
                         }));
  EXPECT_EQ(ranks.foreground().step_seconds, 100);

  orders.duties.pop_back();
  ranks.obey(orders);
  ASSERT_EQ(ranks.reports().size(), 1);
  EXPECT_EQ(ranks.reports()[0].status.phase, SolverPhase::stepping);
  EXPECT_EQ(ranks.foreground().step_seconds, 100);
  EXPECT_FALSE(ranks.foreground().is_moving_state);
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  if (count == 2 && std::string_view(arguments[1]) == "solver") millrace::stand_in_for_the_solver();
  testing::InitGoogleTest(&count, arguments);
  return RUN_ALL_TESTS();
}
