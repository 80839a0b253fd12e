// What tells the folder of a local cluster from a copy of it, which has the same keys and ports.
#pragma once

#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::inline protocol {

// Only a local cluster's folder has both.
inline constexpr const char* kShapeFile = "local.json";
inline constexpr const char* kNodesFolder = "nodes";

// A client sends its folder's identity in that header, and a coordinator that has another answers
// with that status.
inline constexpr const char* kFolderHeader = "Millrace-Folder";
inline constexpr int kMisdirected = 421;

// It stays if the folder is renamed. Empty for any other kind of folder, such as a user's.
std::string local_identity(const ClusterFolder& folder);

}  // namespace millrace::inline protocol
