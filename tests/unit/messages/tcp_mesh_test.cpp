#include "messages/tcp_mesh.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include <future>
#include <random>
#include <thread>

#include "messages/reduction.hpp"
#include "messages/seal.hpp"

namespace millrace {
namespace {

// Listening sockets that outlive the meshes made on them, as a worker's does.
class Ports {
 public:
  explicit Ports(Index count) {
    for (Rank rank; rank.value < count; ++rank) {
      listeners_.push_back(listen_on({"127.0.0.1", 0}));
      addresses_[rank] = {"127.0.0.1", port_of(listeners_.back())};
    }
  }

  std::unique_ptr<Mesh> mesh(Index rank, Index attempt = 1, MeshTimes times = {}) const {
    return links(rank, times).join(attempt, seats());
  }

  PeerLinks links(Index rank, MeshTimes times = {}, const ClusterKey& key = {"key"}) const {
    return {
        "job", {address(rank), Rank(rank)}, key, times, Descriptor(::dup(listeners_[rank].get()))};
  }
  std::map<Rank, Seat> seats() const { return seats_of(addresses_); }

  Address address(Index rank) const { return addresses_.at(Rank(rank)); }
  void divert(Index rank, const Address& to) { addresses_[Rank(rank)] = to; }

 private:
  std::vector<Descriptor> listeners_;
  std::map<Rank, Address> addresses_;
};

// Passes on one connection, and can flip bits of what its caller sends.
class FaultyWire {
 public:
  explicit FaultyWire(const Address& to) : thread_([this, to] { carry(resolve(to)); }) {}

  Address address() const { return {"127.0.0.1", port_of(listener_)}; }
  // Counting from the next byte.
  void flip(Index bit) {
    const std::lock_guard lock(mutex_);
    flipped_.insert(8 * carried_ + bit);
  }

 private:
  void carry(const sockaddr_in& to) {
    const std::array ends{Descriptor(::accept(listener_.get(), nullptr, nullptr)),
                          new_tcp_socket()};
    if (::connect(ends[1].get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return;
    std::array waits{pollfd{ends[0].get(), POLLIN}, pollfd{ends[1].get(), POLLIN}};
    while (::poll(waits.data(), waits.size(), -1) > 0) {
      const int from = waits[0].revents != 0 ? 0 : 1;
      std::array<std::uint8_t, 4096> bytes{};
      const Index count = ::read(ends.at(from).get(), bytes.data(), bytes.size());
      if (count <= 0) return;
      if (from == 0) {
        const std::lock_guard lock(mutex_);
        for (const Index flipped : flipped_)
          if (const Index bit = flipped - 8 * carried_; bit >= 0 && bit < 8 * count)
            bytes.at(bit / 8) ^= 1 << bit % 8;
        carried_ += count;
      }
      ::send(ends.at(1 - from).get(), bytes.data(), count, MSG_NOSIGNAL);
    }
  }

  Descriptor listener_ = listen_on({"127.0.0.1", 0});
  std::mutex mutex_;
  Index carried_ = 0;
  std::set<Index> flipped_;
  std::jthread thread_;
};

// Rank 0 reaches rank 1 over a faulty wire, whose next byte begins the next message.
struct DivertedPair {
  DivertedPair() {
    const MeshTimes no_keep_alives{.tick = Seconds(1000)};
    ports.divert(1, wire.address());
    sender = ports.mesh(0, 1, no_keep_alives);
    receiver = ports.mesh(1, 1, no_keep_alives);
    tag = sender->new_tag();
    const Tag first = sender->new_tag();
    receiver->on_arrival(first, [this](Rank, Message) { is_connected.set_value(); });
    sender->send(Rank(1), first, sender->copy_of(std::array{1.0}));
    is_connected.get_future().wait();
  }

  Ports ports{2};
  FaultyWire wire{ports.address(1)};
  std::promise<void> is_connected;
  std::unique_ptr<Mesh> sender, receiver;
  Tag tag;
};

void run_over_tcp(const Layout& layout, const std::function<void(Team&)>& body) {
  const Ports ports(layout.ranks());
  std::vector<std::jthread> ranks;
  for (Index rank = 0; rank < layout.ranks(); ++rank) {
    ranks.emplace_back([&, rank] {
      const auto mesh = ports.mesh(rank);
      ThreadPool threads(1);
      Profile profile;
      Team team{layout, *mesh, threads, profile};
      body(team);
      part_company(team);
    });
  }
}

MeshBroken failure_of_waiting(Mesh& mesh, Rank from) {
  try {
    mesh.receive(from, mesh.new_tag());
  } catch (const MeshBroken& broken) {
    return broken;
  }
  throw std::logic_error("a message came");
}

// The stream from one rank to another is a function of the pair.
std::vector<std::vector<double>> stream_between(Rank from, Rank to) {
  std::mt19937_64 random(from.value * 1000 + to.value);
  std::vector<std::vector<double>> messages;
  for (int count = 0; count < 12; ++count) {
    messages.emplace_back(random() % (Index{1} << random() % 20));
    std::iota(messages.back().begin(), messages.back().end(), random() % 1000);
  }
  return messages;
}

TEST(TcpMesh, MessagesOfEverySizeArriveWholeAndInOrderWhenAllCallAtOnce) {
  run_over_tcp(Layout::of_ranks(2, 3), [](Team& team) {
    const Tag tag = team.mesh.new_tag();
    const std::vector<Rank> peers = team.layout.reachable(team.rank());
    for (const Rank peer : peers)
      for (const auto& values : stream_between(team.rank(), peer))
        team.mesh.send(peer, tag, team.mesh.copy_of(values));
    for (const Rank peer : peers)
      for (const auto& values : stream_between(peer, team.rank()))
        EXPECT_TRUE(std::ranges::equal(team.mesh.receive(peer, tag).doubles(), values));
  });
}

TEST(TcpMesh, OnlyPeersInUseAreConnected) {
  run_over_tcp(Layout::of_ranks(1, 6), [](Team& team) {
    barrier(team);
    EXPECT_EQ(team.mesh.traffic().peers, team.rank() == Rank(0) ? 5 : 1);
  });
}

TEST(TcpMesh, ASendNeverWaitsForTheReceiver) {
  const Ports ports(2);
  const auto sender = ports.mesh(0);
  const Tag tag = sender->new_tag();
  for (int count = 0; count < 4; ++count) sender->send(Rank(1), tag, sender->allocate(10'000'000));
  const auto late = ports.mesh(1);
  for (int count = 0; count < 4; ++count) EXPECT_EQ(late->receive(Rank(0), tag).size(), 10'000'000);
}

TEST(TcpMesh, AnotherAttemptIsRefusedAndTheRightOneIsRetried) {
  const Ports ports(2);
  auto stale = ports.mesh(1, 1);
  const auto current = ports.mesh(0, 2);
  const Tag tag = current->new_tag();
  stale->send(Rank(0), tag, stale->copy_of(std::array{1.0}));
  current->prepare(Rank(1), tag);
  std::this_thread::sleep_for(Seconds(0.1));
  stale.reset();
  const auto successor = ports.mesh(1, 2);
  successor->send(Rank(0), tag, successor->copy_of(std::array{2.0}));
  EXPECT_EQ(current->receive(Rank(1), tag).doubles()[0], 2.0);
}

TEST(TcpMesh, ConnectionsOutliveABrokenMeshAndCarryNothingOfItIntoTheNext) {
  Ports ports(2);
  const FaultyWire only_connection(ports.address(1));
  ports.divert(1, only_connection.address());
  PeerLinks first = ports.links(0), second = ports.links(1);
  for (Index epoch = 1; epoch <= 20; ++epoch) {
    const std::vector values(epoch * 20'000, static_cast<double>(epoch));
    const auto sender = first.join(epoch, ports.seats());
    const Tag tag = sender->new_tag();
    for (int count = 0; count < 8; ++count) sender->send(Rank(1), tag, sender->copy_of(values));
    const auto receiver = second.join(epoch, ports.seats());
    EXPECT_TRUE(std::ranges::equal(receiver->receive(Rank(0), tag).doubles(), values));
  }
}

TEST(TcpMesh, APeerThatIsReplacedBetweenTwoMeshesIsCalledAgain) {
  const Ports ports(2);
  PeerLinks survivor = ports.links(0);
  auto mesh = survivor.join(1, ports.seats());
  const Tag tag = mesh->new_tag();
  mesh->send(Rank(1), tag, {});
  auto old_process = ports.mesh(1, 1);
  old_process->receive(Rank(0), tag);

  mesh.reset();
  mesh = survivor.join(2, ports.seats());
  mesh->send(Rank(1), tag, mesh->copy_of(std::array{2.0}));
  old_process.reset();
  EXPECT_EQ(ports.mesh(1, 2)->receive(Rank(0), tag).doubles()[0], 2.0);
}

TEST(TcpMesh, ASuccessorConnectsWhileItsRankIsStillInUse) {
  const Ports ports(2), spare(2);
  PeerLinks survivor = ports.links(0), successor = spare.links(1);
  auto mesh = survivor.join(1, ports.seats());
  const Tag tag = mesh->new_tag();
  const auto leaving = ports.mesh(1, 1);

  std::map<Rank, Seat> seats = ports.seats();
  seats[Rank(1)] = spare.seats()[Rank(1)];
  const auto next = successor.join(2, seats);
  next->send(Rank(0), tag, next->copy_of(std::array{2.0}));
  while (!successor.is_connected()) std::this_thread::yield();
  leaving->send(Rank(0), tag, leaving->copy_of(std::array{1.0}));
  EXPECT_EQ(mesh->receive(Rank(1), tag).doubles()[0], 1.0);
  mesh.reset();
  EXPECT_EQ(survivor.join(2, seats)->receive(Rank(1), tag).doubles()[0], 2.0);
}

TEST(TcpMesh, AClosedLinkBreaksItAndNamesThePeer) {
  const Ports ports(2);
  const auto survivor = ports.mesh(0);
  const Tag tag = survivor->new_tag();
  survivor->send(Rank(1), tag, {});
  ports.mesh(1)->receive(Rank(0), tag);
  const MeshBroken broken = failure_of_waiting(*survivor, Rank(1));
  EXPECT_EQ(broken.suspect, Rank(1));
  EXPECT_THAT(broken.what(), testing::HasSubstr("lost the link"));
}

TEST(TcpMesh, AFlippedBitAnywhereBreaksItAndIsNeverDelivered) {
  constexpr Index kHeaderBits = 8 * sizeof(SealedHeader);
  constexpr Index kBytes = 100'000;
  for (Index trial = 0; trial < kHeaderBits + 20; ++trial) {
    const Index bit = trial < kHeaderBits ? trial : kHeaderBits + trial * 7919 * 13 % (8 * kBytes);
    DivertedPair pair;
    pair.wire.flip(bit);
    pair.sender->send(Rank(1), pair.tag, pair.sender->copy_of(std::vector(kBytes / 8, 1.0)));
    const MeshBroken broken = failure_of_waiting(*pair.receiver, Rank(0));
    ASSERT_THAT(broken.what(), testing::HasSubstr("damaged")) << bit;
    ASSERT_EQ(broken.suspect, Rank(0));
    ASSERT_TRUE(broken.by_damage);
  }
}

TEST(TcpMesh, WhoeverAltersAMessageCannotMendItsSeal) {
  DivertedPair pair;
  const std::array sent{1.0}, altered{2.0};
  const auto on_the_wire = [&](std::span<const double> values) {
    const SealedHeader header{.seal = {.sum = checksum(bytes_of(values), pair.tag.value)}};
    return std::string(text_of(bytes_of(std::span(&header, 1)))).append(text_of(bytes_of(values)));
  };
  const std::string one = on_the_wire(sent), other = on_the_wire(altered);
  for (Index bit = 0; bit < 8 * std::ssize(one); ++bit)
    if (((one[bit / 8] ^ other[bit / 8]) >> bit % 8 & 1) != 0) pair.wire.flip(bit);
  pair.sender->send(Rank(1), pair.tag, pair.sender->copy_of(sent));
  EXPECT_THROW(pair.receiver->receive(Rank(0), pair.tag), MeshBroken);
}

TEST(TcpMesh, APeerThatNeverStartsOrFallsSilentIsTheSuspect) {
  const Ports ports(2);
  EXPECT_EQ(failure_of_waiting(*ports.mesh(0, 1, {Seconds(0.001)}), Rank(1)).suspect, Rank(1));

  const auto mute = ports.mesh(1, 2, {.tick = Seconds(1000)});
  const auto watcher = ports.mesh(0, 2, {.tick = Seconds(0.001), .first_contact_ticks = 100'000});
  const MeshBroken broken = failure_of_waiting(*watcher, Rank(1));
  EXPECT_EQ(broken.suspect, Rank(1));
  EXPECT_THAT(broken.what(), testing::HasSubstr("heard nothing"));
}

TEST(TcpMesh, APeerWhosePulsesStopIsToldOfUntilItIsHeardAgainAndTheMeshGoesOn) {
  Ports ports(2);
  const Ports unanswered(1);
  ports.divert(0, unanswered.address(0));
  std::atomic<double> quiet_for = 0;
  PeerLinks watching = ports.links(1, {.pulse = Seconds(0.01)});
  watching.watch_pulses([&](Index /*epoch*/, const std::map<Rank, double>& seconds) {
    quiet_for = seconds.contains(Rank(0)) ? seconds.at(Rank(0)) : 0;
  });
  // Between its pulses, it is as good as frozen.
  PeerLinks halting = ports.links(0, {.tick = Seconds(1000), .pulse = Seconds(1)});
  halting.watch_pulses([](Index /*epoch*/, const std::map<Rank, double>& /*seconds*/) {});
  const auto own = watching.join(1, ports.seats()), peer = halting.join(1, ports.seats());
  const Tag tag = own->new_tag();
  const auto talk = [&] {
    peer->send(Rank(1), tag, {});
    own->receive(Rank(0), tag);
  };
  talk();
  for (const bool is_quiet : {true, false}) {
    const double deadline = monotonic_seconds() + 60;
    while ((quiet_for >= 0.2) != is_quiet) {
      ASSERT_LT(monotonic_seconds(), deadline);
      std::this_thread::sleep_for(Seconds(0.005));
    }
  }
  EXPECT_NO_THROW(talk());
}

// As after a short cut, when TCP waits for seconds before it sends them again.
TEST(TcpMesh, APeerWhosePulsesAreHeldUpIsNotQuietIfItAnswersACall) {
  const Ports ports(2);
  std::atomic<Index> reprieves = 0;
  PeerLinks watching = ports.links(0, {.silence_ticks = 1000, .pulse = Seconds(0.01)});
  watching.watch_pulses([&](Index /*epoch*/, const std::map<Rank, double>& seconds) {
    if (seconds.empty()) ++reprieves;
  });
  PeerLinks held_up = ports.links(1, {.tick = Seconds(1000), .pulse = Seconds(1000)});
  const auto own = watching.join(1, ports.seats()), peer = held_up.join(1, ports.seats());
  const Tag tag = own->new_tag();
  peer->send(Rank(0), tag, {});
  own->receive(Rank(1), tag);
  held_up.watch_pulses([](Index /*epoch*/, const std::map<Rank, double>& /*seconds*/) {});
  for (const double deadline = monotonic_seconds() + 20; reprieves < 2;) {
    ASSERT_LT(monotonic_seconds(), deadline);
    std::this_thread::sleep_for(Seconds(0.005));
  }
}

TEST(TcpMesh, AnOpenConnectionOutlastsItsKeyOnlyIfThePeerHasTheNewOne) {
  const Ports ports(2);
  const MeshTimes times{.tick = Seconds(0.02), .silence_ticks = 100, .first_contact_ticks = 3000};
  const ClusterKey own_key{"key"}, peers_key{"key"};
  const auto own = ports.links(0, times, own_key).join(1, ports.seats());
  const auto peer = ports.links(1, times, peers_key).join(1, ports.seats());
  const Tag tag = own->new_tag();
  const auto talk_for = [&](Index ticks) {
    for (Index tick = 0; tick < ticks; ++tick, std::this_thread::sleep_for(times.tick)) {
      peer->send(Rank(0), tag, peer->copy_of(std::array{1.0}));
      own->receive(Rank(1), tag);
    }
  };
  const auto replace_key = [&] { own_key.advance_to(own_key.ring().next().next().next().next()); };
  talk_for(1);
  replace_key();
  peers_key.advance_to(own_key.ring());
  EXPECT_NO_THROW(talk_for(2 * times.silence_ticks));
  replace_key();
  EXPECT_ANY_THROW(talk_for(10 * times.silence_ticks));
}

TEST(TcpMesh, APeerThatIsOnlyBusyIsWaitedFor) {
  const Ports ports(2);
  const MeshTimes times{.tick = Seconds(0.05)};
  const auto waiting = ports.mesh(0, 1, times);
  const auto busy = ports.mesh(1, 1, times);
  const Tag tag = waiting->new_tag();
  const std::jthread restoring([&] {
    std::this_thread::sleep_for(times.tick * (times.first_contact_ticks + 5));
    busy->send(Rank(0), tag, {});
  });
  EXPECT_NO_THROW(waiting->receive(Rank(1), tag));
}

TEST(MessagePool, ReusesBuffersAndGivesBackIdleOnes) {
  MessagePool pool;
  for (const Index bytes : {1'000'000, 900'000, 600'000, 1'000'000})
    EXPECT_EQ(std::bit_cast<Index>(pool.allocate(bytes).bytes().data()) % 64, 0);
  EXPECT_LT(pool.peak_bytes_held(), 1'250'000);
  pool.trim();
  EXPECT_GT(pool.bytes_held(), 0);
  pool.trim();
  EXPECT_EQ(pool.bytes_held(), 0);
}

}  // namespace
}  // namespace millrace
