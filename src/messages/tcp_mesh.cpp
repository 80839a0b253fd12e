#include "messages/tcp_mesh.hpp"

#include <asio/posix/stream_descriptor.hpp>
#include <future>

#include "messages/line.hpp"

namespace millrace::inline messages {
namespace {

// Longer than a step, so that only buffers that no step uses are given back.
constexpr Index kTicksPerTrim = 20;
// A connection with under this fraction of the heaviest one's bytes shows latency, not speed.
constexpr Index kLightestCounted = 16;
constexpr Index kPulsesPerReport = 4;

// A seat, as a call names it.
using SeatId = std::pair<Rank, Index>;
using Lines = std::map<std::pair<Rank, Lane>, std::shared_ptr<Line>>;

Index number_for(const std::string& text) { return static_cast<Index>(checksum(bytes_of(text))); }

SeatId id_of(const Seat& seat) {
  return {seat.rank, seat.is_sole ? 0 : number_for(seat.address.text())};
}

}  // namespace

// The lines, and the thread that serves them.
class PeerLinks::Exchange {
 public:
  Exchange(const std::string& job, const Seat& own, ClusterKey key, const MeshTimes& times,
           Descriptor port)
      : job_(number_for(job)),
        own_(id_of(own)),
        times_(times),
        switchboard_(std::move(key)),
        ticker_(*switchboard_.context()),
        pulser_(*switchboard_.context()),
        passage_(*switchboard_.context()) {
    require_cipher();
    run([&] {
      if (is_passage(port)) {
        passage_.assign(port.release());
        await_passed_calls();
      } else {
        switchboard_.answer(std::move(port), std::bind_front(&Exchange::answer, this));
      }
      prefer_short_turns();
      tick();
    });
  }

  ~Exchange() {
    switchboard_.stop([this] {
      stopped_ = true;
      ticker_.cancel();
      pulser_.cancel();
      std::error_code ignored;
      passage_.close(ignored);
      for (auto& [key, line] : lines_) line->close();
    });
  }

  Rank rank() const { return own_.first; }
  const std::shared_ptr<MessagePool>& pool() const { return pool_; }
  // The present mesh's. They change only while the stepping thread waits in `run`.
  const Lines& joined() const { return joined_; }
  const Lines& shadows() const { return shadows_; }
  bool is_muted_to(Rank peer) const { return sole_hearer_ && peer != sole_hearer_; }

  void join(Mesh& mesh, Index epoch, const std::map<Rank, Seat>& peers) {
    leave(present_);
    present_ = &mesh;
    run([&] {
      epoch_ = epoch;
      quiet_.clear();
      sole_hearer_.reset();
      for (const auto& [peer, seat] : peers)
        if (peer != rank()) seat_peer(joined_, peer, seat);
    });
  }

  void add_shadow(Rank peer, const Seat& seat) {
    run([&] { seat_peer(shadows_, peer, seat); });
  }

  // Their connections go too, so that nothing which is left in one can reach a later shadow.
  void drop_shadows() {
    run([&] {
      for (const auto& [key, line] : std::exchange(shadows_, {})) line->close();
      drop_unused_lines();
    });
  }

  void promote_shadows() {
    run([&] {
      sole_hearer_.reset();
      for (const auto& [key, line] : std::exchange(shadows_, {})) {
        const auto replaced = joined_.find(key);
        if (replaced == joined_.end()) {
          line->leave();
          continue;
        }
        if (replaced->second->is_wanted()) line->want();
        std::exchange(replaced->second, line)->leave();
        line->make_vital();
      }
    });
  }

  void mute_all_but(Rank peer) {
    run([&] { sole_hearer_ = peer; });
  }

  bool is_called_by(const Seat& seat) {
    bool is_open = false;
    run([&] {
      const auto found = lines_.find({id_of(seat), Lane::bulk});
      is_open = found != lines_.end() && found->second->is_open();
    });
    return is_open;
  }

  void dismiss(Rank peer) {
    run([&] {
      for (const Lane lane : {Lane::bulk, Lane::express})
        joined_.extract({peer, lane}).mapped()->leave();
    });
  }

  void watch_pulses(OnQuiet on_change) {
    run([&] {
      on_quiet_ = std::move(on_change);
      pulse();
    });
  }

  void leave(const Mesh* mesh) {
    if (mesh != present_) return;
    present_ = nullptr;
    drop_shadows();
    run([&] {
      for (const auto& [key, line] : std::exchange(joined_, {})) line->leave();
      drop_unused_lines();
    });
  }

 private:
  // On the switchboard's thread, while the caller waits.
  void run(const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    std::future<void> done = task->get_future();
    asio::post(*switchboard_.context(), [task] { (*task)(); });
    done.get();
  }

  Purpose purpose_of(const SeatId& caller, Rank answerer, Lane lane) const {
    return {job_, caller.second, caller.first.value, answerer.value, static_cast<Index>(lane)};
  }

  const std::shared_ptr<Line>& line_to(const SeatId& seat, Lane lane) {
    std::shared_ptr<Line>& line = lines_[{seat, lane}];
    if (!line)
      line = std::make_shared<Line>(switchboard_, pool_, times_, purpose_of(own_, seat.first, lane),
                                    seat < own_);
    return line;
  }

  void seat_peer(Lines& among, Rank peer, const Seat& seat) {
    for (const Lane lane : {Lane::bulk, Lane::express}) {
      const std::shared_ptr<Line>& line = among[{peer, lane}] = line_to(id_of(seat), lane);
      line->join(*present_, epoch_, peer, seat.address, &among == &joined_);
      const auto member = joined_.find({peer, lane});
      if (member != joined_.end() && member->second->is_wanted()) line->want();
    }
  }

  void await_passed_calls() {
    passage_.async_wait(asio::posix::descriptor_base::wait_read, [this](const std::error_code&) {
      if (stopped_) return;
      try {
        while (auto call = take_call(passage_.native_handle()))
          answer(Socket(*switchboard_.context(), asio::ip::tcp::v4(), call->first.release()),
                 call->second);
      } catch (const LinkError&) {
        return;  // the worker has gone, and this process goes with it
      }
      await_passed_calls();
    });
  }

  // A caller that is in no mesh with this process may be about to join one.
  void answer(Socket socket, const Agreement& agreed) {
    const Purpose& purpose = agreed.purpose;
    const SeatId caller{Rank(purpose[2]), purpose[1]};
    const Lane lane = purpose[4] == 0 ? Lane::bulk : Lane::express;
    if (purpose == purpose_of(caller, rank(), lane))
      line_to(caller, lane)->answer(std::move(socket), agreed);
  }

  void drop_unused_lines() {
    std::erase_if(lines_, [](const auto& entry) {
      if (entry.second->is_in_use()) return false;
      entry.second->close();
      return true;
    });
  }

  void tick() {
    if (stopped_) return;
    for (const auto& [key, line] : lines_) line->tick();
    if (++ticks_ % kTicksPerTrim == 0) {
      pool_->trim();
      drop_unused_lines();
    }
    expire_after(ticker_, times_.tick);
    ticker_.async_wait([this](const std::error_code&) { tick(); });
  }

  // The next rank that it talks to, so that of any machines which vanish together, one nearly
  // always has its watcher elsewhere.
  Line* line_to_watcher() const {
    Line* first = nullptr;
    for (const auto& [key, line] : joined_) {
      if (!line->is_flowing()) continue;
      if (key.first > rank()) return line.get();
      if (first == nullptr) first = line.get();
    }
    return first;
  }

  void pulse() {
    if (stopped_) return;
    const Line* const watcher = line_to_watcher();
    std::map<Rank, double> quiet;
    for (const auto& [key, line] : joined_)
      if (const Index missed = line->pulse(line.get() == watcher); missed >= times_.quiet_pulses)
        quiet[key.first] =
            static_cast<double>(missed - missed % kPulsesPerReport) * times_.pulse.count();
    if (std::exchange(quiet_, quiet) != quiet) on_quiet_(epoch_, quiet);
    expire_after(pulser_, times_.pulse);
    pulser_.async_wait([this](const std::error_code&) { pulse(); });
  }

  Index job_;
  SeatId own_;
  MeshTimes times_;
  std::shared_ptr<MessagePool> pool_ = std::make_shared<MessagePool>();
  Switchboard switchboard_;
  asio::steady_timer ticker_;
  asio::steady_timer pulser_;
  asio::posix::stream_descriptor passage_;
  std::map<std::pair<SeatId, Lane>, std::shared_ptr<Line>> lines_;
  Mesh* present_ = nullptr;
  Index epoch_ = 0;
  Lines joined_;
  Lines shadows_;
  std::optional<Rank> sole_hearer_;
  Index ticks_ = 0;
  OnQuiet on_quiet_;
  std::map<Rank, double> quiet_;  // as it was last told
  bool stopped_ = false;
};

namespace {

class TcpMesh final : public Mesh {
 public:
  TcpMesh(std::shared_ptr<PeerLinks::Exchange> exchange, Index epoch,
          const std::map<Rank, Seat>& peers)
      : Mesh(exchange->rank(), exchange->pool()), exchange_(std::move(exchange)) {
    exchange_->join(*this, epoch, peers);
  }
  ~TcpMesh() override { exchange_->leave(this); }

  void prepare(Rank peer, Tag tag) override {
    if (peer != rank()) line_for(peer, tag).want();
  }

  Packets packets() override {
    Packets total;
    for (const auto& [key, line] : exchange_->joined()) {
      const TcpProgress progress = line->progress();
      total.sent += progress.packets_sent;
      total.bare_acknowledgements += progress.bare_acknowledgements_sent;
      total.bytes_resent += progress.bytes_resent;
    }
    return total;
  }

  // A slow machine holds up all its own connections, but only one of each peer's.
  double take_seconds_sending() override {
    usage_.resize(exchange_->joined().size());
    Index heaviest = 0;
    for (auto usage = usage_.begin(); const auto& [key, line] : exchange_->joined()) {
      auto& [total, recent] = *usage++;
      const TcpProgress before = std::exchange(total, line->progress());
      recent = {.bytes_delivered = total.bytes_delivered - before.bytes_delivered,
                .seconds_sending = total.seconds_sending - before.seconds_sending};
      heaviest = std::max(heaviest, recent.bytes_delivered);
    }
    std::optional<double> least;
    for (const auto& [total, recent] : usage_) {
      const Index bytes = recent.bytes_delivered;
      if (bytes * kLightestCounted <= heaviest) continue;
      const double as_if_heaviest =
          recent.seconds_sending * static_cast<double>(heaviest) / static_cast<double>(bytes);
      least = std::min(least.value_or(as_if_heaviest), as_if_heaviest);
    }
    return least.value_or(0);
  }

 private:
  struct LineUsage {
    TcpProgress total;
    TcpProgress recent;
  };

  void transmit(Rank to, Tag tag, Message message) override {
    if (exchange_->is_muted_to(to)) return;
    const std::pair key(to, lane_of(tag));
    const auto shadow = exchange_->shadows().find(key);
    if (shadow == exchange_->shadows().end())
      return line_for(to, tag).send(tag, std::move(message));
    if (!exchange_->joined().contains(key)) return shadow->second->send(tag, std::move(message));
    // A message is encrypted in place. The peer's goes first, since the job waits for it.
    Message copy = allocate(message.size());
    std::ranges::copy(message.bytes(), copy.bytes().begin());
    line_for(to, tag).send(tag, std::move(message));
    shadow->second->send(tag, std::move(copy));
  }

  Index peers() const override {
    Index count = 0;
    std::optional<Rank> counted;
    for (const auto& [key, line] : exchange_->joined())
      if (line->is_open() && std::exchange(counted, key.first) != key.first) ++count;
    return count;
  }

  Line& line_for(Rank peer, Tag tag) const {
    const auto found = exchange_->joined().find({peer, lane_of(tag)});
    if (found == exchange_->joined().end())
      fail<std::logic_error>("rank {} cannot reach rank {}", rank(), peer);
    return *found->second;
  }

  std::shared_ptr<PeerLinks::Exchange> exchange_;
  std::vector<LineUsage> usage_;
};

}  // namespace

PeerLinks::PeerLinks(const std::string& job, const Seat& own, ClusterKey key,
                     const MeshTimes& times, Descriptor port)
    : exchange_(std::make_shared<Exchange>(job, own, std::move(key), times, std::move(port))) {}

std::unique_ptr<Mesh> PeerLinks::join(Index epoch, const std::map<Rank, Seat>& peers) {
  return std::make_unique<TcpMesh>(exchange_, epoch, peers);
}

bool PeerLinks::is_connected() const {
  return std::ranges::all_of(exchange_->joined(), [](const auto& entry) {
    return entry.second->is_open() || !entry.second->is_wanted();
  });
}

void PeerLinks::add_shadow(Rank peer, const Seat& seat) { exchange_->add_shadow(peer, seat); }

std::optional<Rank> PeerLinks::lost_shadow() const {
  for (const auto& [key, line] : exchange_->shadows())
    if (line->is_lost()) return key.first;
  return std::nullopt;
}

void PeerLinks::drop_shadows() { exchange_->drop_shadows(); }

void PeerLinks::promote_shadows() { exchange_->promote_shadows(); }

void PeerLinks::mute_all_but(Rank peer) { exchange_->mute_all_but(peer); }

bool PeerLinks::is_called_by(const Seat& seat) const { return exchange_->is_called_by(seat); }

void PeerLinks::dismiss(Rank peer) { exchange_->dismiss(peer); }

void PeerLinks::watch_pulses(OnQuiet on_change) { exchange_->watch_pulses(std::move(on_change)); }

std::map<Rank, Seat> seats_of(const std::map<Rank, Address>& peers, bool are_sole) {
  std::map<Rank, Seat> seats;
  for (const auto& [rank, address] : peers) seats[rank] = {address, rank, are_sole};
  return seats;
}

std::unique_ptr<Mesh> make_tcp_mesh(const MeshMembership& membership, Descriptor port) {
  const Seat own{.rank = membership.rank, .is_sole = true};
  return PeerLinks(membership.job, own, membership.key, membership.times, std::move(port))
      .join(membership.attempt.value, seats_of(membership.peers, true));
}

}  // namespace millrace::inline messages
