// Takes the administrator's order to restore, for which there is no leader and no quorum.
#pragma once

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

inline constexpr std::string_view kRestorePath = "/v1/restore";

// Thread-safe.
class Restores {
 public:
  Restores(const Site& site, Peers& peers) : site_(site), peers_(peers) {}

  enum class Outcome {
    done,
    pending,   // the client asks each coordinator again
    declined,  // a restore is needed, but the request's condition does not hold
  };

  Outcome ask(const IncomingRequest& request);
  // Gives the order if every coordinator answers, and they wait for a restore from this one.
  void follow_advice();

 private:
  const Site& site_;
  Peers& peers_;
  std::mutex mutex_;
  std::optional<std::string> taken_;  // the key of the last request that gave an order
};

}  // namespace millrace::coordinator
