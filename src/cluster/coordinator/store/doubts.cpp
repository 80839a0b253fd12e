#include "cluster/coordinator/store/doubts.hpp"

#include <algorithm>
#include <atomic>

#include "base/clock.hpp"
#include "cluster/coordinator/store/forks.hpp"

namespace millrace::coordinator {
namespace {

// A disk that is down for more starts of the others than this needs both of them to come back.
constexpr std::size_t kMostSpells = 100;

void forget_oldest_spells(DiskRecord& record) {
  while (record.spells.size() > kMostSpells)
    record.spells.erase(std::ranges::find_if(
        record.spells, [&](const Index spell) { return spell != record.doubt; }));
}

bool descends_from_its_quorum(const DiskRecord& other, const DiskRecord& doubted) {
  return std::ranges::any_of(doubted.shared_doubts, [&](const auto& shared) {
    return other.spells.contains(shared.second);
  });
}

}  // namespace

// Its name is the microsecond at which it began.
void begin_spell(DiskRecord& record) {
  static std::atomic<Index> last = 0;
  record.doubt = last = std::max(static_cast<Index>(1e6 * unix_seconds()), last + 1);
  record.spells.insert(record.doubt);
  forget_oldest_spells(record);
}

void begin_first_spell(DiskRecord& record) {
  record.was_overruled = false;
  record.spells.clear();
  record.shared_doubts.clear();
  begin_spell(record);
}

void note_quorum(DiskRecord& record, const Disks& others) {
  if (!record.doubted || !others.empty()) record.shared_doubts.clear();
  for (const auto& [name, other] : others) {
    record.spells.insert(other.spells.begin(), other.spells.end());
    if (record.doubted && other.doubt != 0) record.shared_doubts[name] = other.doubt;
    record.was_overruled |= other.was_overruled;
  }
  record.was_overruled &= record.doubted;
  forget_oldest_spells(record);
}

void note_start_beside(DiskRecord& record, const Disks& others) {
  std::map<std::string, Index> shared;
  for (const auto& [name, other] : others)
    if (descends_from_its_quorum(other, record)) shared[name] = other.doubt;
  record.shared_doubts = std::move(shared);
}

bool has_missed_verdict(const std::string& name, const Disks& disks) {
  const DiskRecord& disk = disks.at(name);
  return disk.doubted && std::ranges::any_of(disks, [&](const auto& other) {
           return !other.second.doubted && descends_from_its_quorum(other.second, disk) &&
                  !have_forked(*disks.find(name), other);
         });
}

bool is_outdated(const std::string& name, const Disks& disks) {
  return std::ranges::any_of(disks, [&](const auto& other) {
    const DiskAges& seen = other.second.witnessed_vouched;
    return !other.second.doubted && !have_forked(*disks.find(name), other) && seen.contains(name) &&
           seen.at(name) > std::max(disks.at(name).vouched_age, disks.at(name).upgraded_age);
  });
}

}  // namespace millrace::coordinator
