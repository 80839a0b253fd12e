#include "cluster/coordinator/own_key.hpp"

#include <algorithm>

#include "cluster/coordinator/credentials.hpp"

namespace millrace::coordinator {
namespace {

bool share_a_key(const Greeting& one, const Greeting& other) {
  return one.key_cluster && one.key_cluster == other.key_cluster &&
         std::abs(one.key_stage - other.key_stage) <= 1;
}

// Whether a restore has undone the change to its key: neither a worker nor the cluster's records
// have seen that key in use, and workers call with one that it has dropped. Callers alone cannot
// bring that about, so a leaked key does not.
bool is_undone(const Greeting& later, std::span<const Greeting* const> all) {
  return std::ranges::any_of(all, [&](const Greeting* earlier) {
    const auto shows_it_in_use = [&](const Greeting* each) {
      return (each->key_name == later.key_name && each->linked_workers > 0) ||
             (each->disk.key_in_use == later.key_name && each->disk.epoch >= earlier->disk.epoch);
    };
    return later.dropped_keys.contains(earlier->key_name) && earlier->linked_workers > 0 &&
           earlier->disk.origin == EpochOrigin::backup &&
           std::ranges::none_of(all, shows_it_in_use);
  });
}

std::string name_of(const std::string& lasting_secret) {
  return digest_of("dropped " + lasting_secret);
}

Path mark_of(const Site& site, const std::string& lasting_secret) {
  return site.data_folder / "dropped-keys" / name_of(lasting_secret);
}

}  // namespace

void describe_key(Greeting& own, const Site& site, std::span<const Greeting* const> others) {
  const KeyRing ring = site.key.ring();
  own.key_stage = ring.stage;
  own.key_cluster = ring.cluster;
  for (const CoordinatorSettings& each : site.settings.coordinators)
    if (ring.leaves_out(each.name)) own.key_leaves_out.insert(each.name);
  own.key_name = name_of(ring.lasting_secret(ring.generation()));
  for (const std::string& secret : ring.retired) own.dropped_keys.insert(name_of(secret));

  std::vector<const Greeting*> all(others.begin(), others.end());
  all.push_back(&own);
  // No majority makes up for that.
  const auto is_dropped = [&](const Greeting& one) {
    return is_undone(one, all) || std::ranges::any_of(all, [&](const Greeting* by) {
             return by->dropped_keys.contains(one.key_name) && !is_undone(*by, all);
           });
  };
  const auto is_of_majority = [&](const Greeting& one) {
    const auto shares = [&](const Greeting* other) { return share_a_key(one, *other); };
    return std::ranges::count_if(all, shares) >= site.majority();
  };
  const auto overrules = [&](const Greeting* other) {
    if (is_dropped(*other)) return false;
    const bool is_as_late =
        other->key_cluster == own.key_cluster && other->key_stage >= own.key_stage;
    if (share_a_key(own, *other))
      return is_as_late && other->key_leaves_out.contains(site.own.name);
    return !is_of_majority(own) && (is_as_late || is_of_majority(*other));
  };
  own.has_wrong_key = is_dropped(own) || std::ranges::any_of(others, overrules);
  own.sees_key_in_use = !own.has_wrong_key && (own.linked_workers > 0 || is_of_majority(own));
}

void remember_dropped_keys(const Site& site) {
  for (const KeyRing ring = site.key.ring(); const std::string& secret : ring.retired)
    if (const Path mark = mark_of(site, secret); !std::filesystem::exists(mark)) {
      create_folders(mark.parent_path());
      write_file_durably(mark, ByteView());
    }
}

void require_undropped_key(const Site& site) {
  const KeyRing ring = site.key.ring();
  if (std::filesystem::exists(mark_of(site, ring.lasting_secret(ring.generation()))))
    fail<BadInput>("{} holds a key that `cluster rekey` has replaced; copy node.key from a worker",
                   site.cluster.key_file().string());
}

}  // namespace millrace::coordinator
