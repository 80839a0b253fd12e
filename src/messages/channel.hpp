// One connection between two solvers: a queue of messages, and the socket that they leave by.
#pragma once

#include <atomic>
#include <mutex>

#include "messages/cipher.hpp"
#include "messages/mesh.hpp"
#include "messages/switchboard.hpp"
#include "messages/tcp_tuning.hpp"

namespace millrace::inline messages {

// Mesh::new_tag never gives it. Such a message is empty, unless it is the channel's own.
inline constexpr Tag kKeepAlive{0};

// A sender writes to the socket itself, while the message is still in its cache. The switchboard's
// thread writes only what the kernel had no room for, and does all the reading.
class Channel final : public std::enable_shared_from_this<Channel>, private FrameReader::Receiver {
 public:
  enum class Loss {
    of_link,
    by_damage,  // to a message on its way here
    local,      // the fault is this machine's own, such as a lack of memory
  };

  // It hears from the channel on the switchboard's thread, and not after `close`.
  class Owner {
   public:
    virtual void on_message(Tag tag, Message message) = 0;
    virtual void on_lost(const std::string& why, Loss loss) = 0;

   protected:
    ~Owner() = default;
  };

  Channel(Owner& owner, std::shared_ptr<MessagePool> pool, Socket socket, const Agreement& agreed,
          ClusterKey key);

  // These are for any thread.
  void send(Tag tag, Message message);
  TcpProgress progress() { return progress_of(socket_.native_handle()); }

  // These are for the switchboard's thread.
  void start() { read(); }
  void close();
  // Whether any bytes have come, or gone, since the last call.
  bool take_heard();
  bool take_spoken() { return spoken_.exchange(false); }
  // Once both ends have a newer key of the cluster, mixes that into the connection's secrets.
  void follow_key();
  // Whether the peer has yet to prove any key but one that has been dropped.
  bool rests_on_dropped_key() const { return key_.has_dropped(heard_.in_use); }

 private:
  // Generations of the cluster's key, at one end.
  struct KeyNotice {
    Index newest = 0;
    Index in_use = 0;  // for the messages that follow
    bool operator==(const KeyNotice&) const = default;
  };

  void seal_and_write(Tag tag, Message message);
  void take_key_notice(Message message);
  void write();
  void resume_writing();
  void read();
  void lose(const std::string& why, Loss loss = Loss::of_link);
  std::span<std::uint8_t> begin_frame(Index size) override;
  void end_frame(Index tag) override;

  Owner* owner_;  // null once closed
  std::shared_ptr<MessagePool> pool_;
  Socket socket_;
  ClusterKey key_;
  KeyNotice told_;
  KeyNotice heard_;
  FrameReader reader_;
  MessageCipher receiving_;
  MessageSeal seal_;
  bool sealed_ = false;  // whether the next frame is the seal's message
  Message incoming_;
  Index low_water_mark_ = 1;
  Index bytes_heard_ = 0;
  std::atomic<bool> spoken_{false};

  std::mutex mutex_;
  MessageCipher sending_;
  MessageQueue outgoing_;
  std::size_t written_ = 0;  // of the first message
  bool blocked_ = false;     // until the kernel has room again, or for good
};

}  // namespace millrace::inline messages
