// Moving fields to and from a cluster in slabs, so that none is ever held whole.
#pragma once

#include <list>
#include <mutex>

#include "cluster/client/client.hpp"
#include "files/export/export.hpp"

namespace millrace::inline client {

// The requests of one transfer, which may last for hours. Once field data has moved, it waits out
// coordinators and workers that are down. Thread-safe.
class Transfer {
 public:
  // A slab passes through a worker, a coordinator and this process in turn, so with few under way
  // each of them would mostly wait.
  static constexpr Index kLanes = 6;

  explicit Transfer(const Client& model);

  // Calls `requests` with a client that no other thread is using, and again while it throws
  // Unreachable and there is hope.
  void persist(const std::function<void(Client&)>& requests);
  // Sends or fetches field data.
  std::string carry(HttpRequest request);

 private:
  void wait_or_rethrow(const Unreachable& error);

  const Client model_;
  std::mutex mutex_;
  std::list<Client> idle_;
  std::optional<double> carried_at_;
  bool is_waiting_ = false;
};

StoredDataset open_dataset(const std::shared_ptr<Transfer>& transfer, const DatasetId& id);

// Sends u, v and w, and gives the upload's id. It goes on from an interrupted upload with the same
// `fingerprint`, which must differ whenever the field does.
std::string upload_velocity(const Client& client, const Grid& grid, ArraySource& velocity,
                            std::uint64_t fingerprint);

}  // namespace millrace::inline client
