// One lane between this rank and another: a queue of messages, and the socket that they leave by.
#pragma once

#include <atomic>
#include <mutex>

#include "messages/mesh.hpp"
#include "messages/seal.hpp"
#include "messages/switchboard.hpp"
#include "messages/tcp_tuning.hpp"

namespace millrace::inline messages {

// A sender writes to the socket itself, while the message is still in its cache. The switchboard's
// thread writes only what the kernel had no room for, and does all the reading.
class Channel final : private FrameReader::Receiver {
 public:
  Channel(Mesh& mesh, Rank peer, asio::io_context& context)
      : mesh_(mesh), peer_(peer), socket_(context) {}

  // These are for any thread. Messages wait in the queue until the channel is open.
  void send(Tag tag, Message message);
  bool is_open() const { return open_; }
  TcpProgress progress() { return open_ ? progress_of(socket_.native_handle()) : TcpProgress{}; }

  // These are for the switchboard's thread.
  void open(Socket socket);
  void close();
  void send_keep_alive() { send(kKeepAlive, mesh_.allocate(0)); }
  // Whether any bytes have come, or gone, since the last call.
  bool take_heard();
  bool take_spoken() { return spoken_.exchange(false); }

 private:
  static constexpr Tag kKeepAlive{0};

  void write();
  void resume_writing();
  void read();
  void lose(const std::string& why);
  std::span<std::uint8_t> begin_frame(Index size) override;
  void end_frame(Index tag) override;

  Mesh& mesh_;
  Rank peer_;
  Socket socket_;
  std::optional<FrameReader> reader_;
  Seal seal_;
  bool sealed_ = false;  // whether the next frame is the seal's message
  Message incoming_;
  Index low_water_mark_ = 1;
  Index bytes_heard_ = 0;
  std::atomic<bool> spoken_{false};
  std::atomic<bool> open_{false};

  std::mutex mutex_;
  MessageQueue outgoing_;
  std::size_t written_ = 0;  // of the first message
  bool blocked_ = false;     // until the kernel has room again
};

}  // namespace millrace::inline messages
