#include "cluster/coordinator/worker_links.hpp"

#include <gmock/gmock.h>

#include <future>

#include "base/json.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/hello.hpp"
#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

TEST(WorkerLinks, AWorkerOfAnotherProtocolHearsItsRefusalThoughAHeartbeatFollowsItsHello) {
  TestCluster cluster(1);
  cluster.start(0);
  TestNode& node = cluster[0];
  const Election election(node.site, node.etcd, node.peers, node.files, node.member);
  const WorkerLinks links(listen_on(node.site.own.nodes), node.site, election, node.peers);

  std::string refusal;
  std::promise<void> closed;
  Network network(node.site.key);
  const auto link = network.connect(node.site.own.nodes, Seconds(60));
  link->send(encode(Json{{"protocol", kProtocolVersion - 1}}));
  link->send(flatten(Summary{}));
  link->start({[&](const Bytes& frame) { refusal = parse_cbor(frame).value("refusal", ""); },
               [&](const std::string& /*why*/) { closed.set_value(); }});
  ASSERT_EQ(closed.get_future().wait_for(Seconds(60)), std::future_status::ready);
  EXPECT_THAT(refusal, testing::HasSubstr("millrace on the worker"));
}

}  // namespace
}  // namespace millrace::coordinator
