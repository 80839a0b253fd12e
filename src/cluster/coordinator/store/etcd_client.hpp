// The few etcd calls that a coordinator needs, through etcd's JSON gateway.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/http/https_client.hpp"

namespace millrace::coordinator {

using Values = std::map<std::string, std::string>;

// Takes those that begin with `prefix` out of `values`, and the prefix off their keys.
Values take_under(const std::string& prefix, Values& values);

// No key may be both put and removed.
struct Changes {
  std::map<std::string, std::optional<std::string>> values;  // nothing removes the key
  std::vector<std::string> removed_prefixes;
};

// A revision counts the transactions that have changed anything.
struct LookedUp {
  std::optional<std::string> value;
  Index revision = 0;  // that last changed it
  Index store_revision = 0;
};

struct EtcdMemberInfo {
  std::string id;
  std::string peer_url;
  bool learner = false;
  std::string name;  // its coordinator's, once it has started
};

// Thread-safe. Every call throws Unavailable if it gets no answer, and a change may then have been
// made or not.
//
// `get` and `list` see all that this member has answered before. They may miss other members'
// latest changes, because many versions of etcd answer reads wrongly just after a pause of their
// process.
class EtcdClient {
 public:
  EtcdClient(const Address& address, const ClusterFolder& cluster) : https_(address, cluster) {}

  LookedUp look_up(const std::string& key, Seconds patience);
  std::optional<std::string> get(const std::string& key, Seconds patience) {
    return look_up(key, patience).value;
  }
  // Misses nothing, for it passes through etcd's log as a change does.
  std::optional<std::string> get_latest(const std::string& key, Seconds patience);
  // The keys without `prefix`. Read in pages, between which they may change.
  Values list(const std::string& prefix);
  // The same, one by one, and as they were at `revision` unless that is 0.
  using Visit = std::function<void(const std::string& key, std::string value)>;
  void scan(const std::string& prefix, Index revision, const Visit& visit);
  // If `key` holds `expected` (nothing: is absent), sets it to `next` and makes `changes`, all at
  // once. Returns what `key` then holds. It `is_repeated` if an earlier call may have made it
  // unseen.
  std::optional<std::string> swap(const std::string& key, std::optional<std::string> expected,
                                  const std::string& next, const Changes& changes, Seconds patience,
                                  bool is_repeated = false);

  // A member serves once it has applied its own arrival in the cluster. A learner has no quorum.
  void require_serving();
  void require_quorum(double slowness = 1);

  // As this member last heard.
  std::vector<EtcdMemberInfo> members();
  Index count_voters();
  void remove_member(const std::string& id);
  void add_learner(const std::string& peer_url);
  // Refused until the learner has caught up.
  void promote(const std::string& id);
  // Has every member write its record of this voting one again, with that address.
  void rewrite(const EtcdMemberInfo& voter);
  // Whether this member is etcd's own leader, and making another that.
  bool leads();
  void hand_over(const std::string& id);
  // JSON that gives its own version as `etcdserver`, and that of all the members as `etcdcluster`.
  std::string versions();

 private:
  Json call(const std::string& method, const Json& request, Seconds patience);
  void disarm_quota_alarms();
  void read_pages(Json request, Index page_keys, const Visit& visit);

  HttpsClient https_;
};

// Without their ids, as the member at `peer` last heard. It needs no quorum.
std::vector<EtcdMemberInfo> members_known_to(const Address& peer, const ClusterFolder& cluster);

}  // namespace millrace::coordinator
