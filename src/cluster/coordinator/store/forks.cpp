#include "cluster/coordinator/store/forks.hpp"

#include <algorithm>
#include <functional>

namespace millrace::coordinator {
namespace {

constexpr std::size_t kMostRestores = 100;

void add(DiskRecord& record, Index spell, const Restore& restore) {
  record.restores.emplace(spell, restore).first->second.is_vouched_for |= restore.is_vouched_for;
  if (record.restores.size() > kMostRestores) record.restores.erase(record.restores.begin());
}

bool may_have_forgotten(const DiskRecord& record, Index spell) {
  return record.restores.size() == kMostRestores && spell < record.restores.begin()->first;
}

bool is_left_behind(const DiskRecord& record, const std::string& name, Index spell,
                    const Restore& restore) {
  // 0.4.0 took only the spell.
  if (may_have_forgotten(record, spell) || record.restores.contains(spell) ||
      record.spells.contains(spell))
    return false;
  if (restore.name == name) return record.age > restore.age;
  return record.witnessed.contains(restore.name) && record.witnessed.at(restore.name) > restore.age;
}

}  // namespace

bool has_left_behind(const DiskRecord& restored, const Disks::value_type& other) {
  return std::ranges::any_of(restored.restores, [&](const auto& each) {
    return each.second.is_vouched_for &&
           is_left_behind(other.second, other.first, each.first, each.second);
  });
}

// Workers that refute a backup say nothing against a restore from before that was made.
bool has_abandoned(const DiskRecord& restored, const Disks::value_type& other) {
  DiskRecord standing = restored;
  if (restored.was_overruled)
    std::erase_if(standing.restores, [](const auto& each) { return !each.second.is_backed_up; });
  return has_left_behind(standing, other);
}

void note_restore(DiskRecord& record, const std::string& name) {
  for (auto& [spell, restore] : record.restores)
    restore.is_backed_up |= restore.is_vouched_for && !record.doubted;
  if (std::ranges::none_of(record.restores, [&](const auto& each) {
        return each.second == Restore{name, record.age};
      }))
    add(record, record.doubt, {name, record.age});
}

void vouch_for_restore(DiskRecord& record, const std::string& name) {
  for (auto& [spell, restore] : record.restores)
    if (restore.name == name) restore.is_vouched_for = true;
}

bool awaits_vouching(const DiskRecord& record, const std::string& name) {
  return std::ranges::any_of(record.restores, [&](const auto& each) {
    return each.second.name == name && !each.second.is_vouched_for;
  });
}

bool has_noted_restores(const Disks::value_type& disk, const Disks& quorum) {
  const auto& [name, record] = disk;
  for (const auto& other : quorum)
    for (const auto& [spell, restore] : other.second.restores)
      if (restore.is_vouched_for && !may_have_forgotten(record, spell) &&
          !(record.restores.contains(spell) && record.restores.at(spell).is_vouched_for))
        return false;
  return !awaits_vouching(record, name);
}

// It takes back no note of its own that it dropped with its records, or it would vouch for that.
void meet_restores(DiskRecord& record, const std::string& name, const DiskRecord& other,
                   bool share_a_quorum) {
  for (const auto& [spell, restore] : other.restores)
    if ((restore.is_vouched_for || restore.name != name) &&
        (share_a_quorum || !is_left_behind(record, name, spell, restore)))
      add(record, spell, restore);
}

void adopt_restores(DiskRecord& record, const std::string& name, const Disks& others) {
  if (std::ranges::any_of(others, std::bind_front(have_forked, Disks::value_type{name, record}))) {
    record.witnessed.clear();
    record.witnessed_vouched.clear();
    record.vouched_age = 0;
    record.key_in_use.clear();
  }
  std::erase_if(record.restores, [&](const auto& each) {
    return each.second.is_vouched_for || each.second.name == name;
  });
  for (const auto& other : others) meet_restores(record, name, other.second, true);
}

bool have_forked(const Disks::value_type& one, const Disks::value_type& other) {
  return has_left_behind(one.second, other) || has_left_behind(other.second, one);
}

Index age_seen_by(const Disks::value_type& witness, const Disks::value_type& disk) {
  const DiskAges& seen = witness.second.witnessed;
  return seen.contains(disk.first) && !have_forked(witness, disk) ? seen.at(disk.first) : 0;
}

bool is_outnumbered(const std::string& name, const Disks& disks, Index majority) {
  Index with = 0, against = 0;
  for (const auto& other : disks)
    if (other.second.age > 0 && !other.second.joining)
      ++(have_forked(*disks.find(name), other) ? against : with);
  return against > 0 && with < majority;
}

}  // namespace millrace::coordinator
