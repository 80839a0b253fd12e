// The cluster folder that `cluster init` makes, and that every node and client is started with.
#pragma once

#include <string>
#include <vector>

#include "base/file.hpp"
#include "messages/address.hpp"
#include "messages/cluster_key.hpp"
#include "planning/planner.hpp"

namespace millrace::inline protocol {

struct CoordinatorSettings {
  std::string name;
  std::string rack;
  Address api;    // HTTPS, for clients
  Address nodes;  // links from workers
  Address etcd_client;
  Address etcd_peer;
};

// Below the leader, and below each relay of the workers' tree.
inline constexpr Index kUsualBranches = 16;

// cluster.json. It holds no secret.
struct ClusterSettings {
  std::vector<CoordinatorSettings> coordinators;
  MachineFigures machine;
  Index branches = kUsualBranches;
};

// A user's copy needs only the settings, the authority and a token; a worker's, the settings and
// the node key.
struct ClusterFolder {
  Path path;
  Path certificates = path;  // where the authority, the certificate and its key lie

  Path settings_file() const { return path / "cluster.json"; }
  Path authority_file() const { return certificates / "ca.pem"; }  // signs the API's certificate
  Path token_file() const { return path / "token"; }               // the administrator's, at first
  Path key_file() const { return path / "node.key"; }
  // For coordinators only: what they and their etcd members show, and the digest of the
  // administrator's token.
  Path certificate_file() const { return certificates / "coordinator.pem"; }
  Path private_key_file() const { return certificates / "coordinator.key"; }
  Path administrator_file() const { return path / "administrator.sha256"; }

  // These throw BadInput if the file is missing or malformed.
  ClusterSettings settings() const;
  std::string token() const;
  ClusterKey key() const;  // a process reads it once, so that all its parts share the ring
  std::string administrator_digest() const;

  void write_settings(const ClusterSettings& settings) const;
};

MILLRACE_HAS_JSON(ClusterSettings);

}  // namespace millrace::inline protocol
