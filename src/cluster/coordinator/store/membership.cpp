#include "cluster/coordinator/store/membership.hpp"

#include <spdlog/spdlog.h>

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

std::optional<std::string> reason_not_to_start_beside(const EtcdVersion& own, EtcdClient& other,
                                                      const std::string& name) {
  std::string versions;
  try {
    versions = other.versions();
  } catch (const Unavailable&) {
    if (reason_not_to_mix(own, EtcdVersion{})) throw;  // its silence could hide the oldest
    return std::nullopt;
  }
  if (auto reason = reason_not_to_mix(own, version_in(versions, R"("etcdserver":")", name)))
    return reason;
  if (versions.find("not_decided") != std::string::npos) return std::nullopt;
  return reason_not_to_go_back(own, version_in(versions, R"("etcdcluster":")", name));
}

}  // namespace

Membership::Membership(const Site& site, EtcdClient& etcd, const Peers& peers)
    : site_(site), etcd_(etcd), peers_(peers), others_(clients_of_others(site)) {}

std::optional<std::string> Membership::reason_to_hold_back() {
  if (peers_.count(&Greeting::ready) == 0) return std::nullopt;
  const EtcdVersion own = require_safe_etcd(find_etcd());
  for (const auto& [name, greeting] : peers_.answering())
    if (greeting.ready)
      if (const auto reason = reason_not_to_start_beside(own, others_.at(name), name))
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

std::optional<std::string> Membership::helper() const {
  const Index epoch = peers_.own().disk.epoch;
  for (const auto& [name, other] : peers_.answering())
    if (other.ready && other.disk.epoch == epoch) return name;
  return std::nullopt;
}

bool Membership::has_helper() const { return helper().has_value(); }

EtcdClient& Membership::etcd_of(const std::string& name) {
  return name == site_.own.name ? etcd_ : others_.at(name);
}

// etcd finds that out by itself only if it knows where the others are.
bool Membership::is_dropped() try {
  const auto name = helper();
  if (!name) return false;
  EtcdClient& etcd = etcd_of(*name);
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

// Its predecessor had another address if `cluster replace` has moved it. etcd takes one learner at
// a time, so one whose coordinator is down goes too.
bool Membership::make_way(EtcdClient& etcd) const {
  const std::vector<CoordinatorSettings> others = site_.others();
  bool is_free = true;
  for (const EtcdMemberInfo& member : etcd.members()) {
    const auto owner =
        std::ranges::find(others, member.peer_url,
                          [](const CoordinatorSettings& other) { return url_of(other.etcd_peer); });
    if (owner == others.end() || (member.learner && !peers_.answering().contains(owner->name)))
      etcd.remove_member(member.id);
    else if (member.learner)
      is_free = false;
  }
  return is_free;
}

// One that has begun an epoch after a move is still listed at its old address.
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
  const auto name = helper();
  if (!name) return;
  EtcdClient& etcd = etcd_of(*name);
  if (const auto entry = entry_for(site_.own, etcd); entry && entry->learner)
    etcd.promote(entry->id);
}

}  // namespace millrace::coordinator
