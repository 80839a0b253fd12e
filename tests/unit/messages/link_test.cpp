#include "messages/link.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <latch>

namespace millrace {
namespace {

using testing::HasSubstr;

const ClusterKey kKey{"the right key"};
constexpr Seconds kPatience{60};

// Sends every frame back, and closes after an empty one.
class EchoServer : public testing::Test {
 protected:
  EchoServer() {
    Descriptor listener = listen_on(address_);
    address_.port = port_of(listener);
    server_.accept(std::move(listener), [this](const std::shared_ptr<Link>& link) {
      ++accepted_;
      link->start({.on_frame = [link](const Bytes& frame) {
        link->send(frame);
        if (frame.empty()) link->close();
      }});
    });
  }

  Descriptor connect_without_greeting() const {
    Descriptor socket = new_tcp_socket();
    const sockaddr_in endpoint = resolve(address_);
    EXPECT_EQ(
        ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint), 0);
    return socket;
  }

  Address address_{"localhost", 0};
  std::atomic<int> accepted_{0};
  Network server_{kKey};
};

// What a link delivers until it closes.
struct Transcript {
  std::vector<Bytes> frames;
  std::string why;
};

Transcript run_to_close(Link& link) {
  std::vector<Bytes> frames;
  const auto closed = std::make_shared<std::promise<std::string>>();
  link.start({[&](Bytes frame) { frames.push_back(std::move(frame)); },
              [closed](const std::string& why) { closed->set_value(why); }});
  const std::string why = closed->get_future().get();
  return {frames, why};
}

TEST_F(EchoServer, FramesSentBeforeConnectingOrClosingArriveWholeAndInOrder) {
  Network client(kKey);
  std::vector<Bytes> frames;
  for (const int size : {1, 2040, 2041, 7, 3'000'000, 9, 0}) frames.push_back(random_bytes(size));
  const auto link = client.connect(address_, kPatience);
  for (const Bytes& frame : frames) link->send(frame);
  EXPECT_EQ(run_to_close(*link).frames, frames);
}

TEST(Network, ALongFrameThatHasArrivedIsNotPassedByALaterOne) {
  std::atomic<int> frames = 0;
  std::promise<void> may_go_on;
  std::size_t last_size = 0;
  Network server(kKey), client(kKey);
  Descriptor listener = listen_on({"127.0.0.1", 0});
  const Address address{"127.0.0.1", port_of(listener)};
  server.accept(std::move(listener), [&](const std::shared_ptr<Link>& link) {
    link->start({[&, link](const Bytes& frame) {
                   last_size = frame.size();
                   ++frames;
                   if (frame.empty()) may_go_on.get_future().wait();
                 },
                 [](const std::string& /*why*/) {}});
  });
  std::vector<std::shared_ptr<Link>> links;
  for (const int size : {1, 1, 0}) {
    links.push_back(client.connect(address, kPatience));
    links.back()->send(Bytes(size));
    while (frames < std::ssize(links)) std::this_thread::yield();
  }
  for (const auto& [link, size] : {std::pair(links[0], 20'000), {links[1], 10}}) {
    link->send(Bytes(size));
    while (link->backlog() > 0) std::this_thread::yield();
  }
  may_go_on.set_value();
  while (frames < 5) std::this_thread::yield();
  EXPECT_EQ(last_size, 10);
}

TEST_F(EchoServer, OverTlsNeitherAnotherKeyNorAClientsRightMakesANode) {
  Network stranger(ClusterKey{"another key"});
  EXPECT_THAT(run_to_close(*stranger.connect(address_, kPatience)).why,
              HasSubstr("cannot connect"));
  const auto echo_with = [&](const std::string& identity) {
    BlockingLink link = BlockingLink::connect(address_, derive_key(kKey, identity), kPatience);
    Bytes reply;
    link.send(Bytes{1});
    link.receive(reply);
  };
  EXPECT_THROW(echo_with("data 12"), LinkError);
  EXPECT_EQ(accepted_, 0);
  EXPECT_NO_THROW(echo_with("node"));
}

TEST_F(EchoServer, ABlockingLinkSpeaksTheSameProtocol) {
  BlockingLink link = BlockingLink::connect(address_, kKey, kPatience);
  Bytes reply;
  for (const Bytes& frame : {random_bytes(5'000'000), Bytes{}}) {
    link.send(frame);
    link.receive(reply);
    EXPECT_EQ(reply, frame);
  }
  EXPECT_THROW(link.receive(reply), LinkError);
}

TEST_F(EchoServer, AClosedLinkSaysWhetherTheKeyWasTheCause) {
  for (const bool is_wrong : {false, true}) {
    Network client(is_wrong ? ClusterKey{"another key"} : kKey);
    const auto link = client.connect(address_, kPatience);
    link->send({});
    run_to_close(*link);
    EXPECT_EQ(link->has_met_another_key(), is_wrong);
  }
}

TEST_F(EchoServer, TheWrongKeyIsRefusedByName) {
  Network client({"another key"});
  EXPECT_THAT(run_to_close(*client.connect(address_, kPatience)).why, HasSubstr("key"));
  EXPECT_THROW(BlockingLink::connect(address_, ClusterKey{""}, kPatience), LinkError);
  EXPECT_EQ(accepted_, 0);
}

TEST_F(EchoServer, StrangersAreDroppedAndDelayNobody) {
  const Descriptor silent = connect_without_greeting();
  const Descriptor browser = connect_without_greeting();
  std::string request = "GET / HTTP/1.1\r\n" + std::string(100, 'x');
  ::send(browser.get(), request.data(), request.size(), MSG_NOSIGNAL);
  EXPECT_LE(::recv(browser.get(), request.data(), request.size(), 0), 0);

  Network client(kKey);
  const auto link = client.connect(address_, kPatience);
  link->send({});
  EXPECT_EQ(run_to_close(*link).frames.size(), 1U);
  EXPECT_EQ(accepted_, 1);
}

TEST_F(EchoServer, OneThreadServesManyLinks) {
  constexpr int kLinks = 200;
  std::latch echoed(kLinks);
  Network client(kKey);
  for (int i = 0; i < kLinks; ++i) {
    const auto link = client.connect(address_, kPatience);
    link->start({.on_frame = [&](const Bytes&) { echoed.count_down(); }});
    link->send({1});
  }
  echoed.wait();
  EXPECT_EQ(accepted_, kLinks);
}

TEST_F(EchoServer, ALinkMayOutliveItsNetwork) {
  const auto link = Network(kKey).connect(address_, kPatience);
  link->send({1});
  link->close();
  EXPECT_EQ(link->backlog(), 0);
}

TEST(Link, APeerThatNeverAnswersTimesOut) {
  const Descriptor deaf = listen_on({"127.0.0.1", 0});
  const Address address{"127.0.0.1", port_of(deaf)};
  Network client(kKey);
  EXPECT_THAT(run_to_close(*client.connect(address, Seconds(0.05))).why, HasSubstr("no answer"));
  EXPECT_THROW(BlockingLink::connect(address, kKey, Seconds(0.05)), LinkError);
}

TEST(Link, AnExceptionFromAHandlerClosesBothEndsOfASocketPair) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  Network network(kKey);
  const auto parent = network.adopt(Descriptor(ends[0]));
  network.adopt(Descriptor(ends[1]))->start({.on_frame = [](const Bytes&) {
    throw std::runtime_error("malformed");
  }});
  parent->send({1});
  EXPECT_THAT(run_to_close(*parent).why, HasSubstr("closed"));
}

TEST(Address, OnlyHostAndPortParses) {
  EXPECT_EQ(Address::parse("example:7400"), (Address{"example", 7400}));
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "a:1:2"})
    EXPECT_THROW(Address::parse(text), std::runtime_error) << text;
}

}  // namespace
}  // namespace millrace
