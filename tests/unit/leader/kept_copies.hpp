// A job in a cluster that keeps copies in a target.
#pragma once

#include "leader/target_model.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {

class KeptCopies : public WeakSaves {
 protected:
  Index kept() { return status()["kept"].is_null() ? 0 : status()["kept"]["step"].get<Index>(); }
  std::vector<Index> generations() { return status()["kept"]["generations"]; }

  void await_copy_of(Index step) {
    world_.run_until([&] { return kept() >= step; }, 400);
  }

  void replace_all_disks() {
    for (auto& [name, machine] : world_.machines.all) {
      world_.crash(machine);
      world_.machines.wipe(machine);
      world_.machines.start(machine);
    }
  }

  void damage(Index step) {
    for (const auto& [name, datasets] : target_.generations)
      if (datasets.front().id.step.value == step) target_.damaged.insert(datasets.front().id);
  }

  leader::KeptRecord record() { return progress_of(world_.store, job_)->kept; }
  void name_target(const KeptPlace& place) { world_.ask("keep", "", {{"place", place}}); }
  Json tell_of_save(const Generation& generation, Json verdict) {
    verdict.update({{"place", generation.place}, {"dataset", generation.save}});
    return world_.ask("keep_scrub", "", verdict).body;
  }

  Index stored(DatasetKind kind) const {
    return std::ranges::count(world_.store.manifests, kind,
                              [](auto& each) { return each.second.id.kind; });
  }

  void start_saving_often(Index steps = kEndless) {
    Case settings = with_output(steps);
    settings.checkpoint.every_steps = 2;
    start(settings);
  }

  void finish_while_the_target_is_down() {
    start_saving_often(1000);
    await_copy_of(2);
    target_.denies_until = kForEver;
    world_.run_until(job_, "finished", 1000);
    world_.run_for(10);
  }

  std::size_t most_datasets_until(Index step) {
    std::size_t most = 0;
    const auto is_there = [&] {
      most = std::max(most, world_.store.kept.size());
      return saved() >= step;
    };
    world_.run_until(is_there, 2000);
    return most;
  }

  // Gives the warning.
  std::string delete_job() {
    for (Index tries = 0; tries < 60; ++tries) {
      if (const Reply reply = world_.ask("delete", job_); reply.status == 200)
        return reply.body.value("warning", "");
      world_.run_for(1);
    }
    return "it is not deleted";
  }

  Target target_{world_, 60};
};

}  // namespace millrace::model
