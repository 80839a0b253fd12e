#include "cluster/coordinator/store/membership.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/coordinator/store/etcd_process.hpp"

namespace millrace::coordinator {
namespace {

std::map<std::string, EtcdClient> clients_of_others(const Site& site) {
  std::map<std::string, EtcdClient> clients;
  for (const auto& other : site.others())
    clients.try_emplace(other.name, other.etcd_client, site.cluster);
  return clients;
}

std::optional<EtcdMemberInfo> entry_for(const CoordinatorSettings& coordinator, EtcdClient& etcd) {
  for (const auto& member : etcd.members())
    if (member.peer_url == url_of(coordinator.etcd_peer)) return member;
  return std::nullopt;
}

}  // namespace

bool has_taken_part(const std::pair<const std::string, Greeting>& other) {
  return other.second.disk.age > 0;
}

std::optional<std::vector<std::string>> voters_for(const Site& site,
                                                   const CoordinatorSettings& survivor,
                                                   const std::vector<EtcdMemberInfo>& listed,
                                                   const std::map<std::string, Greeting>& others) {
  // By name too, for one coordinator may have been given another's address.
  const auto is_in_its_place = [&](const CoordinatorSettings& coordinator) {
    return std::ranges::any_of(listed, [&](const EtcdMemberInfo& member) {
      return !member.learner && member.name == coordinator.name &&
             member.peer_url == url_of(coordinator.etcd_peer);
    });
  };
  if (!is_in_its_place(survivor)) return std::nullopt;
  std::vector<std::string> voters;
  for (const auto& coordinator : site.settings.coordinators)
    if (coordinator.name != survivor.name && is_in_its_place(coordinator))
      voters.push_back(coordinator.name);
  const std::size_t needed = std::ranges::count(listed, false, &EtcdMemberInfo::learner) / 2;
  if (voters.size() < needed) return std::nullopt;
  // Only an empty disk answers the call, and is doubted from then on.
  std::stable_partition(voters.begin(), voters.end(), [&](const std::string& name) {
    const auto other = others.find(name);
    return other == others.end() || !has_taken_part(*other) || other->second.disk.doubted;
  });
  voters.resize(needed);
  return voters;
}

Membership::Membership(const Site& site, EtcdClient& etcd, const Peers& peers)
    : site_(site), etcd_(etcd), peers_(peers), others_(clients_of_others(site)) {}

std::optional<std::string> Membership::reason_to_hold_back() {
  if (!has_helper()) return std::nullopt;
  const EtcdVersion own = require_safe_etcd(find_etcd());
  if (!reason_not_to_mix(own, EtcdVersion{})) return std::nullopt;  // not even with the oldest
  for (const auto& [name, greeting] : peers_.answering())
    if (greeting.ready)
      if (const auto reason =
              reason_not_to_mix(own, version_in(others_.at(name).version(), "", name)))
        return fmt::format("this coordinator's etcd is not started beside that of {}: {}", name,
                           *reason);
  return std::nullopt;
}

// etcd 3.5.1 to 3.5.19 leave promoted members as learners in the database, which 3.6 believes.
// Later versions store a member again only as it starts, so those that are upgraded last miss that.
void Membership::mend_stored_members() {
  const EtcdVersion own = require_safe_etcd(find_etcd());
  if (own >= EtcdVersion{3, 5, 20} && own < EtcdVersion{3, 6, 0})
    for (const EtcdMemberInfo& member : etcd_.members())
      if (!member.learner) etcd_.rewrite(member);
}

// Every commit and every read waits for the disk of etcd's leader, but only for the faster of its
// two followers. It is also the leader's database that a new member is given.
void Membership::hand_over_etcd() {
  const bool is_damaged = peers_.own().is_damaged();
  auto better = peers_.faster_peer();
  for (const auto& [name, other] : peers_.answering())
    if (is_damaged && other.ready && other.has_sound_entries == true) better = name;
  if (!better || !etcd_.leads()) return;
  spdlog::warn("this coordinator's disk is {}, so etcd's leadership goes to {}",
               is_damaged ? "damaged" : "slow", *better);
  if (const auto entry = entry_for(site_.find(*better).value(), etcd_)) etcd_.hand_over(entry->id);
}

bool Membership::has_helper() const {
  return std::ranges::any_of(peers_.answering(),
                             [](const auto& other) { return other.second.ready; });
}

EtcdClient& Membership::helper() {
  for (const auto& [name, greeting] : peers_.answering())
    if (greeting.ready) return others_.at(name);
  fail<Unavailable>("the other coordinators have no quorum");
}

// etcd finds that out by itself only if it knows where the others are.
bool Membership::is_dropped() try {
  EtcdClient& etcd = helper();
  const auto is_listed = [&] {
    return std::ranges::any_of(etcd.members(), [&](const EtcdMemberInfo& member) {
      return member.name == site_.own.name || member.peer_url == url_of(site_.own.etcd_peer);
    });
  };
  if (is_listed()) return false;
  etcd.require_quorum();  // brings that member's list up to date
  return !is_listed();
} catch (const Unavailable&) {
  return false;
}

// A disk that was taken for lost may yet come back, with a log that contradicts the survivor's.
void Membership::remove_absent_members() {
  std::set<std::string> present{url_of(site_.own.etcd_peer)};
  for (const auto& [name, greeting] : peers_.answering())
    present.insert(url_of(site_.find(name).value().etcd_peer));
  for (const EtcdMemberInfo& member : etcd_.members())
    if (!present.contains(member.peer_url)) etcd_.remove_member(member.id);
}

// It had another address if `cluster replace` has moved it. But so may another have that has moved
// with its records, and the quorum may rest on that one.
void Membership::remove_predecessor(EtcdClient& etcd) const {
  const auto answering = peers_.answering();
  const auto is_anothers = [&](const EtcdMemberInfo& member) {
    const auto named = answering.find(member.name);
    return (named != answering.end() && has_taken_part(*named) && !member.learner) ||
           std::ranges::any_of(site_.others(), [&](const CoordinatorSettings& other) {
             return url_of(other.etcd_peer) == member.peer_url;
           });
  };
  for (const EtcdMemberInfo& member : etcd.members())
    if (!is_anothers(member)) etcd.remove_member(member.id);
}

// A member that has moved can still call the others, and so seems well. But they cannot send it
// their database, and two such cannot reach each other.
void Membership::store_own_address(EtcdClient& etcd) const {
  const std::string url = url_of(site_.own.etcd_peer);
  const std::vector<EtcdMemberInfo> members = etcd.members();
  const auto own = std::ranges::find(members, site_.own.name, &EtcdMemberInfo::name);
  if (own == members.end() || own->learner ||
      std::ranges::count(members, url, &EtcdMemberInfo::peer_url) > 0)
    return;
  spdlog::info("this coordinator's etcd has moved from {} to {}", own->peer_url, url);
  etcd.rewrite({own->id, url});
}

void Membership::ask_for_vote() {
  if (!has_helper()) return;
  EtcdClient& etcd = helper();
  store_own_address(etcd);
  if (const auto entry = entry_for(site_.own, etcd); entry && entry->learner)
    etcd.promote(entry->id);
}

}  // namespace millrace::coordinator
