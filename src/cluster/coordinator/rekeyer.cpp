#include "cluster/coordinator/rekeyer.hpp"

#include <spdlog/spdlog.h>

#include "base/lanes.hpp"
#include "cluster/coordinator/store/peers.hpp"
#include "saving/storage_link.hpp"

namespace millrace::coordinator {
namespace {

// A worker that turns to a new key opens its links again. So at most 300 a second are told.
constexpr Index kWorkersAtOnce = 30;
constexpr Seconds kRestAfterAWorker{0.1};
constexpr Seconds kPatience{10};
// Between stages, calls that are under way can end, and workers can tell their solvers.
constexpr Seconds kRest{1};

void tell_worker(const NodeName& name, const Address& address, const KeyRing& ring,
                 const std::stop_token& stop) {
  using namespace storage;
  // One that has only just joined may be several stages behind, so the older key is tried too.
  for (Index generation = ring.generation();; --generation) {
    try {
      const TlsKey key = derive_key(ring, generation, kNodeIdentity);
      BlockingLink link = BlockingLink::connect(address, key, kPatience, stop);
      send(link, StorageRequest{.verb = StorageVerb::rekey, .addressee = name, .ring = ring});
      await_reply(link);
      return;
    } catch (const LinkError&) {
      if (generation == ring.oldest_generation()) throw;
    }
  }
}

}  // namespace

HttpResponse answer_ring(const IncomingRequest& request, const ClusterKey& key) {
  key.advance_to(json_body(request));
  return json_response(key.ring());
}

Rekeyer::Rekeyer(const Site& site, const Election& election, Peers& peers)
    : site_(site),
      election_(election),
      peers_(peers),
      thread_("replacing node.key", [this] { return advance(); }) {}

Rekeyer::~Rekeyer() { stop_.request_stop(); }

void Rekeyer::ask(Index generation, std::set<NodeName> without) {
  const std::lock_guard lock(mutex_);
  const KeyRing ring = site_.key.ring();
  if (generation > ring.generation() + 1)
    fail<BadInput>("the next generation of node.key is {}", ring.generation() + 1);
  if (ring.is_settled() && generation <= ring.generation()) return;
  wanted_ = std::max(wanted_, generation);
  without_ = std::move(without);
}

Json Rekeyer::progress() const {
  const std::lock_guard lock(mutex_);
  const KeyRing ring = site_.key.ring();
  return {{"generation", ring.generation()},
          {"settled", ring.is_settled()},
          {"answers", answers_},
          {"awaited", awaited_}};
}

Seconds Rekeyer::advance() {
  catch_up();
  const auto leadership = election_.leadership();
  const KeyRing ring = site_.key.ring();
  if (const std::lock_guard lock(mutex_);
      !leadership || (ring.is_settled() && ring.generation() >= wanted_)) {
    wanted_ = 0;
    without_.clear();
    awaited_.clear();
    return kRest;
  }
  // Records that are old, or may be, need not list every worker.
  if (leadership->await_workers() || leadership->complaint()) return kRest;
  // The coordinators come first, so that no worker gets a new key on which they do not agree.
  if (!are_none_awaited(tell_coordinators(ring)) || site_.key.ring() != ring) return kRest;
  if (!ring.is_settled()) {
    const std::size_t told_before = told_of_ == ring ? told_.size() : 0;
    if (!are_none_awaited(tell_workers(ring, *leadership)) || told_.size() != told_before)
      return kRest;
  }
  leadership->confirm();
  const KeyRing next = ring.next();
  try {
    site_.key.advance_to(next);
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(mutex_);
    awaited_[site_.own.name] = error.what();
    return kRest;
  }
  spdlog::info("node.key is at stage {}", next.stage);
  return Seconds(0);
}

// Coordinators know each other by their certificate, so one that was left out needs no help.
void Rekeyer::catch_up() {
  const KeyRing ring = site_.key.ring();
  peers_.set(&Greeting::key_stage, ring.stage);
  for (const auto& [name, greeting] : peers_.answering())
    if (greeting.key_stage > ring.stage) exchange_with(site_.find(name).value(), ring);
}

void Rekeyer::exchange_with(const CoordinatorSettings& other, const KeyRing& ring) {
  HttpsClient& peer =
      others_.try_emplace(other.name, other.api, site_.cluster, peer_token(site_.cluster))
          .first->second;
  const HttpResponse response = peer.post(std::string(kRingPath), ring.text(), kPatience);
  if (response.status != 200) fail("{}", Json::parse(response.body).value("error", ""));
  site_.key.advance_to(KeyRing::parse(response.body));
}

Rekeyer::Obstacles Rekeyer::tell_coordinators(const KeyRing& ring) {
  Obstacles obstacles;
  for (const CoordinatorSettings& other : site_.others()) {
    try {
      exchange_with(other, ring);
    } catch (const std::exception& error) {
      obstacles[other.name] = error.what();
    }
  }
  return obstacles;
}

Rekeyer::Obstacles Rekeyer::tell_workers(const KeyRing& ring, const Leadership& leadership) {
  if (std::exchange(told_of_, ring) != ring) told_.clear();
  const Json workers = leadership.view(std::mem_fn(&Leader::workers));
  Obstacles obstacles;
  for_each_in_lanes(0, std::ssize(workers), kWorkersAtOnce, [&](Index place) {
    const Json& worker = workers[place];
    const NodeName name = worker.at("name");
    const std::pair<Address, Index> process{worker.at("address"), worker.at("pid")};
    std::unique_lock lock(mutex_);
    if (told_.contains(name) && told_.at(name) == process) return;
    lock.unlock();
    try {
      if (worker.at("state") == "down") fail("it is down");
      tell_worker(name, process.first, ring, stop_.get_token());
      std::this_thread::sleep_for(kRestAfterAWorker);
      lock.lock();
      told_[name] = process;
      ++answers_;
    } catch (const std::runtime_error& error) {
      lock.lock();
      obstacles[name] = error.what();
    }
  });
  return obstacles;
}

bool Rekeyer::are_none_awaited(Obstacles obstacles) {
  const std::lock_guard lock(mutex_);
  for (const NodeName& name : without_) obstacles.erase(name);
  awaited_ = std::move(obstacles);
  return awaited_.empty();
}

}  // namespace millrace::coordinator
