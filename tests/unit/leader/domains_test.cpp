// Workers on one machine fail together, whatever their labels.
#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

using Workers = std::function<bool(const WorkerInfo&)>;

// A finished job on workers that `place` has put on machines and in racks.
struct Placed {
  Placed(Index workers, const std::function<void(Index, WorkerInfo&)>& place) : world(workers, 1) {
    for (Index number = 0; number < workers; ++number) {
      WorkerInfo& info = world.machine(number).info;
      info.storage.port = static_cast<std::uint16_t>(number + 1);
      place(number, info);
    }
    world.run_for(5);
    job = world.submit(small_case(4, 10));
    world.run_until(job, "finished", 60);
    world.run_for(3);
    shown = world.status(job)["protection"];
  }

  bool survives(const Workers& is_lost) {
    const Json status = world.status(job);
    const DatasetId save{job, status["attempt"].get<Attempt>(), Step(10)};
    return world.machines.exists_on(*world.leader().dataset(save).value().manifest,
                                    [&](const Machine& machine) { return !is_lost(machine.info); });
  }

  // Whether it survives the loss of any `count` of the groups that `group_of` names.
  bool survives_any(Index count, const std::function<std::string(const WorkerInfo&)>& group_of,
                    std::set<std::string> lost = {}) {
    if (count == 0)
      return survives([&](const auto& info) { return lost.contains(group_of(info)); });
    std::set<std::string> others;
    for (const auto& [name, machine] : world.machines.all)
      if (lost.empty() || group_of(machine.info) > *lost.rbegin())
        others.insert(group_of(machine.info));
    return std::ranges::all_of(others, [&](const std::string& other) {
      std::set<std::string> more = lost;
      more.insert(other);
      return survives_any(count - 1, group_of, more);
    });
  }

  World world;
  JobId job;
  Json shown;
};

std::string kernel_of(const WorkerInfo& info) { return info.surroundings.kernel; }

TEST(Domains, ASaveSurvivesAMachineWhateverItsWorkersLabels) {
  const std::vector<std::function<std::string(Index)>> labels{
      [](Index number) { return fmt::format("own-{}", number); },
      [](Index number) { return fmt::format("socket-{}", number % 2); },
      [](Index) { return "the-only-rack"; }};
  for (const auto& label : labels)
    for (const bool has_own_addresses : {false, true}) {
      Placed run(18, [&](Index number, WorkerInfo& info) {
        info.rack = label(number);
        info.surroundings.kernel = fmt::format("m{}", number / 6);
        if (!has_own_addresses) info.storage.host = info.surroundings.kernel;
      });
      EXPECT_EQ(run.shown["machines"], 1) << label(0);
      EXPECT_TRUE(run.survives_any(1, kernel_of)) << label(0);
    }
}

TEST(Domains, ProtectionNeverClaimsMoreThanIsTrue) {
  std::mt19937_64 random(1);
  for (Index trial = 0; trial < 40; ++trial) {
    const std::uint64_t machines = 1 + random() % 8, racks = 1 + random() % 4;
    const bool labels_are_wrong = random() % 3 == 0;
    Placed run(static_cast<Index>(5 + random() % 24), [&](Index, WorkerInfo& info) {
      const std::uint64_t machine = random() % machines;
      info.surroundings.kernel = fmt::format("m{}", machine);
      if (random() % 2 == 0) info.storage.host = info.surroundings.kernel;
      if (random() % 4 != 0)
        info.rack = fmt::format("r{}", (labels_are_wrong ? random() : machine) % racks);
    });
    SCOPED_TRACE(fmt::format("trial {}: {}", trial, run.shown.dump()));
    EXPECT_TRUE(run.survives_any(run.shown["machines"], kernel_of));
    EXPECT_TRUE(run.survives_any(std::min<Index>(run.shown["racks"].get<Index>(), 3),
                                 [](const WorkerInfo& info) { return info.rack; }));
  }
}

TEST(Domains, AMachinesFormerNameDoesNotHalveTheMachinesThatAreSurvived) {
  Placed run(9, [](Index number, WorkerInfo& info) {
    info.storage.host = info.surroundings.kernel = fmt::format("m{}", std::min<Index>(number, 7));
    info.rack = fmt::format("r{}", std::min<Index>(number, 7) % 2);
  });
  run.world.crash(run.world.machine(8));
  run.world.run_for(90);
  const Json shown = run.world.status(run.job)["protection"];
  EXPECT_EQ(shown["machines"], 3);
  EXPECT_TRUE(run.survives_any(3, kernel_of));
}

// They have one boot id, or two, and the same numbers for their network namespaces.
TEST(Domains, MachinesThatWereResumedFromOneImageAreToldApart) {
  for (const Index workers_on_each : {1, 3})
    for (const bool has_containers : {false, true}) {
      const auto place = [&](Index images) {
        return [&, images](Index number, WorkerInfo& info) {
          const Index machine = number / workers_on_each;
          info.rack = fmt::format("r{}", machine % 4);
          info.storage.host = fmt::format("m{}", machine);
          info.surroundings = {
              .kernel = fmt::format("image-{}", machine * images / 12),
              .network = has_containers ? fmt::format("{} c{}", number % workers_on_each, number)
                                        : fmt::format("0 m{}", machine)};
        };
      };
      const Placed booted(12 * workers_on_each, place(12));
      EXPECT_GE(booted.shown["racks"], 1);
      for (const Index images : {1, 2}) {
        Placed run(12 * workers_on_each, place(images));
        EXPECT_EQ(run.shown, booted.shown) << workers_on_each << " on each, images: " << images;
        EXPECT_TRUE(run.survives_any(run.shown["machines"],
                                     [](const WorkerInfo& info) { return info.storage.host; }));
      }
    }
}

TEST(Domains, ContainersWithNamesOfTheirOwnFailWithTheirMachine) {
  Placed run(18, [](Index number, WorkerInfo& info) {
    info.surroundings = {.kernel = fmt::format("m{}", number / 6),
                         .network = fmt::format("{} {}", number % 6, info.name)};
  });
  EXPECT_EQ(run.shown["machines"], 1);
  EXPECT_TRUE(run.survives_any(1, kernel_of));
}

TEST(Domains, OnOneMachineRacksStandInAndItsLossIsNotSurvived) {
  Placed run(6, [](Index number, WorkerInfo& info) {
    info.storage.host = "127.0.0.1";
    info.rack = fmt::format("r{}", number % 3);
  });
  EXPECT_EQ(run.shown["machines"], 0);
  EXPECT_EQ(run.shown["text"],
            "survives the loss of any 3 workers, or of any one rack, but not of the one machine "
            "that runs them all");
  EXPECT_TRUE(run.survives_any(1, [](const WorkerInfo& info) { return info.rack; }));
}

}  // namespace
}  // namespace millrace::model
