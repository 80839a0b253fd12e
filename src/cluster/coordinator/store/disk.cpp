#include "cluster/coordinator/store/disk.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <set>

#include "base/json.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"
#include "cluster/coordinator/store/file_store.hpp"
#include "cluster/coordinator/store/forks.hpp"

namespace millrace::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr Index kDiskFormat = 1;
// How far what one coordinator has stored of another's age may lag.
constexpr Index kAgeLag = 3;
constexpr std::uintmax_t kEtcdLogBytes = 66'000'000;

Path record_file(const Site& site) { return site.data_folder / "disk.json"; }
Path next_record_file(const Site& site) { return site.data_folder / "disk.json.next"; }
Path unfinished_copy(const Site& site) { return site.data_folder / "etcd.copy"; }
Path aside_folder(const Site& site) { return site.data_folder / "set-aside"; }

std::string checksum_of(Json record) {
  record.erase("checksum");
  return fmt::format("{:016x}", checksum(bytes_of(record.dump())));
}

// They take turns, so that a crash between a new stamp and its record does not look like a copy.
std::array<Path, 2> stamp_files(const Site& site) {
  return {site.data_folder / "stamp", site.data_folder / "stamp-2"};
}

// In nanoseconds, and 0 for any that the file system does not keep, or if there is no such file.
struct FileTimes {
  Index born = 0;
  Index written = 0;
  Index changed = 0;
};

FileTimes times_of(const Path& file) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_MTIME | STATX_CTIME, &status) != 0)
    return {};
  const auto count = [](const statx_timestamp& time) {
    return time.tv_sec * Index{1'000'000'000} + time.tv_nsec;
  };
  return {(status.stx_mask & STATX_BTIME) != 0 ? count(status.stx_btime) : 0,
          count(status.stx_mtime), count(status.stx_ctime)};
}

Index stamp_of(const Path& file) { return times_of(file).changed; }

// Only copying can bring that about. The contents name the birth of the file that they were written
// to. An earlier release's do not, and are dated only if the copy has kept the file's times.
bool is_younger_than_its_contents(const Path& file, Index named_birth) {
  constexpr Index kSkew = 500'000'000;     // a file server may take its times from different clocks
  constexpr Index kRounding = 10'000'000;  // but a file has only one birth
  const FileTimes times = times_of(file);
  return times.written + kSkew < times.born ||
         (named_birth != 0 && named_birth + kRounding < times.born);
}

void write_next_record(const Site& site, const DiskRecord& record) {
  fs::remove(next_record_file(site));
  File file(next_record_file(site), O_WRONLY | O_CREAT | O_EXCL);
  Json stored = record;
  stored["format"] = kDiskFormat;
  stored["born"] = times_of(file.path()).born;
  stored["checksum"] = checksum_of(stored);
  file.write_at(0, bytes_of(stored.dump() + "\n"));
  file.sync();
}

void put_next_record_in_place(const Site& site) {
  fs::rename(next_record_file(site), record_file(site));
  sync_folder(site.data_folder);
}

bool has_record_of_a_copy(const Site& site) {
  try {
    return read_disk_record(site).value_or(DiskRecord{}).stamp == kStampOfACopy;
  } catch (const std::system_error&) {
    return false;  // a new one mends that
  }
}

// In 0.3.0 a doubted disk had only its own name for the doubt, which the others stored.
void turn_doubts_into_spells(DiskRecord& record) {
  for (const auto& [name, doubt] : std::exchange(record.shared_doubts, {}))
    record.spells.insert(doubt);
  if (record.doubt == 0) return;
  record.spells.insert(record.doubt);
  record.shared_doubts[record.owner] = record.doubt;
}

// The oldest first.
std::set<Path> folders_set_aside(const Site& site) {
  std::error_code absent;
  return {fs::directory_iterator(aside_folder(site), absent), fs::directory_iterator()};
}

void move_aside(const Site& site, const Path& etcd_data) {
  const std::set<Path> earlier = folders_set_aside(site);
  const Index last = earlier.empty() ? 0 : std::atoll(earlier.rbegin()->filename().c_str());
  const Path aside = aside_folder(site) / fmt::format("{:06}", last + 1);
  create_folders(aside / kFilesFolder);
  write_file_durably(aside / record_file(site).filename(), bytes_of(read_file(record_file(site))));
  for (const auto& file : fs::directory_iterator(site.data_folder / kFilesFolder)) {
    const Path link = aside / kFilesFolder / file.path().filename();
    std::error_code failed;
    fs::create_hard_link(file, link, failed);
    if (failed && fs::exists(file)) fs::copy_file(file, link);
  }
  sync_folder(aside / kFilesFolder);
  fs::rename(etcd_data, aside / etcd_folder(site).filename());
  for (const Path& folder : {aside, site.data_folder}) sync_folder(folder);
  spdlog::warn("this coordinator's records have been set aside in {}", aside.string());
}

}  // namespace

MILLRACE_JSON(Restore, name, age, is_vouched_for, is_backed_up)
MILLRACE_JSON(DiskRecord, owner, age, witnessed, workers, joining, doubted, doubt, spells,
              shared_doubts, vouched_age, stamp, witnessed_vouched, upgraded_age, heir, restores,
              was_overruled, key_in_use)

std::optional<DiskRecord> read_disk_record(const Site& site) {
  const Path file = record_file(site);
  if (!fs::exists(file)) return std::nullopt;
  Json stored = Json::parse(read_file(file), nullptr, false);
  if (!stored.is_object() || stored["checksum"] != checksum_of(stored)) {
    spdlog::warn("{} is damaged", file.string());
    return std::nullopt;
  }
  if (stored.at("format") > kDiskFormat)
    fail<BadInput>("{} was written by a newer millrace", file.string());
  stored.emplace("vouched_age", stored.at("age"));
  auto record = stored.get<DiskRecord>();
  // 0.4.0 noted only the others' ages, so all ages up to the upgrade count as vouched for.
  if (!stored.contains("witnessed_vouched")) {
    record.witnessed_vouched = record.witnessed;
    record.upgraded_age = record.age;
  }
  if (!stored.contains("spells")) turn_doubts_into_spells(record);
  // Earlier releases made no stamp, and a copy of a running coordinator has the present one.
  if (is_younger_than_its_contents(file, stored.value("born", Index{0})))
    record.stamp = kStampOfACopy;
  return record;
}

void write_disk_record(const Site& site, const DiskRecord& record) {
  write_next_record(site, record);
  put_next_record_in_place(site);
}

bool replace_disk_record(const Site& site, const DiskRecord& last, const DiskRecord& record) {
  write_next_record(site, record);
  // Only now, since that may have taken long.
  if (last.stamp != kStampOfACopy && has_record_of_a_copy(site)) return false;
  put_next_record_in_place(site);
  return true;
}

bool is_a_copy(const Site& site, const DiskRecord& record) {
  return record.stamp != 0 && std::ranges::count(stamp_files(site), record.stamp, stamp_of) == 0;
}

Index add_stamp(const Site& site, Index beside) {
  const auto [first, second] = stamp_files(site);
  const Path& file = beside != 0 && stamp_of(first) == beside ? second : first;
  write_file_durably(file, {});
  return stamp_of(file);
}

void remove_stamps_but(const Site& site, Index kept) {
  for (const Path& file : stamp_files(site))
    if (stamp_of(file) != kept) fs::remove(file);
  sync_folder(site.data_folder);
}

std::vector<std::string> newer_disks(const std::map<std::string, DiskRecord>& disks,
                                     Index majority) {
  if (std::ranges::none_of(disks, [](const auto& disk) { return disk.second.doubted; })) return {};
  DiskAges known;  // to disks that are not doubted, which shows an old copy among those
  for (const auto& witness : disks)
    for (const auto& disk : disks)
      if (!witness.second.doubted)
        known[disk.first] = std::max(known[disk.first], age_seen_by(witness, disk));
  std::vector<std::string> names;
  for (const auto& [name, disk] : disks)
    if (!disk.doubted && !disk.joining && disk.age > 0 && disk.age >= known[name])
      names.push_back(name);
  const auto is_abandoned = [&](const std::string& name) {
    return std::ranges::any_of(disks, [&](const auto& other) {
      return other.second.doubted && has_abandoned(other.second, *disks.find(name));
    });
  };
  // A majority of them would start their etcds anyway, and those must not meet the doubted.
  if (std::ranges::count_if(names, is_abandoned) < majority) std::erase_if(names, is_abandoned);
  if (std::ssize(names) >= majority) return names;
  // One that was down while another went on has seen less.
  std::ranges::stable_sort(names, std::greater(), [&](const std::string& name) {
    Index ages = disks.at(name).vouched_age;
    for (const auto& [other, age] : disks.at(name).witnessed_vouched) ages += age;
    return ages;
  });
  for (const std::string& name : names) {
    // Backups that run without workers witness each other's ages too.
    DiskAges seen = disks.at(name).witnessed_vouched;
    seen.merge(DiskAges(disks.at(name).witnessed));
    if (std::ranges::all_of(disks, [&](const auto& other) {
          return !other.second.doubted || seen[other.first] + kAgeLag >= other.second.vouched_age ||
                 has_left_behind(other.second, *disks.find(name));
        }))
      return {name};
  }
  return {};
}

std::optional<std::string> lack_of_room(const Site& site) {
  const std::uintmax_t room = fs::space(site.data_folder).available;
  if (room >= kEtcdLogBytes) return std::nullopt;
  return fmt::format("its disk is full: {} MB are free, and etcd needs {}", room / 1'000'000,
                     kEtcdLogBytes / 1'000'000);
}

void set_aside(const Site& site) {
  if (fs::exists(etcd_folder(site) / "member" / "wal")) move_aside(site, etcd_folder(site));
}

// It is moved aside only once it is whole, so that a crash leaves no part that passes for a copy.
void set_copy_aside(const Site& site) {
  const Path copy = unfinished_copy(site);
  fs::remove_all(copy);
  fs::copy(etcd_folder(site), copy, fs::copy_options::recursive);
  for (const auto& entry : fs::recursive_directory_iterator(copy))
    File(entry.path(), O_RDONLY).sync();
  sync_folder(copy);
  move_aside(site, copy);
}

std::optional<std::string> lack_of_room_for_copy(const Site& site) {
  fs::remove_all(unfinished_copy(site));
  std::uintmax_t needed = 2 * kEtcdLogBytes;  // its last log is written anew, and another begun
  for (const auto& entry : fs::recursive_directory_iterator(etcd_folder(site)))
    if (entry.is_regular_file()) needed += entry.file_size();
  const std::uintmax_t room = fs::space(site.data_folder).available;
  if (room >= needed) return std::nullopt;
  return fmt::format("{} MB are free on its disk, and it needs {}", room / 1'000'000,
                     needed / 1'000'000);
}

void thin_set_aside(const Site& site) {
  std::set<Path> folders = folders_set_aside(site);
  if (!folders.empty() && fs::space(site.data_folder).available >= 3 * kEtcdLogBytes)
    folders.erase(std::prev(folders.end()));
  for (const Path& folder : folders) fs::remove_all(folder);
}

}  // namespace millrace::coordinator
