#include "cluster/coordinator/store/disk.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <set>

#include "base/json.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"
#include "cluster/coordinator/store/etcd_wal.hpp"
#include "cluster/coordinator/store/file_store.hpp"

namespace millrace::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr Index kDiskFormat = 2;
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

// Format 1 had no epochs. It noted each start from a copy by its microsecond, and whether workers
// then vouched for it. A disk that was *doubted* had records that they had yet to accept.
void convert_format_1(const Json& stored, DiskRecord& record) {
  for (const Json& restore : stored.value("restores", Json::array()))
    if (restore.at(1).value("is_vouched_for", false))
      record.epoch = std::max(record.epoch, restore.at(0).get<Index>());
  record.pledge = record.epoch;
  record.may_be_old = stored.value("doubted", false);
  // It has promised not to start its etcd again, and has all that it ever stored.
  if (!stored.value("heir", "").empty()) ++record.pledge;
}

void sync_all(const Path& folder) {
  for (const auto& entry : fs::recursive_directory_iterator(folder))
    File(entry.path(), O_RDONLY).sync();
  for (const Path& each : {folder, folder.parent_path()}) sync_folder(each);
}

// etcd makes that in advance, and again at each start.
void drop_next_log(const Path& etcd_data) {
  for (const char* name : {"0.tmp", "1.tmp"}) fs::remove(etcd_data / "member" / "wal" / name);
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
  drop_next_log(etcd_data);
  fs::rename(etcd_data, aside / etcd_folder(site).filename());
  for (const Path& folder : {aside, site.data_folder}) sync_folder(folder);
  spdlog::warn("this coordinator's records have been set aside in {}", aside.string());
}

}  // namespace

MILLRACE_JSON(LastChange, epoch, kind, term, sequence)
MILLRACE_JSON_ENUM(EpochOrigin, {EpochOrigin::majority, "majority"},
                   {EpochOrigin::survivor, "survivor"}, {EpochOrigin::backup, "backup"})
MILLRACE_JSON(DiskRecord, owner, epoch, origin, pledge, age, witnessed, progress, may_be_old,
              joining, founding, address, workers, stamp, key_in_use)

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
  auto record = stored.get<DiskRecord>();
  if (stored.at("format") == 1) convert_format_1(stored, record);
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

bool has_etcd_data(const Site& site) { return fs::exists(etcd_folder(site) / "member" / "wal"); }

std::optional<LastChange> progress_of_records(const Site& site, const DiskRecord& record) try {
  const LogEnd end = end_of_wal(site);
  const LastChange known = end.changed.or_else(record.progress);
  if (known != LastChange{} || !end.has_earlier_head) return known;
  if (record.may_be_old) return LastChange{.term = end.term, .sequence = end.index};
  return LastChange{record.epoch, LastChange::kFromLog, end.term, end.index};
} catch (const std::runtime_error& error) {
  spdlog::warn("{}", error.what());
  return std::nullopt;
}

std::optional<std::string> lack_of_room(const Site& site) {
  const std::uintmax_t room = fs::space(site.data_folder).available;
  if (room >= kEtcdLogBytes) return std::nullopt;
  return fmt::format("its disk is full: {} MB are free, and etcd needs {}", room / 1'000'000,
                     kEtcdLogBytes / 1'000'000);
}

void set_aside(const Site& site) {
  if (has_etcd_data(site)) move_aside(site, etcd_folder(site));
}

// It is moved aside only once it is whole, so that a crash leaves no part that passes for a copy.
void set_copy_aside(const Site& site) {
  const Path copy = unfinished_copy(site);
  fs::remove_all(copy);
  drop_next_log(etcd_folder(site));
  fs::copy(etcd_folder(site), copy, fs::copy_options::recursive);
  sync_all(copy);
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

bool has_records_aside(const Site& site) {
  const std::set<Path> folders = folders_set_aside(site);
  return !folders.empty() && has_etcd_data({.data_folder = *folders.rbegin()});
}

void take_back_records(const Site& site) {
  const Path aside = *folders_set_aside(site).rbegin();
  fs::remove_all(etcd_folder(site));
  fs::copy(etcd_folder({.data_folder = aside}), etcd_folder(site), fs::copy_options::recursive);
  sync_all(etcd_folder(site));
  fs::copy(aside / kFilesFolder, site.data_folder / kFilesFolder,
           fs::copy_options::recursive | fs::copy_options::skip_existing);
  sync_all(site.data_folder / kFilesFolder);
}

void thin_set_aside(const Site& site) {
  std::set<Path> folders = folders_set_aside(site);
  if (!folders.empty() && fs::space(site.data_folder).available >= 3 * kEtcdLogBytes)
    folders.erase(std::prev(folders.end()));
  for (const Path& folder : folders) fs::remove_all(folder);
}

}  // namespace millrace::coordinator
