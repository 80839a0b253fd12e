#include "saving/storage_server.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <future>

#include "base/error.hpp"
#include "saving/copy_file.hpp"
#include "saving/kept/courier.hpp"
#include "saving/rights.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

// Further callers wait in the listener's queue. A sender of copies keeps its session while it waits
// for other keepers, so those never get them all, and the queue always moves.
constexpr std::size_t kMostSessions = Intake::kPlaces + 32;
// A new caller does not count as idle for so long, since its machine may be busy.
constexpr double kGreetingSeconds = 1.5;

// A sender feeds all its holders in turn, so it can be kept from us by several silent ones.
constexpr Seconds kSessionPatience = 3 * kStoragePatience;

constexpr Seconds kSignOfLifeInterval{1};
constexpr double kBusy = std::numeric_limits<double>::infinity();

// The requests of one link.
class Conversation {
 public:
  Conversation(BlockingLink link, const NodeName& name, Store& store,
               const StorageServer::Protect& protect, Courier& courier, Intake& intake,
               const HonouredRights& rights, const ClusterKey& key, std::stop_source stop)
      : link_(std::move(link)),
        name_(name),
        store_(store),
        protect_(protect),
        courier_(courier),
        intake_(intake),
        rights_(rights),
        key_(key),
        stop_(std::move(stop)) {
    if (is_client()) lower_link_priority(link_);
  }

  void await_request() {
    link_.receive(frame_, is_client() ? kLargestClientFrame : kLargestFrame);
    if (key_.has_dropped(link_.generation())) throw AnotherKey();
  }

  void answer() {
    try {
      const StorageRequest request = parse_storage_request(frame_);
      // Machines behind address translation can share an address, and then each reaches itself.
      if (!request.addressee.empty() && request.addressee != name_)
        fail("its address leads to {}; give each worker a --host that the others can reach", name_);
      if (is_client()) require_right(*link_.identity(), request, unix_seconds(), rights_);
      if (request.verb == StorageVerb::rekey) return rekey(request.ring.value());
      if (request.verb == StorageVerb::deliver)
        return send(link_, courier_.ask(request.delivery.value()));
      const Store::Use use(store_, request.copy.shard.dataset, stop_);
      last_sign_ = monotonic_seconds();
      switch (request.verb) {
        case StorageVerb::read:
          return read(request.copy, request.runs);
        case StorageVerb::store:
          return store(request);
        case StorageVerb::protect:
          return protect(*request.task);
        case StorageVerb::deliver:
        case StorageVerb::rekey:
          break;
      }
    } catch (const LinkError&) {
      throw;
    } catch (const BadCopy& error) {
      send(link_, StorageReply{StorageOutcome::failed, error.what(), error.what()});
    } catch (const std::exception& error) {
      send(link_, StorageReply{StorageOutcome::failed, error.what()});
    }
  }

 private:
  bool is_client() const { return link_.identity() != nullptr; }

  void show_life() {
    if (stop_.stop_requested()) throw LinkError("stopped");
    if (monotonic_seconds() - last_sign_ < kSignOfLifeInterval.count()) return;
    send(link_, StorageReply{StorageOutcome::working});
    last_sign_ = monotonic_seconds();
  }

  void rekey(const KeyRing& ring) {
    key_.advance_to(ring);
    send(link_, StorageReply{StorageOutcome::done});
  }

  void read(const Copy& copy, std::span<const Range> runs) {
    const CopyReader reader(final_path(store_.folder(), copy), copy);
    reader.require(runs);
    send(link_, StorageReply{StorageOutcome::ready, "", reader.damage()});
    for (const Range& run : runs) {
      for (Index first = run.begin; first < run.end; first += kChunksInFrame) {
        frame_.resize(std::min(kChunksInFrame, run.end - first) * kChunkBytes);
        reader.read(first, frame_);
        link_.send(frame_);
      }
    }
  }

  void store(const StorageRequest& request) {
    const Copy& copy = request.copy;
    StorageReply reply{.outcome = StorageOutcome::ready, .lists_sums = copy.lists_sums};
    reply.missing = !may_exist(final_path(store_.folder(), copy));
    if (!request.is_known_bad || is_client()) {
      try {
        return vouch_for(request, verify_on_disk(store_.folder(), copy, [&] { show_life(); }));
      } catch (const BadCopy& error) {
        reply.damage = error.what();
      }
    }
    std::optional<Intake::Claim> place;
    if (request.can_call_again && !request.only_checks && !place.emplace(intake_).is_granted())
      turn_away(reply);
    std::optional<CopyWriter> writer;
    try {
      if (request.only_checks) throw BadCopy(reply.damage);
      keep_other_contents(copy);
      store_.note(copy.shard.dataset);
      write(copy, [&] {
        writer.emplace(store_.folder(), copy, is_client() ? WriteClass::other : request.purpose);
      });
    } catch (const std::runtime_error& error) {
      reply.outcome = StorageOutcome::failed;
      reply.error = error.what();
      reply.is_full = dynamic_cast<const NoRoom*>(&error) != nullptr;
    }
    send(link_, reply);
    if (!writer) return;
    receive_copy(copy, *writer);
    store_.note_sound(copy);
    send(link_, StorageReply{StorageOutcome::done});
  }

  // Senders that stall are dropped within the session's patience, so beyond that the disk has hung.
  [[noreturn]] void turn_away(StorageReply reply) {
    if (intake_.seconds_without_progress() > (kSessionPatience + kStoragePatience).count())
      fail("its disk does not answer");
    reply.outcome = StorageOutcome::busy;
    send(link_, reply);
    throw LinkError("it has no place for the copy");
  }

  // A client's right outlasts its upload, from which others' jobs may then start.
  void keep_other_contents(const Copy& copy) const {
    if (is_client() && holds_other_contents(store_.folder(), copy))
      fail("{} is here with other contents, which a client may not replace", copy.name());
  }

  void vouch_for(const StorageRequest& request, const Verified& found) {
    store_.note(request.copy.shard.dataset);
    try {
      write(request.copy, [&] { sync_name(store_.folder(), request.copy); });
    } catch (const std::runtime_error&) {
      if (!request.is_committed) throw;
    }
    store_.note_sound(found.copy);
    send(link_, StorageReply{.outcome = StorageOutcome::done,
                             .lists_sums = found.copy.lists_sums,
                             .digest = found.digest});
  }

  void receive_copy(const Copy& copy, CopyWriter& writer) {
    const Seal seal(copy);
    std::exception_ptr failure;  // the sender listens only once it has sent everything
    for (Index first = 0; first < copy.chunks(); first += chunk_count(frame_)) {
      receive_chunks(link_, copy.chunks() - first, frame_);
      show_life();
      intake_.note_progress();
      if (failure) continue;
      try {
        if (!seal.holds(first, frame_)) fail("{} was damaged on its way", copy.name());
        write(copy, [&] { writer.append(frame_); });
      } catch (const std::exception&) {
        failure = std::current_exception();
      }
    }
    if (failure) std::rethrow_exception(failure);
    keep_other_contents(copy);
    write(copy, [&] { writer.finish(); });
  }

  void write(const Copy& copy, const std::function<void()>& action) {
    try {
      action();
    } catch (const NoRoomAboveFloor&) {
      throw;
    } catch (const std::runtime_error&) {
      if (!stop_.stop_requested()) store_.note_failed_write(copy.chunks() * kPayloadBytes);
      throw;
    }
  }

  void protect(const ProtectTask& task) {
    const auto promise = std::make_shared<std::promise<ProtectResult>>();
    std::future<ProtectResult> future = promise->get_future();
    protect_(task, [promise](ProtectResult result) { promise->set_value(std::move(result)); });
    while (future.wait_for(kSignOfLifeInterval / 4) != std::future_status::ready) show_life();
    const ProtectResult result = future.get();
    send(link_, result.error.empty() ? StorageReply{StorageOutcome::done}
                                     : StorageReply{.outcome = StorageOutcome::failed,
                                                    .error = result.error,
                                                    .failed = result.failed});
  }

  BlockingLink link_;
  const NodeName& name_;
  Store& store_;
  const StorageServer::Protect& protect_;
  Courier& courier_;
  Intake& intake_;
  const HonouredRights& rights_;
  const ClusterKey& key_;
  std::stop_source stop_;
  Bytes frame_;
  double last_sign_ = 0;
};

}  // namespace

class StorageServer::Session {
 public:
  Session(StorageServer& server, Descriptor socket)
      : thread_([this, &server](Descriptor own) { run(server, std::move(own)); },
                std::move(socket)) {}
  ~Session() {
    stop();
    thread_.join();
  }

  void stop() { stop_.request_stop(); }
  bool is_over() const { return is_over_; }
  double idle_since() const { return idle_since_; }

 private:
  void run(StorageServer& server, Descriptor socket) {
    try {
      Conversation conversation(BlockingLink::accepted(std::move(socket), server.key_,
                                                       kSessionPatience, stop_.get_token()),
                                server.name_, server.store_, server.protect_, server.courier_,
                                server.intake_, server.rights_, server.key_, stop_);
      for (;;) {
        conversation.await_request();
        idle_since_ = kBusy;
        conversation.answer();
        idle_since_ = monotonic_seconds();
      }
    } catch (const std::exception&) {
      // Every link ends so, and its caller reports any failure.
      is_over_ = true;
    }
  }

  std::stop_source stop_;
  std::atomic<double> idle_since_ = monotonic_seconds() + kGreetingSeconds;
  std::atomic<bool> is_over_ = false;
  std::thread thread_;
};

StorageServer::StorageServer(NodeName name, Store& store, Descriptor listener, ClusterKey key,
                             Protect protect, Courier& courier)
    : name_(std::move(name)),
      store_(store),
      listener_(std::move(listener)),
      key_(std::move(key)),
      protect_(std::move(protect)),
      courier_(courier),
      acceptor_([this](const std::stop_token& stop) { accept_links(stop); }) {}

StorageServer::~StorageServer() {
  acceptor_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
  for (Session& session : sessions_) session.stop();
}

// Readers keep their links between requests, and connect again if they find one closed.
bool StorageServer::make_room() {
  constexpr double kLeastIdleSeconds = 0.5;
  if (sessions_.size() < kMostSessions) return true;
  const auto idlest = std::min_element(
      sessions_.begin(), sessions_.end(),
      [](const Session& a, const Session& b) { return a.idle_since() < b.idle_since(); });
  if (monotonic_seconds() - idlest->idle_since() > kLeastIdleSeconds) idlest->stop();
  return false;
}

void StorageServer::accept_links(const std::stop_token& stop) {
  constexpr int kTidyMilliseconds = 1000;
  constexpr std::chrono::milliseconds kBackOff{2};
  while (!stop.stop_requested()) {
    pollfd waiting{listener_.get(), POLLIN, 0};
    const bool has_caller = ::poll(&waiting, 1, kTidyMilliseconds) > 0;
    sessions_.remove_if([](const Session& session) { return session.is_over(); });
    if (!has_caller || stop.stop_requested()) continue;

    Descriptor socket(make_room() ? ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)
                                  : -1);
    if (!socket) {
      std::this_thread::sleep_for(kBackOff);
      continue;
    }
    try {
      sessions_.emplace_back(*this, std::move(socket));
    } catch (const std::system_error& error) {
      spdlog::warn("cannot serve a storage link: {}", error.what());
    }
  }
}

}  // namespace millrace::inline saving::storage
