// Either of two ranks may call the other. The one that is called accepts by sending a keep-alive,
// and refuses by hanging up. If both call at once, the lower rank's call is the one accepted.
#include "messages/tcp_mesh.hpp"

#include <asio/read.hpp>
#include <set>

#include "messages/channel.hpp"

namespace millrace::inline messages {
namespace {

constexpr Seconds kFirstRedial{0.01};
// Longer than a step, so that only buffers that no step uses are given back.
constexpr Index kTicksPerTrim = 20;
// A connection with under this fraction of the heaviest one's bytes shows latency, not speed.
constexpr Index kLightestCounted = 16;

class TcpMesh final : public Mesh {
 public:
  TcpMesh(const MeshMembership& membership, Descriptor listener)
      : Mesh(membership.rank, std::make_shared<MessagePool>()),
        job_(static_cast<Index>(checksum(bytes_of(membership.job)))),
        attempt_(membership.attempt),
        times_(membership.times),
        switchboard_(membership.key),
        ticker_(context()) {
    for (const auto& [peer, address] : membership.peers) {
      if (peer == rank()) continue;
      for (const Lane lane : {Lane::bulk, Lane::express})
        lines_.try_emplace({peer, lane}, *this, peer, lane, address);
    }
    asio::post(context(), [this, listener = std::move(listener)]() mutable {
      switchboard_.answer(std::move(listener), std::bind_front(&TcpMesh::answer, this));
      prefer_short_turns();
      tick();
    });
  }

  ~TcpMesh() override {
    switchboard_.stop([this] {
      stopped_ = true;
      ticker_.cancel();
      for (auto& [key, line] : lines_) {
        std::error_code ignored;
        line.calling.close(ignored);
        line.redial.cancel();
        line.channel.close();
      }
    });
  }

  void prepare(Rank peer, Tag tag) override {
    if (peer != rank()) wanted_line(peer, tag);
  }

  Packets packets() override {
    Packets total;
    for (auto& [key, line] : lines_) {
      const TcpProgress progress = line.channel.progress();
      total.sent += progress.packets_sent;
      total.bare_acknowledgements += progress.bare_acknowledgements_sent;
      total.bytes_resent += progress.bytes_resent;
    }
    return total;
  }

  // A slow machine holds up all its own connections, but only one of each peer's.
  double take_seconds_sending() override {
    Index heaviest = 0;
    for (auto& [key, line] : lines_) {
      const TcpProgress before = std::exchange(line.total, line.channel.progress());
      line.recent = {.bytes_delivered = line.total.bytes_delivered - before.bytes_delivered,
                     .seconds_sending = line.total.seconds_sending - before.seconds_sending};
      heaviest = std::max(heaviest, line.recent.bytes_delivered);
    }
    std::optional<double> least;
    for (const auto& [key, line] : lines_) {
      const Index bytes = line.recent.bytes_delivered;
      if (bytes * kLightestCounted <= heaviest) continue;
      const double as_if_heaviest =
          line.recent.seconds_sending * static_cast<double>(heaviest) / static_cast<double>(bytes);
      least = std::min(least.value_or(as_if_heaviest), as_if_heaviest);
    }
    return least.value_or(0);
  }

 private:
  // A channel, and what it takes to open it and to know that its peer is alive.
  struct Line {
    Line(TcpMesh& mesh, Rank to, Lane which, Address where)
        : peer(to),
          lane(which),
          address(std::move(where)),
          channel(mesh, to, mesh.context()),
          calling(mesh.context()),
          redial(mesh.context()) {}

    Rank peer;
    Lane lane;
    Address address;
    Channel channel;
    std::atomic<bool> wanted{false};
    Socket calling;  // authenticated, and waiting to be accepted
    FrameHeader acceptance;
    asio::steady_timer redial;
    Seconds redial_delay = kFirstRedial;
    std::string last_failure = "no answer";
    Index silent_ticks = 0;
    Index idle_ticks = 0;
    TcpProgress total;  // these two are the stepping thread's
    TcpProgress recent;
  };

  asio::io_context& context() const { return *switchboard_.context(); }

  void transmit(Rank to, Tag tag, Message message) override {
    wanted_line(to, tag).channel.send(tag, std::move(message));
  }

  Index peers() const override {
    Index count = 0;
    std::optional<Rank> counted;
    for (const auto& [key, line] : lines_) {
      if (!line.channel.is_open()) continue;
      if (std::exchange(counted, line.peer) != line.peer) ++count;
    }
    return count;
  }

  Line& wanted_line(Rank peer, Tag tag) {
    const auto found = lines_.find({peer, lane_of(tag)});
    if (found == lines_.end()) fail<std::logic_error>("rank {} cannot reach rank {}", rank(), peer);
    Line& line = found->second;
    if (!line.wanted && !line.wanted.exchange(true))
      asio::post(context(), [this, &line] { call(line); });
    return line;
  }

  Purpose purpose_of(Rank caller, Rank answerer, Lane lane) const {
    return {job_, attempt_.value, caller.value, answerer.value, static_cast<Index>(lane)};
  }

  bool settled(const Line& line) const { return stopped_ || line.channel.is_open(); }

  void call(Line& line) {
    if (settled(line)) return;
    in_use_.insert(&line);
    switchboard_.call(line.address, purpose_of(rank(), line.peer, line.lane), std::nullopt,
                      [this, &line](Socket socket, const std::string& error) {
                        if (!error.empty()) return call_later(line, error);
                        line.calling = std::move(socket);
                        await_acceptance(line);
                      });
  }

  void await_acceptance(Line& line) {
    asio::async_read(line.calling, asio::buffer(line.acceptance.bytes().data(), kFrameHeaderBytes),
                     [this, &line](const std::error_code& error, std::size_t) {
                       Socket socket = std::move(line.calling);
                       if (error) return call_later(line, "it is not running this attempt");
                       if (!settled(line)) line.channel.open(std::move(socket));
                     });
  }

  void call_later(Line& line, const std::string& failure) {
    if (settled(line)) return;
    line.last_failure = failure;
    expire_after(line.redial, line.redial_delay);
    line.redial_delay = std::min(2 * line.redial_delay, times_.tick / 2);
    line.redial.async_wait([this, &line](const std::error_code&) { call(line); });
  }

  void answer(Socket socket, const Purpose& purpose) {
    const Rank caller(purpose[2]);
    const Lane lane = purpose[4] == 0 ? Lane::bulk : Lane::express;
    const auto found = lines_.find({caller, lane});
    if (found == lines_.end() || purpose != purpose_of(caller, rank(), lane)) return;
    Line& line = found->second;
    if (settled(line) || (line.wanted && rank() < caller)) return;
    // Eight bytes always fit in a new connection.
    std::error_code error;
    socket.send(asio::buffer(FrameHeader().bytes().data(), kFrameHeaderBytes), 0, error);
    if (error) return;
    in_use_.insert(&line);
    line.channel.open(std::move(socket));
  }

  void tick() {
    if (stopped_) return;
    for (Line* line : in_use_) watch(*line);
    if (++ticks_ % kTicksPerTrim == 0) pool().trim();
    expire_after(ticker_, times_.tick);
    ticker_.async_wait([this](const std::error_code&) { tick(); });
  }

  void watch(Line& line) {
    line.silent_ticks = line.channel.take_heard() ? 0 : line.silent_ticks + 1;
    const double silence = static_cast<double>(line.silent_ticks) * times_.tick.count();
    if (!line.channel.is_open()) {
      if (line.silent_ticks >= times_.first_contact_ticks)
        abort(fmt::format("could not reach rank {} in {:g} s: {}", line.peer, silence,
                          line.last_failure),
              line.peer);
      return;
    }
    if (line.silent_ticks >= times_.silence_ticks)
      abort(fmt::format("heard nothing from rank {} for {:g} s", line.peer, silence), line.peer);
    line.idle_ticks = line.channel.take_spoken() ? 0 : line.idle_ticks + 1;
    if (line.idle_ticks >= times_.keep_alive_ticks) line.channel.send_keep_alive();
  }

  Index job_;
  Attempt attempt_;
  MeshTimes times_;
  Switchboard switchboard_;
  asio::steady_timer ticker_;
  std::map<std::pair<Rank, Lane>, Line> lines_;
  std::set<Line*> in_use_;
  Index ticks_ = 0;
  bool stopped_ = false;
};

}  // namespace

std::unique_ptr<Mesh> make_tcp_mesh(const MeshMembership& membership, Descriptor listener) {
  return std::make_unique<TcpMesh>(membership, std::move(listener));
}

}  // namespace millrace::inline messages
