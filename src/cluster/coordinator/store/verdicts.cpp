#include "cluster/coordinator/store/verdicts.hpp"

#include "cluster/coordinator/store/membership.hpp"

namespace millrace::coordinator {

// One that was down at the verdict merely lags, unless it is to go on by itself. A copy that
// another disk shows to be outdated is doubted, just as if the workers had shown that.
Disks disks_after_verdicts(const Peers& peers) {
  const Greetings greetings = peers.answering_and_own();
  Disks stored;
  for (const auto& [name, greeting] : greetings) stored[name] = greeting.disk;
  Disks disks = stored;
  for (const auto& [name, greeting] : greetings) {
    if (!greeting.sole_survivor && has_missed_verdict(name, stored)) disks[name].doubted = false;
    if (greeting.is_copy && is_outdated(name, stored))
      disks[name].doubted = disks[name].was_overruled = true;
  }
  return disks;
}

// One that has just given way is empty, but may still say that it is ready.
bool have_undoubted_quorum(const Peers& peers, const Disks& disks) {
  return std::ranges::any_of(peers.answering(), [&](const auto& other) {
    const auto disk = disks.find(other.first);
    return other.second.ready && has_taken_part(other) && disk != disks.end() &&
           !disk->second.doubted;
  });
}

// An outdated copy does so even if it was off for the moment in which the newer disk prevailed.
bool must_give_way(const Site& site, const Peers& peers) {
  const bool is_only_outdated = !peers.own().disk.doubted;
  const auto takes_its_place = [&](const Greeting& other) {
    return other.prevails || (is_only_outdated && other.sole_survivor && !other.disk.doubted);
  };
  return peers.count(takes_its_place) > 0 && disks_after_verdicts(peers).at(site.own.name).doubted;
}

}  // namespace millrace::coordinator
