// Answers the requests of storage_link.hpp, with one thread for each link.
#pragma once

#include <atomic>
#include <functional>

#include "saving/intake.hpp"
#include "saving/keeper.hpp"
#include "saving/rights.hpp"
#include "saving/store.hpp"

namespace millrace::inline saving::storage {

class Courier;

class StorageServer {
 public:
  using Protect = std::function<void(ProtectTask, std::function<void(ProtectResult)>)>;

  StorageServer(NodeName name, Store& store, Descriptor listener, ClusterKey key, Protect protect,
                Courier& courier);
  ~StorageServer();

  void honour_rights(Index era, double until) {
    rights_.era = era;
    rights_.until = until;
  }

 private:
  class Session;

  void accept_links(const std::stop_token& stop);
  bool make_room();

  NodeName name_;
  Store& store_;
  Descriptor listener_;
  ClusterKey key_;
  Protect protect_;
  Courier& courier_;
  Intake intake_;
  HonouredRights rights_;
  std::list<Session> sessions_;  // the acceptor's
  std::jthread acceptor_;
};

}  // namespace millrace::inline saving::storage
