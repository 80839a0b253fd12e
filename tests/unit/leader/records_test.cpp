#include "cluster/leader/state/records.hpp"

#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST(Records, NoFlippedBitChangesWhatIsRead) {
  const Bytes sound = leader::pack(leader::Ledger{.next_job = 1234});
  EXPECT_EQ(leader::unpack<leader::Ledger>(sound).next_job, 1234);
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes damaged = sound;
    damaged[bit / 8] ^= 1U << bit % 8;
    try {
      EXPECT_EQ(leader::pack(leader::unpack<leader::Ledger>(damaged)), sound) << bit;
    } catch (const std::exception&) {
      // Refusing it is as good.
    }
  }
}

TEST(Records, ANewerFormatIsRefused) {
  StoredState stored;
  stored.records["ledger"] = Json::to_cbor({{"format", 5}, {"record", Json::object()}});
  EXPECT_THAT([&] { Leader(1, stored, {}, 0, 0); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("format 5")));
}

// It would take every job for a queued one, and a rebuild for a user's.
TEST(Records, ThoseThatAnEarlierReleaseWouldMisreadHaveAFormatThatItRefuses) {
  const leader::JobSpec rebuild{.settings = small_case(1, 1), .rebuild = leader::RebuildTask{}};
  for (const Bytes& packed : {leader::pack(leader::Progress{}), leader::pack(rebuild)})
    EXPECT_EQ(parse_cbor(packed).at("format"), 4);
}

TEST(Records, EachStateOfAnEarlierReleaseHasItsPhaseAndIsShownAsBefore) {
  using leader::Phase;
  const std::vector<std::tuple<std::string, std::set<std::string>, Phase>> all{
      {"queued", {"active"}, Phase::queued},
      {"paused", {"active", "was_queued"}, Phase::queued},
      {"paused", {"active"}, Phase::displaced},
      {"paused", {"active", "live"}, Phase::live},
      {"paused", {}, Phase::halted},
      {"running", {"active", "live"}, Phase::live},
      {"running", {"live"}, Phase::live},
      {"running", {"active"}, Phase::restarting},
      {"recovering", {}, Phase::restarting},
      {"finished", {}, Phase::finished},
      {"failed", {}, Phase::failed},
      {"failed", {"blown_up"}, Phase::blown_up},
      {"cancelled", {}, Phase::halted}};
  for (const auto& [state, flags, phase] : all) {
    Json stored{{"state", state}, {"reason", "why"}, {"stop", "yield"}};
    for (const char* flag : {"active", "live", "was_queued", "blown_up"})
      stored[flag] = flags.contains(flag);
    SCOPED_TRACE(stored.dump());
    const leader::Life life = Json(leader::Life::of_earlier_release(stored));
    EXPECT_TRUE(life.is(phase));
    EXPECT_EQ(Json(life.shown_state()), state);
    EXPECT_EQ(life.reason(), "why");
    EXPECT_EQ(life.is_active(), flags.contains("active"));
    EXPECT_EQ(life.stop() == leader::Stop::yield, flags.contains("live"));
  }
}

TEST(Records, ALostManifestPausesItsJobAndDeletesNothing) {
  Running run(0);
  run.world.ask("pause", run.job);
  run.world.run_for(10);
  const Manifest save = run.world.store.manifests.begin()->second;
  run.world.store.state.files.erase(leader::dataset_key(save.id));
  run.world.replace_leader(0);
  run.world.ask("resume", run.job);
  run.world.run_for(100);
  EXPECT_THAT(run.reason(), HasSubstr("lost the manifest"));
  EXPECT_TRUE(run.world.machines.is_whole(save));
}

}  // namespace
}  // namespace millrace::model
