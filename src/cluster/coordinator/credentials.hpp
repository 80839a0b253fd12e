// A cluster's keys, certificates and tokens.
#pragma once

#include <string>
#include <string_view>

#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::coordinator {

// Writes every file of a cluster folder, the settings last, with the secrets readable by their
// owner only. Throws BadInput if the folder already has settings, or if these are inconsistent.
void init_cluster(const ClusterFolder& folder, const ClusterSettings& settings);

// Replaces the authority, the coordinators' certificate, which names their hosts, and the settings.
// The tokens, the node key and the cluster's identity stay.
void renew_cluster(const ClusterFolder& folder, const ClusterSettings& settings);
// Likewise replaces `token` and its digest, and nothing else.
void renew_administrators_token(const ClusterFolder& folder);

// The cluster folder, with its certificates read from a copy that this makes in `into`. A running
// coordinator and its etcd read them again and again, and must not see them being renewed.
ClusterFolder with_certificates_in(const Path& into, const ClusterFolder& folder);
// The same, but signed anew with `coordinator.key`. They accept only those made with that name.
ClusterFolder with_authority_named(const std::string& name, const Path& into,
                                   const ClusterFolder& folder);

// What ties the coordinators' disks to this cluster: the digest of its first authority.
std::string cluster_identity(const ClusterFolder& folder);

std::string new_secret();

// SHA-256 in hexadecimal. A token is stored only in this form.
std::string digest_of(std::string_view secret);

// Of ASCII letters, digits, '-', '_' and '.', and not empty.
bool is_plain_name(std::string_view text);

bool is_numeric_host(const std::string& host);

}  // namespace millrace::coordinator
