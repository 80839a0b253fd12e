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
