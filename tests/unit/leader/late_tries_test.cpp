// A try that its client has given up changes nothing, once another try has been answered.
#include <gmock/gmock.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

struct LateTries : testing::Test {
  Reply ask(const Request& request) {
    std::optional<Reply> answer;
    world.send(request, [&](const Reply& reply) { answer = reply; });
    world.run_until([&] { return answer.has_value(); }, 60);
    return *answer;
  }
  Request hold(Index part, Index folder = 0) {
    Request request{"ada", false, "hold", job, options, std::to_string(world.random())};
    request.body.update({{"part", part}, {"parts", 2}, {"folder", folder}});
    return request;
  }
  void release(Request request, const Json& held) {
    request.key += " released";
    request.body.update({{"hold", held.at("hold")}, {"release", true}, {"done", true}});
    ask(request);
  }
  Json fetch(const Request& request) {
    const Json held = ask(request).body;
    release(request, held);
    world.run_for(8);
    return held.at("save");
  }

  World world{4, 1};
  JobId job = world.submit(small_case(2, 100'000));
  Json options = Json::object();
};

TEST_F(LateTries, OfAPartsHoldBeginNoOtherTransfer) {
  world.run_for(10);
  for (const bool has_id : {false, true}) {
    Request first = hold(1);
    if (has_id) first.body["request_id"] = "one run of part 1";
    const Json save = fetch(first);
    if (has_id) {
      first.key = "of a try that was refused";
      world.replace_leader(1);
    }
    EXPECT_EQ(ask(first).status, 400);
    EXPECT_EQ(fetch(hold(2)), save);
  }
}

TEST_F(LateTries, OfAPartThatIsAtWorkGetTheSameHold) {
  world.run_for(10);
  const Request first = hold(1);
  const Json held = ask(first).body;
  world.run_for(8);
  EXPECT_EQ(ask(first).body["hold"], held["hold"]);
  release(first, held);
  EXPECT_EQ(fetch(hold(2)), held["save"]);
}

TEST_F(LateTries, NeitherTheyNorAnotherExportSplitAFolderWhosePartIsAtWork) {
  world.run_for(10);
  const Request slow = hold(1, 7);
  const Json held = ask(slow).body;
  for (const Index part : {1, 2}) fetch(hold(part, 8));
  world.replace_leader(1);
  EXPECT_EQ(ask(slow).status, 409);
  EXPECT_THAT(ask(hold(2, 7)).body.dump(), testing::HasSubstr("run part 1/2 again"));
  release(slow, held);
  const Json again = fetch(hold(1, 7));
  EXPECT_EQ(fetch(hold(2, 7)), again);
}

TEST_F(LateTries, ThePartsOfAPackAreOfOneCase) {
  world.run_for(10);
  world.ask("pause", job);
  world.run_until(job, "paused", 10);
  options["pack"] = true;
  const Request first = hold(1);
  const Json held = ask(first).body;
  ASSERT_EQ(world.ask("resize", job, {{"workers", 1}}).status, 200);
  EXPECT_EQ(ask(hold(2)).status, 409);
  release(first, held);
  EXPECT_EQ(ask(hold(2)).status, 409);
  EXPECT_EQ(fetch(hold(1)), held["save"]);
  EXPECT_EQ(ask(hold(2)).status, 200);
}

TEST_F(LateTries, OfARefusedSubmissionMakeNoJob) {
  Case settings = small_case(5, 10);
  settings.resources.min_workers = 5;
  Request submission = world.submission(settings, "ada");
  submission.key = "key";
  ASSERT_EQ(ask(submission).status, 409);
  world.machines.add("");
  world.replace_leader(1);
  world.run_for(10);
  EXPECT_EQ(ask(submission).status, 409);
  submission.key = "another";
  EXPECT_EQ(ask(submission).status, 200);
}

TEST_F(LateTries, RemoveNoWorkerThatHasGoneSince) {
  world.run_for(10);
  const NodeName name = world.machine(3).info.name;
  const Request removal{"admin", true, "remove", name, Json::object(), "key"};
  ASSERT_EQ(ask(removal).status, 400);
  world.crash(world.machine(3));
  world.replace_leader(1);
  world.run_for(120);
  EXPECT_EQ(ask(removal).status, 400);
  EXPECT_EQ(world.ask("remove", name).status, 200);
}

TEST_F(LateTries, AcceptNoLossThatHasComeToLightSince) {
  world.run_for(10);
  const Store backup = world.store;
  world.run_for(30);
  for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
  world.replace_leader(1);
  world.seen.clear();
  world.store = backup;
  world.records = Records::maybe_old;
  const Request acceptance{"admin", true, "accept-loss", "", Json::object(), "key"};
  for (Index tries = 0; tries < 2; ++tries) EXPECT_EQ(ask(acceptance).body["accepted"], true);
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  world.run_for(30);
  ASSERT_TRUE(world.leader().complaint());
  EXPECT_EQ(ask(acceptance).status, 400);
  EXPECT_EQ(ask({"admin", true, "accept-loss", "", {{"delete_saves", true}}, "key"}).status, 503);
  EXPECT_TRUE(world.leader().complaint());
}

}  // namespace
}  // namespace millrace::model
