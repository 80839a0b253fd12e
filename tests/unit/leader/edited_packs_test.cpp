// A pack's stored settings are checked before the leader or a solver computes with them.
#include <gmock/gmock.h>

#include "cluster/leader/state/records.hpp"
#include "leader/couriers.hpp"

namespace millrace::model {
namespace {

TEST(EditedPacks, OneWithNoStepsBetweenSamplesOrSavesIsRefused) {
  World world(2, 1);
  const JobId job = world.submit(small_case(2, 10));
  world.run_until(job, "finished", 30);
  const Pack whole(world, world.ask("hold", job, {{"pack", true}}).body, 1);
  const auto unpack_with = [&](void (*edit)(Case&)) {
    Json body = whole.description;
    auto spec = leader::unpack<leader::JobSpec>(body["records"]["spec"].get_binary());
    edit(spec.settings);
    body["records"]["spec"] = Json::binary(leader::pack(spec));
    return world.ask("unpack", "begin", body, "ada");
  };
  for (const Reply& reply :
       {unpack_with([](Case& settings) { settings.statistics.every_steps = 0; }),
        unpack_with([](Case& settings) { settings.checkpoint.every_steps = 0; }),
        unpack_with([](Case& settings) { settings.output.probe_every_steps = 0; })}) {
    EXPECT_EQ(reply.status, 400);
    EXPECT_THAT(reply.body.dump(), testing::HasSubstr("count of steps between samples"));
  }
  const Reply no_stride = unpack_with([](Case& settings) {
    settings.output.planes.emplace_back().stride = {1, 0, 1};
  });
  EXPECT_THAT(no_stride.body.dump(), testing::HasSubstr("stride of a plane or box"));
  EXPECT_EQ(unpack_with([](Case&) {}).status, 200);
}

}  // namespace
}  // namespace millrace::model
