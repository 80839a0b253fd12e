#include "analysis/records/records.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "analysis/observed_run.hpp"
#include "base/json.hpp"

namespace millrace {
namespace {

// In 60 steps the frame moves through more than half of the box.
Case with_output(std::string_view output) {
  return small_channel(fmt::format("dt = 0.0625\n[output]\n{}", output));
}

// All of a run's records of one plane, save after save.
std::vector<double> plane_values(const Case& settings, const ObservedRun& run, Index number) {
  std::vector<double> all;
  for (const auto& [step, save] : run_observed(settings, run)) {
    if (save.records_index.empty()) continue;
    const RecordsIndex index = RecordsIndex::decoded(save.records_index);
    const PlaneSettings& plane = index.planes[number];
    const Values when(*save.records, kInstantsArray, {{0, index.instants}, {0, 1}, {0, 3}});
    Index records = 0;
    for (Index n = 0; n < index.instants; ++n)
      if (when(n, 0, 2) == static_cast<double>(plane.every_time ? number : kAtAStep)) ++records;
    if (records == 0) continue;
    const auto [first, second] = axes_of(plane, settings.grid.cells());
    const Values values(*save.records, plane_array(number),
                        {{0, records * plane.layers()}, first, second});
    all.insert(all.end(), values.all.begin(), values.all.end());
  }
  return all;
}

double distance(const std::vector<double>& a, const std::vector<double>& b) {
  EXPECT_EQ(a.size(), b.size());
  EXPECT_FALSE(a.empty());
  double largest = 0;
  for (std::size_t n = 0; n < std::min(a.size(), b.size()); ++n)
    largest = std::max(largest, std::abs(a[n] - b[n]));
  return largest;
}

TEST(Records, AnEvenTimeThatAnEarlierReleaseStoppedJustShortOfIsNotLost) {
  const Case settings = small_channel(
      "dt = 0.1\n[output]\nplanes = [{normal = 'x', position = 0.0, every_time = 1.0}]");
  MemorySave save = last_save(settings, {.last_step = 10});
  ASSERT_LT(save.field.time, 1);
  EXPECT_TRUE(last_save(settings, {.last_step = 11, .resume = &save}).records_index.empty());
  Json stored = parse_cbor(save.observers);
  stored.erase("was_rounded");
  save.observers = encode(stored);
  EXPECT_FALSE(last_save(settings, {.last_step = 11, .resume = &save}).records_index.empty());
}

TEST(Records, APlaneIsTheSameOnAnyLayoutWhileBlocksPassThroughIt) {
  for (const char normal : {'x', 'y', 'z'}) {
    const Case settings =
        with_output(fmt::format("planes = [{{normal = '{}', position = 0.9, every_steps = 1, "
                                "variables = ['u', 'v', 'w']}}]",
                                normal));
    EXPECT_LT(distance(plane_values(settings, {.last_step = 60}, 0),
                       plane_values(settings,
                                    {.last_step = 60, .in_x = 5, .in_z = 2, .save_every = 7}, 0)),
              1e-10);
  }
}

TEST(Records, ProbesAreTheSameOnAnyLayoutWhileBlocksPassThroughThem) {
  const Case settings = with_output("probes = [[0.1, 0.5, 2.9], [3, -1, 2.5], [5, 0, 2]]");
  const auto velocities = [&](Index in_x, Index in_z) {
    const MemorySave save = last_save(settings, {.last_step = 60, .in_x = in_x, .in_z = in_z});
    Values values(*save.records, kProbesArray, {{0, 60 * kVariableCount}, {0, 1}, {0, 3}});
    // p has an arbitrary constant.
    for (std::size_t n = 0; n < values.all.size(); ++n)
      if (kVariables[n / 3 % kVariableCount] == Variable::p) values.all[n] = 0;
    return values.all;
  };
  EXPECT_LT(distance(velocities(1, 1), velocities(5, 2)), 1e-10);
}

TEST(Records, APlaneBetweenStepsIsCloseToThatOfAStepWhichLandsThere) {
  const auto of = [](double dt, std::string_view when) {
    Case settings = with_output(fmt::format(
        "planes = [{{normal = 'x', position = 1, start_time = 0.1, {}, variables = ['u']}}]",
        when));
    settings.time.dt = dt;
    return plane_values(settings, {.last_step = std::lround(0.75 / dt), .in_x = 3}, 0);
  };
  // The times 0.1, 0.3, 0.5 and 0.7.
  const std::vector<double> exact = of(0.1 / 16, "every_time = 0.2");
  ASSERT_EQ(exact.size(), 4 * 19 * 14);
  const double coarse = distance(exact, of(0.04, "every_time = 0.2"));
  EXPECT_LT(coarse, 2e-3);
  EXPECT_GT(coarse / distance(exact, of(0.04 / 3, "every_time = 0.2")), 6);
}

TEST(Records, PlanesAtEvenTimesHaveTheSameBitsAfterResuming) {
  for (const char normal : {'x', 'y', 'z'}) {
    const Case settings = with_output(
        fmt::format("planes = [{{normal = '{}', position = 0.9, every_time = 0.05}}]", normal));
    ObservedRun run{.last_step = 20, .in_x = 2, .in_z = 3};
    std::vector<double> whole = plane_values(settings, run, 0);
    const MemorySave half = last_save(settings, {.last_step = 10, .in_x = 2, .in_z = 3});
    run.resume = &half;
    const std::vector<double> rest = plane_values(settings, run, 0);
    EXPECT_EQ(rest.size() / 13, whole.size() / 25);
    whole.erase(whole.begin(), whole.end() - std::ssize(rest));
    EXPECT_EQ(distance(whole, rest), 0) << normal;
  }
}

}  // namespace
}  // namespace millrace
