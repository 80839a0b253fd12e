#include "cluster/coordinator/election.hpp"

#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

// Three coordinators, of which only the first stands for election.
struct Elections : testing::Test {
  Elections() { cluster.start_all(); }

  template <class T>
  void let_others_say(T Greeting::*member, T value) {
    for (const int index : {1, 2}) cluster[index].peers.set(member, value);
    ASSERT_TRUE(eventually([&] {
      return cluster[0].peers.count(
                 [&](const Greeting& other) { return other.ready && other.*member == value; }) == 2;
    }));
  }
  bool claims_within(double seconds) {
    TestNode& node = cluster[0];
    Election election(node.site, node.etcd, node.peers, node.files, node.member);
    const bool has_claimed = eventually(
        [&] {
          election.poll([](const NodeName&, const Bulletin&) {});
          return node.peers.own().leading;
        },
        seconds);
    election.resign();
    return has_claimed;
  }

  TestCluster cluster{3};
};

TEST_F(Elections, AMemberWhoseHeadIsBehindTheOthersNeverClaims) {
  const Index sequence = TestLeader::claim(cluster[0]).sequence;
  let_others_say(&Greeting::sequence, sequence + 1);
  EXPECT_FALSE(claims_within(2));
  let_others_say(&Greeting::sequence, sequence);
  EXPECT_TRUE(claims_within(60));
}

// As when it has begun an epoch.
TEST_F(Elections, ASittingLeaderConfirmsNothingAsTheOnlyMember) {
  TestNode& node = cluster[0];
  Election election(node.site, node.etcd, node.peers, node.files, node.member);
  std::shared_ptr<Leadership> leadership;
  const auto drop = [&](int index) {
    return eventually([&] {
      for (const EtcdMemberInfo& member : node.etcd.members())
        if (member.name == cluster.settings(index).name) node.etcd.remove_member(member.id);
      node.etcd.require_quorum();
      return true;
    });
  };
  cluster.stop(2);
  ASSERT_TRUE(drop(2));
  ASSERT_TRUE(eventually([&] {
    election.poll([](const NodeName&, const Bulletin&) {});
    leadership = election.leadership();
    return leadership != nullptr;
  }));
  // So that it cannot begin to join again.
  ASSERT_TRUE(eventually([&] {
    std::error_code is_in_use;
    return std::filesystem::create_directories(cluster.data_folder(1) / "disk.json.next/in the way",
                                               is_in_use);
  }));
  ASSERT_TRUE(drop(1));
  EXPECT_THROW(leadership->set_user("ada", "digest"), Unavailable);
  EXPECT_TRUE(leadership->is_over());
  election.resign();
}

}  // namespace
}  // namespace millrace::coordinator
