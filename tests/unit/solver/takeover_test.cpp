#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "case/case_file.hpp"
#include "messages/team.hpp"
#include "solver/handover.hpp"
#include "solver/stand_in_worker.hpp"

namespace millrace {
namespace {

// With all that a rank carries between saves: statistics, probes, and planes at even times.
constexpr const char* kCase = R"(
[grid]
size = [6.0, 2.0, 3.0]
cells = [24, 16, 16]
[flow]
re_bulk = 2800
[time]
steps = 1000000
dt = 0.015625
[checkpoint]
every_steps = 1000000
[statistics]
start_time = 0.0
every_steps = 3
[[statistics.averages]]
keep = ["x"]
[[scalars]]
name = "heat"
bottom_value = 1.0
top_value = 0.0
[output]
probes = [[1.0, -0.5, 0.3], [5.0, 0.7, 2.9]]
)";

class Takeovers : public testing::TestWithParam<std::tuple<PressureMethod, Scheme, Precision>> {
 protected:
  Takeovers() {
    Case& settings = assignment_.settings = parse_case(kCase, "test.toml");
    settings.output.planes = {{.normal = "x", .position = 1, .every_time = 0.04},
                              {.normal = "y", .position = 0.5, .every_steps = 7}};
    const auto [pressure, scheme, precision] = GetParam();
    settings.solver.precision = precision;
    assignment_.layout = Layout::even(settings.grid, 3, 2, pressure, scheme);
  }

  // Stops them, and compares every row and shard with those of ranks that stayed where they were.
  void expect_the_bits_of_a_calm_run(StandInWorkers& workers) {
    const Step later = workers.statuses[0].step + 10;
    workers.run_until([&] { return workers.statuses[0].step > later; });
    workers.directive.save_and_stop = true;
    workers.direct();
    workers.run_to_the_end();
    ASSERT_EQ(workers.statuses[0].phase, SolverPhase::done) << workers.statuses[0].reason;
    assignment_.settings.time.steps = workers.rows.back().step;
    const TemporaryFolder folder;
    StandInWorkers calm(assignment_, folder.path());
    calm.run_to_the_end();
    EXPECT_EQ(workers.rows, calm.rows);
    EXPECT_EQ(workers.checksums, calm.checksums);
  }

  TemporaryFolder folder_;
  Assignment assignment_{.id = {"job", Attempt(1)}};
};

TEST_P(Takeovers, NeedNoSaveAndChangeNoBit) {
  StandInWorkers workers(assignment_, folder_.path());
  for (const auto& ranks : {std::vector{Rank(4)}, {Rank(0), Rank(1)}, {Rank(0)}})
    workers.make(workers.plan_takeover(ranks));
  EXPECT_TRUE(workers.notices.empty());
  EXPECT_GT(workers.statuses[0].pause.shadowed, 0);
  EXPECT_EQ(workers.statuses[2].pause.reading, 0);
  expect_the_bits_of_a_calm_run(workers);
}

TEST_P(Takeovers, ComeBeforeASnapshotThatHadToWait) {
  assignment_.settings.output.snapshot_times = {3.0 / 64, 7.0 / 64};
  StandInWorkers workers(assignment_, folder_.path());
  workers.commits = false;
  workers.run_until([&] { return workers.statuses[0].step == Step(7); });
  const Takeover takeover = workers.plan_takeover({Rank(0), Rank(5)});
  workers.directive.saved = Step(3);
  workers.commits = true;
  workers.make(takeover);
  EXPECT_EQ(workers.statuses[5].first_step, Step(7));
  expect_the_bits_of_a_calm_run(workers);
}

TEST_P(Takeovers, DoNotPutOffASaveByTheClock) {
  assignment_.settings.checkpoint.every_seconds = 0.6;
  StandInWorkers workers(assignment_, folder_.path());
  const double late = monotonic_seconds() + 2;
  for (int moves = 0; workers.notices.empty() && (moves < 5 || monotonic_seconds() < late); ++moves)
    workers.make(workers.plan_takeover({Rank(0)}));
  EXPECT_FALSE(workers.notices.empty());
}

TEST_P(Takeovers, OneWhoseSuccessorHasGoneIsNotBegun) {
  StandInWorkers workers(assignment_, folder_.path());
  Takeover takeover = workers.plan_takeover({Rank(3)});
  workers.call_off();
  ++takeover.successors.at(Rank(3)).port;  // its end may not have been noticed yet
  workers.directive.takeover = takeover;
  expect_the_bits_of_a_calm_run(workers);
  EXPECT_EQ(workers.statuses[3].takeover, 0);
  EXPECT_EQ(workers.statuses[0].called_off.lost, Rank(3));
}

TEST_P(Takeovers, OfAnyRanksAgainAndAgainChangeNoBit) {
  StandInWorkers workers(assignment_, folder_.path(), {}, 2);
  std::mt19937 random(1);
  for (int round = 0; round < 12; ++round) {
    std::vector<Rank> ranks;
    for (Rank rank; rank.value < assignment_.layout.ranks(); ++rank)
      if (random() % 3 == 0 || rank.value == round / 2) ranks.push_back(rank);
    workers.make(workers.plan_takeover(ranks));
  }
  expect_the_bits_of_a_calm_run(workers);
}

TEST_P(Takeovers, OneWhoseSuccessorFailsOnTheWayCostsNoStep) {
  StandInWorkers workers(assignment_, folder_.path());
  workers.directive.takeover = workers.plan_takeover({Rank(0), Rank(1)}, [](Assignment& planned) {
    if (planned.rank == Rank(1)) planned.settings.scalars[0].name = "another";
  });
  workers.direct();
  workers.run_until([&] { return workers.statuses[0].called_off.number == 1; });
  EXPECT_EQ(workers.statuses[0].called_off.lost, Rank(1));
  workers.call_off();
  workers.make(workers.plan_takeover({Rank(1)}));
  expect_the_bits_of_a_calm_run(workers);
}

TEST_P(Takeovers, ASuccessorThatComputesOtherBitsNeverSteps) {
  StandInWorkers workers(assignment_, folder_.path());
  workers.directive.takeover = workers.plan_takeover(
      {Rank(2)}, [](Assignment& planned) { planned.settings.scalars[0].prandtl *= 1.001; });
  workers.direct();
  workers.run_until([&] { return workers.statuses[2].phase > SolverPhase::stepping; });
  EXPECT_THAT(workers.statuses[2].reason, testing::HasSubstr("other bits"));
  EXPECT_FALSE(workers.statuses.back().first_step);
}

void expect_a_passage_in_little_memory(Index planes, Index room_to_give, Index room_to_take) {
  const Box box{{0, planes}, {0, 200}, {0, 300}};
  std::vector<double> values(box.size()), read(box.size());
  std::ranges::generate(values, [n = 0.0]() mutable { return std::sin(std::pow(++n, 2)); });
  std::array<Index, kLanes> parts{};
  std::atomic<bool> has_waited = false;
  run_in_process(Layout::of_ranks(2, 1), 1, [&](Team& team) {
    const HandoverTags tags(team.mesh);
    if (team.rank() == Rank(0)) {
      const NamedArray array{"u", ConstView::packed(values.data(), box)};
      Successor successor(team.mesh, Rank(1), tags, [&] { return has_waited = true; });
      successor.give({}, {&array, 1}, team.threads, room_to_give);
      has_waited = true;
      EXPECT_LT(team.mesh.traffic().peak_buffer_bytes, box.size() * 8 / 4);
      return;
    }
    Predecessor predecessor(team.mesh, Rank(0), tags, [&] { return room_to_take; });
    predecessor.await_note();
    while (!has_waited) std::this_thread::yield();
    team.mesh.trace([&](const MeshEvent& event) {
      if (event.kind == MeshEvent::Kind::taken) ++parts.at(static_cast<Index>(lane_of(event.tag)));
    });
    predecessor.read("u", View::packed(read.data(), box));
  });
  EXPECT_TRUE(read == values);
  EXPECT_THAT(parts, testing::Each(testing::Gt(1)));
}

TEST(Handovers, ALargeArrayPassesWholeOverBothLanesInLittleMemory) {
  expect_a_passage_in_little_memory(41, 0, Index{1} << 40);
}

TEST(Handovers, ASlowSuccessorIsSentNoMoreThanItHasRoomFor) {
  expect_a_passage_in_little_memory(61, Index{1} << 40, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Methods, Takeovers,
    testing::Values(std::tuple(PressureMethod::surface, Scheme::rk3_one_solve, Precision::full),
                    std::tuple(PressureMethod::surface, Scheme::rk3_one_solve, Precision::mixed),
                    std::tuple(PressureMethod::transpose2, Scheme::rk3, Precision::full)));

}  // namespace
}  // namespace millrace
