#include "messages/cluster_key.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/json.hpp"
#include "messages/link.hpp"

namespace millrace {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

std::vector<KeyRing> nine_stages() {
  std::vector<KeyRing> rings{KeyRing::parse("the first key")};
  while (rings.size() < 9) rings.push_back(rings.back().next());
  return rings;
}

bool solvers_connect(const ClusterKey& callers, const ClusterKey& answerers) try {
  Handshake caller = Handshake::caller(callers), answerer = Handshake::answerer(answerers);
  for (const auto& [from, to] :
       {std::pair(&caller, &answerer), {&answerer, &caller}, {&caller, &answerer}}) {
    std::ranges::copy(from->output(), to->input().begin());
    to->advance();
  }
  return answerer.done();
} catch (const LinkError&) {
  return false;
}

bool nodes_connect(const ClusterKey& callers, const ClusterKey& answerers) try {
  TlsSession caller = TlsSession::caller(derive_key(callers, kNodeIdentity));
  TlsSession answerer = TlsSession::answerer(answerers);
  for (const auto& [from, to] :
       {std::pair(&caller, &answerer), {&answerer, &caller}, {&caller, &answerer}}) {
    from->greet();
    to->feed(from->output());
    from->clear_output();
  }
  return answerer.greet() && answerer.identity() == kNodeIdentity;
} catch (const LinkError&) {
  return false;
}

TEST(ClusterKey, NodesOneStageApartConnectAndADroppedKeyOpensNothing) {
  const std::vector<KeyRing> rings = nine_stages();
  for (const KeyRing& caller : rings) {
    for (const KeyRing& answerer : rings) {
      const bool is_near = std::abs(caller.stage - answerer.stage) <= 1;
      if (!is_near && caller.generation() >= answerer.oldest_generation()) continue;
      EXPECT_EQ(solvers_connect(caller.text(), answerer.text()), is_near);
      EXPECT_EQ(nodes_connect(caller.text(), answerer.text()), is_near);
    }
  }
  KeyRing renumbered = rings[0];
  renumbered.stage = 4;
  EXPECT_FALSE(solvers_connect(renumbered.text(), rings[4].text()));
  EXPECT_FALSE(nodes_connect(renumbered.text(), rings[4].text()));
}

TEST(ClusterKey, AnotherClustersRingIsRefusedThoughItIsLater) {
  const ClusterKey key("ours");
  EXPECT_THROW(key.advance_to(nine_stages()[4]), Refused);
  EXPECT_EQ(key.ring(), KeyRing::parse("ours"));
}

TEST(ClusterKey, TheClustersNameAndItsRecordsOutlastItsKeys) {
  const std::vector<KeyRing> rings = nine_stages();
  for (const KeyRing& ring : rings) {
    EXPECT_EQ(ring.cluster, checksum(bytes_of(std::string("the first key"))));
    for (const KeyRing& reader : std::span(rings).subspan(std::max<Index>(ring.stage - 1, 0)))
      EXPECT_THAT(reader.secrets_for_records(), Contains(ring.secrets_for_records().front()));
  }
  EXPECT_THAT(rings[0].secrets_for_records(), Not(Contains(rings[3].secrets_for_records()[0])));
  EXPECT_THAT(rings[3].text(), Not(HasSubstr("the first key")));
}

TEST(ClusterKey, AStageCountsOnlyOnceItIsStoredAndASharedFileNeverGoesBack) {
  const std::vector<KeyRing> rings = nine_stages();
  const TemporaryFolder folder;
  const Path file = folder.path() / "node.key";
  const ClusterKey quick(rings[0].text(), file), slow(rings[0].text(), file);
  quick.advance_to(rings[2]);
  quick.advance_to(rings[1]);
  slow.advance_to(rings[1]);
  EXPECT_EQ(quick.ring(), rings[2]);
  EXPECT_EQ(KeyRing::parse(read_file(file)), rings[2]);

  const ClusterKey unwritable(rings[0].text(), folder.path() / "absent" / "node.key");
  EXPECT_THROW(unwritable.advance_to(rings[1]), std::system_error);
  EXPECT_EQ(unwritable.ring(), rings[0]);
}

TEST(ClusterKey, AFileThatIsCutShortIsRefusedWithoutShowingItsSecrets) {
  const std::string text = nine_stages()[1].text();
  EXPECT_THAT([&] { KeyRing::parse(text.substr(0, text.size() - 20)); },
              testing::ThrowsMessage<BadInput>(
                  testing::StrEq("node.key is damaged; copy it from another node")));
}

TEST(ClusterKey, OneThatCouldNotBeSentOnIsRefusedInAMessage) {
  EXPECT_THROW(Json("\xff").get<ClusterKey>(), std::exception);
  const ClusterKey key("a secret");
  EXPECT_EQ(Json(key).get<ClusterKey>().ring(), key.ring());
}

TEST(ClusterKey, ALinkEndsOnceTheKeyThatOpenedItIsDropped) {
  const std::vector<KeyRing> rings = nine_stages();
  const ClusterKey key(rings[0].text());
  Network network(key);
  Descriptor listener = listen_on({"127.0.0.1", 0});
  const Address address{"127.0.0.1", port_of(listener)};
  network.accept(std::move(listener), [](const std::shared_ptr<Link>& link) {
    link->start({.on_frame = [link](Bytes frame) { link->send(std::move(frame)); }});
  });
  BlockingLink link = BlockingLink::connect(address, ClusterKey(rings[0].text()), Seconds(20));
  const auto echo = [&] {
    Bytes frame{7};
    link.send(frame);
    link.receive(frame);
  };
  key.advance_to(rings[2]);
  EXPECT_NO_THROW(echo());
  key.advance_to(rings[3]);
  EXPECT_THROW(echo(), LinkError);
}

}  // namespace
}  // namespace millrace
