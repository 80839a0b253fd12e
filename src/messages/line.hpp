// One lane between this solver and another, which outlives their meshes. It opens a connection when
// one is wanted, and knows whether the peer is alive. Internal to this layer.
//
// Each end announces the epoch of the mesh that it has joined. Messages flow only while the two
// agree, so nothing that is left of one mesh can reach the next. Until they agree, a connection
// that fails is only made again, since the peer may be a process that is about to be replaced.
#pragma once

#include "messages/channel.hpp"
#include "messages/tcp_mesh.hpp"

namespace millrace::inline messages {

// Apart from `send`, `want`, `is_open`, `is_lost` and `progress`, its methods are for the
// switchboard's thread.
class Line final : public std::enable_shared_from_this<Line>, private Channel::Owner {
 public:
  // `purpose` is for its own calls. If both ends call at once, the one that `yields` answers.
  Line(Switchboard& switchboard, std::shared_ptr<MessagePool> pool, const MeshTimes& times,
       const Purpose& purpose, bool yields);

  // From now on it serves `mesh`, in which the other end is `peer`. Unless it `is_vital`, its
  // failure leaves the mesh whole.
  void join(Mesh& mesh, Index epoch, Rank peer, const Address& address, bool is_vital = true);
  void make_vital();
  bool is_lost() const { return lost_; }
  void leave();
  void close();

  // Messages wait until the other end has joined the same epoch.
  void send(Tag tag, Message message);
  // Opens the connection if need be, and watches it.
  void want();
  bool is_wanted() const { return wanted_; }
  bool is_open() const { return open_; }
  TcpProgress progress();

  // Takes the other end's call, unless its own is the one to keep.
  void answer(Socket socket, const Agreement& agreed);
  void tick();
  // Sends a pulse if the peer `is_watcher`, or says that they have ended. Returns how many the peer
  // has missed in a row, of any that it sends this way, since it last answered a call.
  Index pulse(bool is_watcher);
  bool is_flowing() const { return flowing_; }
  bool is_in_use() const { return mesh_ != nullptr || open_; }

 private:
  void call();
  void await_acceptance(const Agreement& agreed);
  void call_later(const std::string& failure);
  void knock();
  void open(Socket socket, const Agreement& agreed);
  void hang_up();
  void announce();
  void flow_if_agreed();
  void fail(const std::string& why, std::optional<Rank> suspect, bool by_damage = false);
  void give_up(const MeshBroken& failure);
  void on_message(Tag tag, Message message) override;
  void on_lost(const std::string& why, Channel::Loss loss) override;

  Switchboard& switchboard_;
  std::shared_ptr<MessagePool> pool_;
  MeshTimes times_;
  Purpose purpose_;
  bool yields_;

  Mesh* mesh_ = nullptr;
  Index epoch_ = 0;
  Rank peer_;
  Address address_;
  std::optional<Index> peers_epoch_;
  std::atomic<bool> wanted_{false};
  std::atomic<bool> open_{false};
  bool failed_ = false;  // the connection stays until the mesh is left, so as to accuse only once
  bool is_vital_ = true;
  std::atomic<bool> lost_{false};  // it has failed while it was not vital, and drops what is sent
  std::string why_lost_;

  bool is_calling_ = false;  // until a call succeeds, or there is no more need
  Socket calling_;           // authenticated, and waiting to be accepted
  FrameHeader acceptance_;
  asio::steady_timer redial_;
  Seconds redial_delay_{};
  std::string last_failure_;
  Index silent_ticks_ = 0;
  Index idle_ticks_ = 0;
  Index outdated_ticks_ = 0;  // for which the connection has rested on a dropped key
  bool sends_pulses_ = false;
  bool hears_pulses_ = false;
  Index missed_pulses_ = 0;
  Index bytes_at_last_pulse_ = 0;

  std::shared_ptr<Channel> channel_;  // fixed while `flowing_`
  std::atomic<bool> flowing_{false};
  std::mutex mutex_;
  std::vector<std::pair<Tag, Message>> held_;
};

}  // namespace millrace::inline messages
