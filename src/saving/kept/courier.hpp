// Carries out a worker's deliveries in the background.
#pragma once

#include <future>
#include <list>
#include <mutex>

#include "saving/kept/renewable_place.hpp"
#include "saving/protection_run.hpp"
#include "saving/storage_link.hpp"
#include "saving/storage_server.hpp"

namespace millrace::inline saving::storage {

// Thread-safe. Only its own threads wait for a place.
class Courier {
 public:
  Courier(Home home, Store& store, StorageServer::Protect protect);
  ~Courier();

  // How the delivery stands, as storage_link.hpp has it. A new one begins if there is room, once
  // any other that does the same has been stopped. An outcome is given only once.
  StorageReply ask(const Delivery& delivery);

 private:
  struct Trip {
    std::string token;
    std::pair<ShardId, bool> work;  // its shard, and whether it only checks that
    double asked_at = 0;
    std::stop_source stop;
    RenewablePlace place;
    std::future<StorageReply> outcome;

    bool has_ended() const { return outcome.wait_for(Seconds(0)) == std::future_status::ready; }
  };

  StorageReply run(const Delivery& delivery, const RenewablePlace& kept,
                   const std::stop_source& stop) const;
  void write(const Delivery& delivery, const RenewablePlace& kept,
             const std::stop_token& stop) const;
  void check(const Delivery& delivery, const RenewablePlace& kept,
             const std::stop_token& stop) const;
  StorageReply fetch(const Delivery& delivery, const RenewablePlace& kept,
                     const std::stop_token& stop) const;

  Home home_;
  Store& store_;
  StorageServer::Protect protect_;
  std::mutex mutex_;
  std::list<Trip> trips_;
};

}  // namespace millrace::inline saving::storage
