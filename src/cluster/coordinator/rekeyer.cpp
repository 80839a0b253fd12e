#include "cluster/coordinator/rekeyer.hpp"

#include <spdlog/spdlog.h>

#include "base/lanes.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/own_key.hpp"
#include "saving/storage_link.hpp"

namespace millrace::coordinator {
namespace {

// A worker that turns to a new key opens its links again. So at most 300 a second are told.
constexpr Index kWorkersAtOnce = 30;
constexpr Seconds kRestAfterAWorker{0.1};
constexpr Seconds kPatience{10};
// Between stages, calls that are under way can end, and workers can tell their solvers.
constexpr Seconds kRest{1};

std::uint64_t digest_of_machine(const leader::WorkerEntry& worker) {
  const std::string text =
      fmt::format("{} {} {}", worker.address.host, worker.disk_id, worker.name);
  return std::stoull(digest_of(text).substr(0, 16), nullptr, 16);
}

std::vector<leader::WorkerEntry> workers_of(const Leadership& leadership) {
  return leadership.view([](const Leader& leader) { return leader.list_workers({}).entries; });
}

std::set<std::uint64_t> listed_machines(const Election& election) {
  const auto leadership = election.leadership();
  if (!leadership) fail<Unavailable>("this coordinator no longer leads");
  std::set<std::uint64_t> digests;
  for (const auto& worker : workers_of(*leadership)) digests.insert(digest_of_machine(worker));
  return digests;
}

// It must prove that it has a key of the `first` generation, or failing that, down to the `last`.
void tell_worker(const NodeName& name, const Address& address, const KeyRing& ring, Index first,
                 Index last, const std::stop_token& stop) {
  using namespace storage;
  for (Index generation = first;; --generation) {
    try {
      const TlsKey key = derive_key(ring, generation, kNodeIdentity);
      BlockingLink link = BlockingLink::connect(address, key, kPatience, stop);
      send(link, StorageRequest{.verb = StorageVerb::rekey, .addressee = name, .ring = ring});
      await_reply(link);
      return;
    } catch (const LinkError&) {
      if (generation == last) throw;
    }
  }
}

// One for each key. With the name in them, they are of no use to another coordinator.
std::vector<std::string> proofs_of(const KeyRing& ring, const std::string& prover,
                                   const std::string& challenge) {
  std::vector<std::string> proofs = ring.secrets;
  for (std::string& proof : proofs)
    proof = to_hex(
        keyed_digest(bytes_of(proof), bytes_of(fmt::format("{} has it: {}", prover, challenge))));
  return proofs;
}

bool overlap(const std::vector<std::string>& some, const std::vector<std::string>& others) {
  return std::ranges::find_first_of(some, others) != some.end();
}

}  // namespace

Rekeyer::Rekeyer(const Site& site, const Election& election, const Peers& peers)
    : site_(site),
      election_(election),
      peers_(peers),
      thread_("replacing node.key", [this] { return advance(); }) {}

Rekeyer::~Rekeyer() { stop_.request_stop(); }

void Rekeyer::ask(Index generation, std::set<NodeName> without, bool admits) {
  const std::lock_guard lock(mutex_);
  const KeyRing ring = site_.key.ring();
  if (generation > ring.newest_generation() + 1)
    fail<BadInput>("the next generation of node.key is {}", ring.newest_generation() + 1);
  if (ring.is_settled() && generation <= ring.generation()) return;
  if (!admitted_)
    admitted_ = ring.admitted ? std::set(ring.admitted->begin(), ring.admitted->end())
                              : listed_machines(election_);
  if (admits) admitted_->merge(listed_machines(election_));
  wanted_ = std::max(wanted_, generation);
  without_ = std::move(without);
  without_.erase(site_.own.name);
}

HttpResponse Rekeyer::answer_peer(const IncomingRequest& request) const {
  const Json body = json_body(request);
  const KeyRing own = with_orders(site_.key.ring());
  if (own.leaves_out(body.at("from"))) fail<Refused>("the caller is left out of the new node.key");
  if (body.contains("challenge"))
    return json_response(proofs_of(own, site_.own.name, body.at("challenge")));
  const KeyRing ring = KeyRing::parse(body.at("ring"));
  if (!overlap(ring.secrets, own.secrets)) fail<Refused>("it has another node.key");
  site_.key.advance_to(ring);
  remember_dropped_keys(site_);
  if (site_.key.ring() != ring) fail<Refused>("it has a later node.key");
  return json_response(Json::object());
}

Json Rekeyer::progress() const {
  const std::lock_guard lock(mutex_);
  const KeyRing ring = site_.key.ring();
  return {{"generation", ring.generation()},
          {"next", ring.newest_generation() + 1},
          {"left_out", ring.left_out},
          {"settled", ring.is_settled()},
          {"answers", answers_},
          {"awaited", awaited_}};
}

Seconds Rekeyer::advance() {
  spread();
  remember_dropped_keys(site_);
  const auto leadership = election_.leadership();
  const KeyRing ring = site_.key.ring();
  if (const std::lock_guard lock(mutex_);
      !leadership || (ring.is_settled() && ring.generation() >= wanted_)) {
    wanted_ = 0;
    without_.clear();
    admitted_.reset();
    awaited_.clear();
    return kRest;
  }
  if (const KeyRing fuller = with_orders(ring); !ring.is_settled() && fuller != ring)
    return store(fuller) ? Seconds(0) : kRest;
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
  const KeyRing next = ring.is_settled() ? with_orders(ring.next()) : ring.next();
  if (!store(next)) return kRest;
  spdlog::info("node.key is at stage {}", next.stage);
  return Seconds(0);
}

bool Rekeyer::store(const KeyRing& ring) try {
  site_.key.advance_to(ring);
  return true;
} catch (const std::runtime_error& error) {
  const std::lock_guard lock(mutex_);
  awaited_[site_.own.name] = error.what();
  return false;
}

KeyRing Rekeyer::with_orders(KeyRing ring) const {
  const std::lock_guard lock(mutex_);
  const std::set named(ring.left_out.begin(), ring.left_out.end());
  std::ranges::set_difference(without_, named, std::back_inserter(ring.left_out));
  if (admitted_) {
    auto& all = ring.admitted ? *ring.admitted : ring.admitted.emplace();
    std::ranges::set_difference(*admitted_, std::set(all.begin(), all.end()),
                                std::back_inserter(all));
  }
  return ring;
}

// A leader may have stored a stage and stopped before it told all, so followers pass rings on too.
void Rekeyer::spread() {
  const KeyRing ring = site_.key.ring();
  const Index due = ring.is_settled() ? ring.stage - 1 : ring.stage;
  for (const auto& [name, greeting] : peers_.answering()) {
    if (greeting.key_stage > due || ring.leaves_out(name)) continue;
    try {
      tell_coordinator(site_.find(name).value(), ring);
    } catch (const std::exception&) {
      // `nodes` names one with a wrong key, and a leader names any that it waits for.
    }
  }
}

void Rekeyer::tell_coordinator(const CoordinatorSettings& other, const KeyRing& ring) {
  HttpsClient& peer =
      others_.try_emplace(other.name, other.api, site_.cluster, peer_token(site_.cluster))
          .first->second;
  const auto post = [&](const char* member, const std::string& value) {
    const Json body{{"from", site_.own.name}, {member, value}};
    const HttpResponse response = peer.post(std::string(kRingPath), body.dump(), kPatience);
    if (response.status != 200) fail("{}", Json::parse(response.body).value("error", ""));
    return Json::parse(response.body);
  };
  const std::string challenge = new_secret();
  if (!overlap(post("challenge", challenge), proofs_of(ring, other.name, challenge)))
    fail("it has another node.key");
  post("ring", ring.text());
}

Rekeyer::Obstacles Rekeyer::tell_coordinators(const KeyRing& ring) {
  Obstacles obstacles;
  for (const CoordinatorSettings& other : site_.others()) {
    if (with_orders(ring).leaves_out(other.name)) continue;
    try {
      tell_coordinator(other, ring);
    } catch (const std::exception& error) {
      obstacles[other.name] = error.what();
    }
  }
  return obstacles;
}

Rekeyer::Obstacles Rekeyer::tell_workers(const KeyRing& ring, const Leadership& leadership) {
  if (std::exchange(told_of_, ring) != ring) told_.clear();
  const auto workers = workers_of(leadership);
  KeyRing for_workers = ring;
  for_workers.left_out.clear();
  for_workers.admitted.reset();
  Obstacles obstacles;
  for_each_in_lanes(0, std::ssize(workers), kWorkersAtOnce, [&](Index place) {
    const leader::WorkerEntry& worker = workers[place];
    const NodeName& name = worker.name;
    const std::pair process{worker.address, worker.pid};
    const bool is_admitted =
        !ring.admitted || std::ranges::count(*ring.admitted, digest_of_machine(worker)) > 0;
    std::unique_lock lock(mutex_);
    if (ring.leaves_out(name) || without_.contains(name)) return;
    if (told_.contains(name) && told_.at(name) == process) return;
    lock.unlock();
    try {
      if (worker.state == "down") fail("it is down");
      // One that has only just returned may be several stages behind.
      tell_worker(name, worker.address, for_workers,
                  is_admitted ? ring.generation() : ring.newest_generation(),
                  is_admitted ? ring.oldest_generation() : ring.newest_generation(),
                  stop_.get_token());
      std::this_thread::sleep_for(kRestAfterAWorker);
      lock.lock();
      told_[name] = process;
      ++answers_;
    } catch (const std::runtime_error& error) {
      lock.lock();
      obstacles[name] = is_admitted || worker.state == "down"
                            ? error.what()
                            : "it has joined since the change began, and gets the new key only if "
                              "this is run again, so check that it is yours";
    }
  });
  return obstacles;
}

bool Rekeyer::are_none_awaited(Obstacles obstacles) {
  const std::lock_guard lock(mutex_);
  awaited_ = std::move(obstacles);
  return awaited_.empty();
}

}  // namespace millrace::coordinator
