// The requests that move data to or from a cluster.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "cluster/client/client.hpp"
#include "messages/tls.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline client {

// One transfer, which may last for hours. Once field data has moved, it waits out coordinators and
// workers that are down. Thread-safe.
class Transfer {
 public:
  explicit Transfer(const Client& model);
  ~Transfer();

  // Calls `requests` with a client that no other thread is using, and again while it throws
  // Unreachable and there is hope.
  void persist(const std::function<void(Client&)>& requests);
  // Sends or fetches field data through a coordinator.
  std::string carry(HttpRequest request);
  // Field data has moved some other way. Throws if the command has been told to give up.
  void note_progress();

  // Whether a worker is known to answer this machine. Until one has, it calls a few of these now
  // and then, in the background.
  bool reaches_workers(const Directory& directory, const TlsKey& right);

 private:
  void wait_or_rethrow(const Unreachable& error);
  void call_workers(const Directory& directory, const TlsKey& right, const std::stop_token& stop);

  const Client model_;
  std::mutex mutex_;
  std::list<Client> idle_;
  std::optional<double> carried_at_;
  bool is_waiting_ = false;

  std::condition_variable called_;
  bool is_direct_ = false;
  bool is_calling_ = false;
  double relay_after_ = 0;
  double call_again_at_ = 0;
  std::stop_source stop_calling_;
  std::jthread caller_;
};

}  // namespace millrace::inline client
