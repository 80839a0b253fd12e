// The connections of the HTTPS server: how long each may take, and which gives way to a new one.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "base/clock.hpp"
#include "base/file.hpp"

namespace millrace::coordinator {

struct Caller {
  std::string name;                  // empty unless it has shown a valid token
  std::function<bool()> is_revoked;  // if that token can be; asked from any thread
};

// Thread-safe.
class Connection {
 public:
  using Serve = std::function<void(Connection&)>;

  // Runs `serve` on a thread of its own.
  Connection(Descriptor socket, Serve serve);

  int socket() const { return socket_.get(); }
  // It is closed that long from now, unless this is called again.
  void allow(double seconds) { deadline_ = monotonic_seconds() + seconds; }
  // Of its latest request.
  void set_caller(Caller caller);
  Caller caller() const;
  std::stop_token dismissed() const { return dismissal_.get_token(); }

  void close();
  // If its time is up, or its token has been revoked.
  void close_if_due();
  bool has_finished() const { return has_finished_; }

 private:
  Descriptor socket_;
  std::atomic<double> deadline_ = std::numeric_limits<double>::infinity();
  std::stop_source dismissal_;
  std::atomic<bool> has_finished_ = false;
  mutable std::mutex mutex_;
  Caller caller_;
  std::jthread thread_;
};

// For one thread.
class Connections {
 public:
  // Closes them all, and waits for their threads.
  ~Connections();

  // Throws if there is no room for it, and none can be made.
  void add(Descriptor socket, const Connection::Serve& serve);
  // At least once a second.
  void tend();

 private:
  Connection* first_to_give_way();

  std::list<Connection> all_;
  double checked_at_ = 0;
};

}  // namespace millrace::coordinator
