#include <future>

#include "cluster/coordinator/backlog_gauge.hpp"
#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

TEST(Backlog, IsTheTimeThatTheNetworksThreadTakesToGetToAFrame) {
  BacklogGauge gauge;
  std::promise<void> has_begun, may_end;
  Network network(ClusterKey{"a key for tests"});
  gauge.attach(network);
  auto [one, other] = socket_pair(SOCK_STREAM);
  const auto sender = network.adopt(std::move(one)), reader = network.adopt(std::move(other));
  reader->start({[&](const Bytes& /*frame*/) {
                   has_begun.set_value();
                   may_end.get_future().wait();
                 },
                 [](const std::string& /*why*/) {}});
  sender->send(Bytes(1));
  has_begun.get_future().wait();

  const auto shows_overrun = [&] {
    gauge.measure();
    return gauge.seconds() > leader::kOverrunSeconds;
  };
  EXPECT_TRUE(eventually(shows_overrun));
  may_end.set_value();
  EXPECT_TRUE(eventually(std::not_fn(shows_overrun)));
  gauge.detach();
}

TEST(Backlog, ALeaderThatIsOnlyBehindIsNotTakenForCutOff) {
  const Greeting follower{.workers = 2000};
  EXPECT_TRUE(follower.hears_workers_that_miss({.workers = 500}));
  EXPECT_FALSE(follower.hears_workers_that_miss({.workers = 500, .backlog = 5}));
  EXPECT_TRUE(follower.hears_workers_that_miss({.workers = 0, .backlog = 5})) << "it hangs";
}

TEST(Backlog, ALeaderThatListensIsTakenForCutOffOnlyIfItHearsFewer) {
  const Greeting follower{.workers = 2};
  EXPECT_FALSE(follower.hears_workers_that_miss({.workers = 2, .listening = true}));
  EXPECT_TRUE(follower.hears_workers_that_miss({.workers = 1, .listening = true}));
}

}  // namespace
}  // namespace millrace::coordinator
