// Cases of making room for saves that the seeded schedules are unlikely to meet.
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

class MakingRoom : public WeakSaves {
 protected:
  static bool holds(const Machine& machine, const DatasetId& id) {
    return std::ranges::count(machine.disk, id, &CopyId::dataset) > 0;
  }
  // Its disk has no room for a save until that one has gone.
  void cramp(Machine& machine, const DatasetId& id) {
    machine.hides_fullness = true;
    leave_room(machine, 0);
    world_.watchers.emplace_back([&machine, id](bool /*is_shown*/) {
      machine.full_until = holds(machine, id) ? kForEver : 0;
    });
  }
  Machine& leave_only_the_worker_of(const JobId& job) {
    world_.run_until([&] { return !world_.status(job)["nodes"].empty(); }, 60);
    world_.run_for(1);
    Machine& own = world_.machines.all.at(world_.status(job)["nodes"][0]);
    for (auto& [name, machine] : world_.machines.all)
      if (&machine != &own) world_.crash(machine);
    return own;
  }
};

TEST_F(MakingRoom, AFallbackStaysWhereABranchThatAlsoKeepsItNeedsIt) {
  start();
  pause();
  const DatasetId safe = *progress_of(world_.store, job_)->save;
  const JobId child = world_.submit(branch(small_case(1, 40, 1000)));
  Machine& first = leave_only_the_worker_of(child);
  world_.run_until(child, "finished", 60);
  world_.crash(first);
  for (auto& [name, machine] : world_.machines.all)
    if (&machine != &first) world_.machines.start(machine);
  world_.ask("resume", job_);
  Machine& second = leave_only_the_worker_of(job_);
  await_weak_save(60);
  ASSERT_EQ(progress_of(world_.store, child)->earliest(), Step(0));
  ASSERT_TRUE(holds(second, safe));
  cramp(second, safe);
  world_.run_for(60);
  EXPECT_TRUE(holds(second, safe));

  ASSERT_EQ(world_.ask("delete", child).status, 200);
  world_.run_until([&] { return !holds(second, safe); }, 700);
}

TEST_F(MakingRoom, ASaveThatStandsInForAFallbackIsKeptAsLongAsThatWouldBe) {
  save_alone();
  cramp(world_.machine(0), {job_, Attempt(1), Step(20)});
  for (Index round = 0; round < 3; ++round) await_a_new_save(20);
  pause();
  const DatasetId stand_in = *progress_of(world_.store, job_)->save;
  // It goes on from there on another worker, by itself again.
  leave_room(world_.machine(0), -world_.machine(0).info.disk_bytes);
  world_.machines.start(world_.machine(1));
  world_.run_for(2);
  world_.ask("resume", job_);
  ASSERT_EQ(leave_only_the_worker_of(job_).info.name, "w0001");
  world_.machines.start(world_.machine(2));
  world_.run_for(60);
  ASSERT_EQ(protection(), 1);
  EXPECT_NE(world_.store.manifest(stand_in), nullptr);
}

}  // namespace
}  // namespace millrace::model
