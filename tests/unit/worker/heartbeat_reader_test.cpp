#include "cluster/protocol/heartbeat_reader.hpp"

#include <gtest/gtest.h>

#include "allocations.hpp"
#include "base/json.hpp"

namespace millrace {
namespace {

Heartbeat with_datasets(Index count) {
  Heartbeat heartbeat{.info = {.name = "inventory"}, .term = 7, .ranks = {{}}};
  heartbeat.inventory.emplace();
  for (Index i = 0; i < count; ++i)
    heartbeat.inventory->push_back(
        {std::to_string(i), Attempt(i - 1), Step(i * i * i * i), static_cast<DatasetKind>(i % 3)});
  return heartbeat;
}

TEST(Heartbeats, AreReadAsTheyWereWritten) {
  for (const Heartbeat& heartbeat : {Heartbeat{}, with_datasets(0), with_datasets(600)})
    EXPECT_EQ(encode(decode_heartbeat(encode(heartbeat))), encode(heartbeat));
}

TEST(Heartbeats, DatasetsOfAnotherReleaseMayHaveMoreMembersOrFewer) {
  Json other = with_datasets(3);
  other["inventory"][1]["later"] = {{"step", {1, 2}}};
  other["inventory"][2].erase("kind");
  EXPECT_EQ(decode_heartbeat(encode(other)).inventory, other.get<Heartbeat>().inventory);
  other["inventory"][0]["kind"] = "unknown";
  EXPECT_THROW(decode_heartbeat(encode(other)), std::exception);
}

// A tree of it takes a dozen for each dataset, which was most of a busy leader's work.
TEST(Heartbeats, ALongInventoryIsReadWithNoAllocationForEachDataset) {
  const auto allocations = [](Index datasets) {
    const Bytes frame = encode(with_datasets(datasets));
    const Index before = allocations_on_this_thread;
    decode_heartbeat(frame);
    return allocations_on_this_thread - before;
  };
  EXPECT_LT(allocations(600), allocations(1) + 20);
}

}  // namespace
}  // namespace millrace
