// Data that clients bring: start fields and packs.
#include <gtest/gtest.h>

#include "leader/couriers.hpp"
#include "leader/protection_audit.hpp"

namespace millrace::model {
namespace {

struct Uploads : testing::Test {
  Uploads() { settings.initial.kind = StartKind::file; }

  Json open(const std::string& user = "admin") {
    Json opened = world.ask("upload", "", request, user).body;
    if (user == "admin") request["resume"] = upload = opened["upload"];
    return opened;
  }
  Json store(Index slab) {
    return store_slab(world, world.ask("slab_place", upload, {{"slab", slab}}).body);
  }
  void send(std::initializer_list<Index> slabs) {
    for (const Index slab : slabs) world.ask("slab_done", upload, store(slab));
  }
  Reply submit(const std::string& user = "admin") {
    return world.ask("submit", "", {{"settings", settings}, {"upload", upload}}, user);
  }
  void replace_disks(Range machines) {
    for (Index number = machines.begin; number < machines.end; ++number) {
      world.machines.wipe(world.machine(number));
      world.machines.start(world.machine(number));
    }
    world.run_for(1);
  }
  // Gives a job that keeps its start field, once that is said to have full protection.
  JobId submit_and_pause() {
    JobId job = submit().body["job"];
    world.ask("cancel", job);
    world.run_until([&] { return world.status(job)["protection"]["workers"] == 3; }, 10);
    return job;
  }
  bool has_every_copy(const JobId& job) {
    return world.machines.is_whole(*start_of(world.store, job));
  }

  World world{6, 1};
  Case settings = small_case(2, 10);
  Json request = upload_of(settings.grid, 4);
  std::string upload;
};

TEST_F(Uploads, AScalarIsNotDroppedForItsCapitals) {
  request["scalars"] = {"scalar_Heat"};
  open();
  send({0, 1, 2, 3});
  settings.scalars = {{.name = "heat"}};
  EXPECT_EQ(submit().status, 400);
  settings.scalars = {{.name = "Heat"}, {.name = "dye"}};
  EXPECT_EQ(submit().status, 200);
}

TEST_F(Uploads, GoOnUnderANewLeaderAndStartNoJobUntilTheyAreWhole) {
  open();
  send({1, 3, 0});
  world.run_for(3);
  world.replace_leader(1, 5);
  world.run_for(20);
  EXPECT_EQ(submit().status, 404);
  EXPECT_EQ(open("bo")["stored"], 0);
  const Json resumed{{"upload", upload}, {"stored", 2}, {"missing", Json::array({2})}};
  EXPECT_EQ(open(), resumed);
  world.run_for(100);
  send({3, 2});
  world.run_until(submit().body["job"], "finished", 20);
}

TEST_F(Uploads, StartAJobAndAnUnfinishedOneIsRemoved) {
  EXPECT_EQ(world.ask("submit", "", {{"settings", settings}, {"dry_run", true}}).status, 200);
  EXPECT_TRUE(world.leader().queue().empty());
  open();
  send({0});
  EXPECT_EQ(submit().status, 404);
  request.erase("resume");
  open();
  send({0, 1, 2, 3});
  EXPECT_EQ(submit("bo").status, 404);
  world.replace_leader(1);
  world.run_until(submit().body["job"], "finished", 20);
  world.run_for(70);
  for (const CopyId& copy : world.machine(1).disk) EXPECT_EQ(copy.dataset.kind, DatasetKind::save);
}

TEST_F(Uploads, SlabsThatWaitForAnEarlierOneAreRepaired) {
  open();
  send({1, 2, 3});
  for (Index machine = 0; machine < 6; ++machine) {
    replace_disks({machine, machine + 1});
    world.run_for(5);
  }
  send({0});
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

TEST_F(Uploads, ACopyThatIsLostBeforeItsSlabIsReportedDoesNotCount) {
  open();
  const Json report = store(0);
  replace_disks({2, 3});
  send({1, 2, 3});
  world.ask("slab_done", upload, report);
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

TEST_F(Uploads, SlabsThatAreLostAltogetherStartNoJobAndAreAskedForAgain) {
  open();
  send({0, 1});
  replace_disks({0, 6});
  send({2, 3});
  EXPECT_EQ(submit().status, 404);
  EXPECT_EQ(open()["missing"], Json::array({0, 1}));
  send({0, 1});
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

TEST_F(Uploads, ANewLeaderChecksTheCopiesThatTheLastHadYetToCheck) {
  open();
  send({0, 1, 2, 3});
  const JobId job = submit_and_pause();
  for (auto& [name, machine] : world.machines.all) machine.deaf_until = world.now + 3;
  Machine& restored = world.machine(2);
  restored.disk.erase(restored.disk.begin());
  world.machines.start(restored);
  world.run_for(2);
  world.replace_leader(2);
  world.run_for(10);
  EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  EXPECT_TRUE(has_every_copy(job));
}

TEST_F(Uploads, OneThatCannotFitBesideThoseUnderWayIsRefused) {
  world.run_for(2);
  // It takes 26 GB, and as much again in fragments. The disks have 103 GB.
  request = upload_of({6, 3, 2048, 2048, tanh_faces(256, 0)}, 4);
  EXPECT_EQ(world.ask("upload", "", request, "ada").status, 200);
  EXPECT_EQ(world.ask("upload", "", request, "bo").status, 409);
  world.run_for(70);
  EXPECT_EQ(world.ask("upload", "", request, "bo").status, 200);
}

TEST_F(Uploads, OneThatWouldFillTheDiskOfARunningJobIsRefusedWhateverRoomOthersHave) {
  // It takes 4 GB on each disk.
  request = upload_of({6, 3, 1024, 1024, tanh_faces(384, 0)}, 6);
  world.machine(0).foreign_bytes = Index{13} << 30;
  const JobId job = world.submit(small_case(6, 100'000));
  world.run_until(job, "running", 20);
  EXPECT_EQ(world.ask("upload", "", request, "ada").status, 409);
  world.ask("cancel", job);
  world.run_for(10);
  EXPECT_EQ(world.ask("upload", "", request, "ada").status, 200);
}

TEST(UploadsToFourWorkers, AnIdleDiskThatCannotHoldACopyIsPassedOver) {
  World world{4, 1};
  const Json request = upload_of({6, 3, 512, 1024, tanh_faces(384, 0)}, 4);  // 4.8 GB
  world.machine(0).foreign_bytes = Index{13} << 30;
  world.run_for(10);
  EXPECT_EQ(world.ask("upload", "", request, "ada").status, 200);
}

// Six workers each hold a part of every slab.
struct RemovingAWorker : Uploads {
  RemovingAWorker() {
    open();
    send({0, 1, 2, 3});
  }

  void lose_every_slab() {
    world.crash(world.machine(5));
    replace_disks({0, 5});
    world.run_for(30);
  }
  bool is_allowed() { return world.ask("remove", world.machine(5).info.name).status == 200; }
};

TEST_F(RemovingAWorker, WaitsForAnUploadThatAJobMayStillTake) {
  world.crash(world.machine(5));
  EXPECT_FALSE(is_allowed());
  world.run_for(30);
  EXPECT_TRUE(is_allowed());
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

TEST_F(RemovingAWorker, WaitsForALostUploadThatAJobHas) {
  submit_and_pause();
  lose_every_slab();
  EXPECT_FALSE(is_allowed());
}

TEST_F(RemovingAWorker, DoesNotWaitForSlabsThatMustBeSentAgain) {
  lose_every_slab();
  EXPECT_EQ(submit().status, 404);
  ASSERT_TRUE(is_allowed());
  world.replace_leader(1);
  world.run_for(20);
  EXPECT_EQ(world.leader().workers().size(), 5);
  EXPECT_EQ(open()["missing"], Json::array({0, 1, 2, 3}));
  send({0, 1, 2, 3});
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

TEST_F(RemovingAWorker, ItsCopiesAreCheckedIfItReturns) {
  for (auto& [name, machine] : world.machines.all) machine.frozen_until = world.now + 32;
  world.run_for(30);
  ASSERT_TRUE(is_allowed());
  std::erase_if(world.machine(5).disk, [](const CopyId& copy) { return copy.rank != Rank(0); });
  world.run_for(5);
  EXPECT_TRUE(has_every_copy(submit_and_pause()));
}

struct Unpacking : Uploads {
  Unpacking() {
    const JobId source = world.submit(small_case(4, 10));
    world.run_until(source, "finished", 30);
    pack.emplace(world, world.ask("hold", source, {{"pack", true}}).body, 2);
  }

  // Gives the body of its last stage.
  Json send_part(Index part) {
    Json body = pack->description;
    body["job"] = job = world.ask("unpack", "begin", body).body["job"];
    const Json opened =
        world.ask("unpack", "dataset", {{"job", job}, {"manifest", pack->manifests[0]}}).body;
    upload = opened["upload"];
    for (const Index slab : opened["missing"])
      if (slab / 2 == part - 1) send({slab});
    if (part == 1) world.ask("unpack", "rows", {{"job", job}, {"rows", Json::binary(pack->rows)}});
    return body;
  }
  Json run_part(Index part) { return world.ask("unpack", "finish", send_part(part)).body; }

  std::optional<Pack> pack;
  JobId job;
};

TEST_F(Unpacking, AFinishedJobThatCannotFitIsRefusedAndLeavesNothing) {
  pack->description["datasets"][0]["bytes"] = Index{50} << 30;
  EXPECT_EQ(world.ask("unpack", "begin", pack->description).status, 409);
  EXPECT_EQ(world.leader().queue().size(), 1);
}

TEST_F(Unpacking, RowsThatHaveChangedOnTheirWayAreRefused) {
  send_part(2);
  Json rows{{"job", job}, {"rows", Json::binary(pack->rows)}, {"checksum", checksum(pack->rows)}};
  for (const int status : {400, 200}) {
    rows["rows"].get_binary().at(8) ^= 1;
    EXPECT_EQ(world.ask("unpack", "rows", rows).status, status);
  }
}

TEST_F(Unpacking, APartThatIsDoneOutlastsTheLeaderAndEveryDiskInTurn) {
  EXPECT_EQ(run_part(2)["missing"], Json::array({1}));
  world.replace_leader(1);
  for (Index machine = 0; machine < 6; ++machine) {
    world.run_for(10);
    replace_disks({machine, machine + 1});
  }
  EXPECT_EQ(run_part(1)["is_whole"], true);
  world.run_for(5);
  for (const auto& [key, manifest] : world.store.manifests)
    EXPECT_TRUE(world.machines.is_whole(manifest)) << key;
}

TEST_F(Unpacking, ItsSaveIsNoSnapshotThoughABusyLeaderCrashesAsItEnds) {
  // Other records come before the job's in the batch, which at some count has room for no more.
  for (Index others = 12; others < 17; ++others) {
    run_part(1);
    const Json body = send_part(2);
    world.run_for(10);
    world.longest_commit_seconds = 5;
    for (Index other = 0; other < others; ++other)
      world.send(world.submission(small_case(1, 1), "ada"));
    world.send({"admin", true, "unpack", "finish", body});
    world.run_until([&] { return progress_of(world.store, job)->save.has_value(); }, 60);
    world.longest_commit_seconds = 0;
    world.replace_leader(1);
    world.run_for(10);
    EXPECT_EQ(world.status(job)["snapshots"], Json::array()) << others;
    world.ask("unpack", "close", {{"job", job}});
  }
}

TEST_F(Unpacking, ItsEndDoesNotTakeTheNumberOfAnEventThatTheHookStillHas) {
  run_part(1);
  run_part(2);
  world.run_for(2);
  const auto events = progress_of(world.store, job)->unannounced;
  ASSERT_EQ(events.size(), 2);
  EXPECT_LT(events[0].number, events[1].number);
}

TEST_F(Unpacking, APartThatWasLostIsNamedAndCanBeSentAgain) {
  run_part(1);
  replace_disks({0, 6});
  EXPECT_EQ(run_part(2), (Json{{"is_whole", false}, {"missing", Json::array({1})}}));
  EXPECT_EQ(run_part(1)["is_whole"], true);
}

TEST_F(Unpacking, PartsThatAreRunAgainMakeNoOtherJobUntilThatOneIsClosed) {
  for (const Index part : {1, 2, 1, 2}) {
    run_part(part);
    EXPECT_EQ(job, "2");
    world.replace_leader(1);
  }
  world.ask("unpack", "close", {{"job", job}});
  run_part(1);
  EXPECT_EQ(job, "3");
  world.ask("cancel", "3");
  run_part(1);
  world.ask("delete", "3");
  EXPECT_EQ(run_part(2)["is_whole"], true);
  EXPECT_EQ(job, "4");
}

}  // namespace
}  // namespace millrace::model
