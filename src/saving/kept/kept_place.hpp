// A place outside the cluster, in the form in which nodes store it and tell each other of it.
#pragma once

#include "messages/handshake.hpp"
#include "places/access.hpp"

namespace millrace::inline saving {

struct KeptPlace {
  std::string address;
  Bytes secrets;  // its S3Settings, encrypted with the nodes' key; empty for a folder

  static KeptPlace of(const PlaceAccess& access, const ClusterKey& key);
  // What its settings leave out is taken from this process's environment.
  PlaceAccess access(const ClusterKey& key) const;

  bool operator==(const KeptPlace&) const = default;
};

MILLRACE_HAS_JSON(KeptPlace);

}  // namespace millrace::inline saving
