#include "saving/floor.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"

namespace millrace::inline saving {
namespace {

constexpr Index kBlockBytes = 4096;
constexpr Index kSectorBytes = 512;
constexpr Index kPieces = 64;

// Logs, and on a small cluster etcd, share the disk. Saves leave them this much, or 2% if less.
Index reserve_of(Index capacity) { return std::min<Index>(256 << 20, capacity / 50); }

Index missing_of_reserve(const Path& folder) {
  const std::filesystem::space_info space = std::filesystem::space(folder);
  return reserve_of(static_cast<Index>(space.capacity)) - static_cast<Index>(space.available);
}

Index size_of(const Path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_size : 0;
}

Path rest_path(const Path& folder) { return floor_path(folder) / "rest"; }

Floor look_at_rest(const Path& folder) {
  struct stat status {};
  if (::stat(rest_path(folder).c_str(), &status) != 0) return {};
  return {status.st_size, std::min<Index>(status.st_size, status.st_blocks * kSectorBytes)};
}

struct Blank {
  Path path;
  Index bytes = 0;
  std::filesystem::file_time_type written;
};

// The oldest first.
std::vector<Blank> list_blanks(const Path& folder) {
  std::vector<Blank> blanks;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(floor_path(folder), gone), end; entry != end;
       entry.increment(gone))
    if (entry->path() != rest_path(folder))
      blanks.push_back({entry->path(), size_of(entry->path()), entry->last_write_time(gone)});
  std::ranges::sort(blanks, {}, &Blank::written);
  return blanks;
}

Index bytes_of_blanks(const Path& folder) {
  Index bytes = 0;
  for (const Blank& blank : list_blanks(folder)) bytes += blank.bytes;
  return bytes;
}

// While this lives, nobody else changes the floor or takes room above it.
class FloorLock {
 public:
  explicit FloorLock(const Path& folder) : folder_(::open(folder.c_str(), O_RDONLY | O_CLOEXEC)) {
    while (::flock(folder_.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  }
  // A process that is being started may have a copy of the descriptor.
  ~FloorLock() { ::flock(folder_.get(), LOCK_UN); }

 private:
  Descriptor folder_;
};

Index largest_file() {
  rlimit limit{};
  const bool is_limited = ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  return is_limited ? static_cast<Index>(limit.rlim_cur) : std::numeric_limits<Index>::max();
}

// The functions from here on need the lock.

bool resize_rest(const Path& folder, Index bytes) {
  return ::truncate(rest_path(folder).c_str(), std::clamp<Index>(bytes, 0, largest_file())) == 0;
}

// Or all that the rest holds, if that is less. Returns whether it now holds less.
bool release(const Path& folder, Index bytes) {
  const auto [asked, held] = look_at_rest(folder);
  if (resize_rest(folder, std::max<Index>(held - bytes, 0) / kBlockBytes * kBlockBytes))
    resize_rest(folder, asked);
  return look_at_rest(folder).held < held;
}

// Workers on one file system may all have seen the same free room, and together have taken the
// reserve. Each gives back no more than the free room that it has just `taken`.
void restore_reserve(const Path& folder, Index taken) {
  if (const Index missing = std::min(missing_of_reserve(folder), taken); missing > 0)
    release(folder, missing);
}

// Returns what the rest then holds, or would if its file system could allocate.
Index fill(const Path& folder, Index freed) {
  const auto [asked, held] = look_at_rest(folder);
  if (held == asked) return held;
  const auto free = static_cast<Index>(std::filesystem::space(folder).available);
  const Index room = std::max(room_for_copies(folder), std::min(free, freed));
  const Index wanted = std::min(asked, (held + room) / kBlockBytes * kBlockBytes);
  if (wanted <= held) return held;
  if (allocate(File(rest_path(folder), O_WRONLY), wanted) && missing_of_reserve(folder) <= 0)
    return wanted;
  restore_reserve(folder, look_at_rest(folder).held - held - freed);
  return look_at_rest(folder).held;
}

// Room is free between its release and its use. So it moves in pieces, and another program that
// comes at such a moment gets only one.
Index piece_of(Index bytes) {
  return ceil_div(bytes, kPieces * kRoomBesideAFile) * kRoomBesideAFile;
}

// Cuts a file short, in so far as the rest needs its room.
void drain_into_rest(const Path& folder, const Path& path, Index size_left) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1 ||
      room_for_copies(folder) >= status.st_size)
    return;
  const Index piece = piece_of(status.st_size);
  for (Index size = status.st_size; size > size_left; fill(folder, piece)) {
    size = std::max(size - piece, size_left);
    if (::truncate(path.c_str(), size) != 0) return;
  }
}

// Gives the room of a blank or of the spare to the rest. The spare may be taken at any moment.
void dissolve(const Path& folder, const Path& path) {
  const Path own = floor_path(folder) / "dissolving";
  if (::rename(path.c_str(), own.c_str()) != 0) return void(::unlink(path.c_str()));
  resize_rest(folder, look_at_rest(folder).asked + size_of(own));
  drain_into_rest(folder, own, 0);
  const Index bytes = size_of(own);
  ::unlink(own.c_str());
  fill(folder, bytes);
}

void dissolve_blanks_until(const Path& folder, const std::function<bool()>& is_enough) {
  if (is_enough()) return;
  for (const Blank& blank : list_blanks(folder))
    if (dissolve(folder, blank.path); is_enough()) return;
}

bool hand_over(const Path& folder, Index bytes, const std::function<bool(Index)>& take) {
  const Index piece = piece_of(bytes);
  for (Index taken = 0; taken < bytes;) {
    const Index next = std::min(taken + piece, bytes);
    const bool has_released = release(folder, next - taken);
    if (take(next))
      taken = next;
    else if (!has_released)
      return false;
  }
  return true;
}

// It replaces the blank of the same place in the job's saves, unless the floor lacks room. A file
// without a final name may still be written to.
bool keep_as_blank(const Path& folder, const Path& path) {
  const auto dataset = DatasetId::parse(path.parent_path().filename().string());
  struct stat status {};
  if (!dataset || dataset->kind != DatasetKind::save || path.extension() == ".unsynced" ||
      ::lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1 ||
      status.st_blocks * kSectorBytes < status.st_size)
    return false;
  if (status.st_size > look_at_rest(folder).asked + bytes_of_blanks(folder)) return false;
  Path blank = floor_path(folder) / (dataset->job + '-' + path.filename().string());
  if (const auto [asked, held] = look_at_rest(folder); held < asked && size_of(blank) > 0)
    blank += '-' + dataset->text();
  dissolve(folder, blank);
  dissolve_blanks_until(folder, [&] { return look_at_rest(folder).asked >= status.st_size; });
  return ::rename(path.c_str(), blank.c_str()) == 0 &&
         resize_rest(folder, look_at_rest(folder).asked - status.st_size);
}

template <class Refusal>
[[noreturn]] void refuse(const Path& folder, Index bytes, std::string_view what,
                         std::string_view cause) {
  const std::filesystem::space_info space = std::filesystem::space(folder);
  const Index needed = bytes + reserve_of(static_cast<Index>(space.capacity));
  if (static_cast<Index>(space.available) >= needed)
    fail<Refusal>("the disk is full{}: there is no room for {}", cause, what);
  fail<Refusal>("the disk is full{}: {} needs {} MB to be free, and {} MB are", cause, what,
                needed / 1'000'000 + 1, space.available / 1'000'000);
}

}  // namespace

Path floor_path(const Path& folder) { return folder / "floor"; }
Path spare_path(const Path& folder) { return folder / "spare"; }

Index room_for_copies(Index free, Index capacity) {
  return std::max<Index>(free - reserve_of(capacity), 0);
}

Index room_for_copies(const Path& folder) {
  const std::filesystem::space_info space = std::filesystem::space(folder);
  return room_for_copies(static_cast<Index>(space.available), static_cast<Index>(space.capacity));
}

bool allocate(const File& file, Index bytes) {
  int result = 0;
  while ((result = ::fallocate(file.descriptor(), 0, 0, bytes)) != 0 && errno == EINTR) continue;
  return result == 0 || (errno != ENOSPC && errno != EDQUOT);
}

void take_room(const Path& folder, Index bytes, WriteClass purpose, std::string_view what,
               const std::function<bool(Index)>& take) {
  const auto takes_free_room = [&](Index owed) {
    return room_for_copies(folder) >= bytes + owed && take(bytes);
  };
  // So on a disk with room, a save waits for nobody.
  const bool has_room = purpose != WriteClass::other && takes_free_room(0);
  if (has_room && missing_of_reserve(folder) <= 0) return;

  const FloorLock lock(folder);
  if (has_room) return restore_reserve(folder, bytes);
  if (purpose == WriteClass::other && std::filesystem::exists(floor_path(folder))) {
    const auto [asked, held] = look_at_rest(folder);
    if (takes_free_room(asked - held)) return;
    refuse<NoRoomAboveFloor>(folder, bytes + asked - held, what,
                             ", but for the room of running jobs' saves");
  }
  // Free room may be of no use, as under a quota. So the floor gives all of the bytes if it can.
  if (bytes_set_aside(folder) + room_for_copies(folder) >= bytes) {
    const auto holds_all = [&] { return look_at_rest(folder).held >= bytes; };
    dissolve_blanks_until(folder, holds_all);
    if (!holds_all()) dissolve(folder, spare_path(folder));
    if (look_at_rest(folder).held + room_for_copies(folder) >= bytes &&
        hand_over(folder, bytes, take))
      return;
  }
  refuse<NoRoom>(folder, bytes, what, "");
}

void shrink_for_floor(const Path& folder, const Path& path, Index bytes) {
  const FloorLock lock(folder);
  drain_into_rest(folder, path, bytes);
}

bool take_blank(const Path& folder, const Path& path, Index bytes) {
  const FloorLock lock(folder);
  const std::vector<Blank> blanks = list_blanks(folder);
  const auto misfit = [&](const Blank& blank) { return std::abs(blank.bytes - bytes); };
  const auto best = std::ranges::min_element(blanks, {}, misfit);
  if (best == blanks.end() || misfit(*best) > bytes / 4 ||
      ::rename(best->path.c_str(), path.c_str()) != 0)
    return false;
  resize_rest(folder, look_at_rest(folder).asked + best->bytes);
  return true;
}

bool try_writing_in_floor(const Path& folder, Index bytes) {
  const FloorLock lock(folder);
  const std::vector<Blank> blanks = list_blanks(folder);
  if (bytes_set_aside(folder) < bytes ||
      (blanks.empty() && look_at_rest(folder).held < kBlockBytes))
    return false;
  File file(blanks.empty() ? rest_path(folder) : blanks.back().path, O_WRONLY);
  file.write_at(0, Bytes(kBlockBytes));
  file.sync();
  return true;
}

Index hold_floor(const Path& folder, Index asked) {
  if (asked == 0 && !std::filesystem::exists(floor_path(folder))) return 0;
  const FloorLock lock(folder);
  std::error_code full;  // then it holds less
  if (asked == 0) return std::filesystem::remove_all(floor_path(folder), full), 0;
  std::filesystem::create_directory(floor_path(folder), full);
  const Index spare = std::min(size_of(spare_path(folder)), asked);
  if (!Descriptor(::open(rest_path(folder).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666)))
    return spare;
  dissolve_blanks_until(folder, [&] { return spare + bytes_of_blanks(folder) <= asked; });
  const Index kept = spare + bytes_of_blanks(folder);
  const Index rest = std::min(asked - kept, largest_file());
  if (look_at_rest(folder).asked != rest && !resize_rest(folder, rest)) return kept;
  const Index held = fill(folder, 0);
  // What no file may hold is left to the free room.
  return kept + held + (held == rest ? std::min(asked - kept - rest, room_for_copies(folder)) : 0);
}

void remove_for_floor(const Path& folder, const Path& path) {
  std::error_code ignored;  // a later look at the disk finds whatever is left
  if (std::filesystem::exists(rest_path(folder), ignored)) try {
      if (std::filesystem::is_directory(std::filesystem::symlink_status(path)))
        for (const auto& entry : std::filesystem::directory_iterator(path))
          remove_for_floor(folder, entry.path());
      const FloorLock lock(folder);
      if (keep_as_blank(folder, path)) return;
      if (path.extension() != ".unsynced") drain_into_rest(folder, path, 0);
      struct stat status {};
      if (::lstat(path.c_str(), &status) == 0 && std::filesystem::remove(path))
        fill(folder, status.st_blocks * kSectorBytes);
    } catch (const std::system_error& error) {
      ignored = error.code();
    }
  std::filesystem::remove_all(path, ignored);
}

Index bytes_set_aside(const Path& folder) {
  return look_at_rest(folder).held + bytes_of_blanks(folder) + size_of(spare_path(folder));
}

}  // namespace millrace::inline saving
