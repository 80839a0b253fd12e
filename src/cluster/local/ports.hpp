// Loopback ports for a local cluster's coordinators, which must know each other's in advance.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::inline local {

inline constexpr const char* kLoopback = "127.0.0.1";

// A coordinator takes this many consecutive ports.
inline constexpr int kCoordinatorPorts = 4;
CoordinatorSettings coordinator_at(std::string name, std::string rack, const Address& first);

// Keeps other clusters that start meanwhile from choosing the same ports, until it is destroyed.
class PortClaims {
 public:
  // Whether the ports from `first` are free, or become so within that time, and are now claimed.
  bool reclaim(std::uint16_t first, double patience_seconds);
  // Claims free ports below those that the kernel hands to outgoing connections.
  std::uint16_t claim_any();

 private:
  bool claim(std::uint16_t first);

  std::vector<Descriptor> claims_;
};

}  // namespace millrace::inline local
