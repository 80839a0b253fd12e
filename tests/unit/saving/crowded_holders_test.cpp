// The few workers of a small rack are sent the fragments of a whole large one, all at once.
#include <gtest/gtest.h>

#include "saving/storage_cluster.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

using namespace std::chrono_literals;

Index count_incoming(const StorageCluster& cluster, const NodeName& node) {
  std::error_code missing;
  return std::distance(
      std::filesystem::directory_iterator(incoming_folder(cluster.folder(node)), missing), {});
}

// Offers it copies, and sends none, until it takes no more.
std::list<BlockingLink> occupy(const StorageCluster& cluster, const NodeName& node) {
  for (std::list<BlockingLink> links;;) {
    BlockingLink link =
        connect_to_keeper(node, cluster.directory, cluster.key, kStoragePatience, {});
    StorageRequest request{StorageVerb::store, {{kSave, Rank(1 + std::ssize(links))}, 100}};
    request.can_call_again = true;
    send(link, request);
    if (await_reply(link).outcome != StorageOutcome::ready) return links;
    links.push_back(std::move(link));
  }
}

TEST(CrowdedHolders, AnOwnerHoldsNoOtherHoldersPlaceWhileItWaitsAndAccusesNobody) {
  StorageCluster cluster(5);
  const Box box{{0, 4}, {0, 4}, {0, 4}};
  const Manifest earlier = cluster.save({"earlier"}, {box});
  std::list<BlockingLink> crowd = occupy(cluster, "node02");
  auto result = cluster.begin_protecting(kSave, cluster.write(kSave, Rank(0), box));
  EXPECT_EQ(result.wait_for(500ms), std::future_status::timeout);
  EXPECT_TRUE(eventually([&] { return count_incoming(cluster, "node01") == 0; }));
  DatasetReader reader = cluster.reader(earlier, {"node00", "node01", "node03"});
  EXPECT_TRUE(reads_known_values(reader, "u", box));

  crowd.pop_back();
  const ProtectResult done = result.get();
  EXPECT_EQ(done.error, "");
  EXPECT_EQ(done.sound.size(), 5);
}

}  // namespace
}  // namespace millrace::inline saving::storage
