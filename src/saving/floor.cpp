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

// Logs, and on a small cluster etcd, share the disk. Saves leave them this much, or 2% if less.
Index reserve_of(Index capacity) { return std::min<Index>(256 << 20, capacity / 50); }

Index size_of(const Path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_size : 0;
}

// Of the floor's file alone.
Floor look_at_floor(const Path& folder) {
  struct stat status {};
  if (::stat(floor_path(folder).c_str(), &status) != 0) return {};
  return {status.st_size, std::min<Index>(status.st_size, status.st_blocks * kSectorBytes)};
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

bool resize(const File& file, Index bytes) { return ::ftruncate(file.descriptor(), bytes) == 0; }

// With the lock. Returns false if the floor holds too little.
bool release(const Path& folder, Index bytes) {
  const auto [asked, held] = look_at_floor(folder);
  if (held == 0 || held < bytes) return false;
  const File file(floor_path(folder), O_WRONLY);
  const Index rest = std::max<Index>(held - bytes - kRoomBesideAFile, 0);
  return resize(file, rest / kBlockBytes * kBlockBytes) && resize(file, asked);
}

// With the lock. Returns what the file then holds, or would if its file system could allocate.
Index fill(const Path& folder, Index freed) {
  const auto [asked, held] = look_at_floor(folder);
  if (held == asked) return held;
  const auto free = static_cast<Index>(std::filesystem::space(folder).available);
  const Index room = std::max(room_for_copies(folder), std::min(free, freed));
  const Index wanted = std::min(asked, (held + room) / kBlockBytes * kBlockBytes);
  if (wanted <= held) return held;
  return allocate(File(floor_path(folder), O_WRONLY), wanted) ? wanted : look_at_floor(folder).held;
}

Index largest_file() {
  rlimit limit{};
  const bool is_limited = ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  return is_limited ? static_cast<Index>(limit.rlim_cur) : std::numeric_limits<Index>::max();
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
               const std::function<bool()>& take) {
  const auto takes_free_room = [&](Index owed) {
    return room_for_copies(folder) >= bytes + owed && take();
  };
  // So on a disk with room, a save waits for nobody.
  if (purpose != WriteClass::other && takes_free_room(0)) return;

  const FloorLock lock(folder);
  if (purpose == WriteClass::other && std::filesystem::exists(floor_path(folder))) {
    const auto [asked, held] = look_at_floor(folder);
    if (takes_free_room(asked - held)) return;
    refuse<NoRoomAboveFloor>(folder, bytes + asked - held, what,
                             ", but for the room of running jobs' saves");
  }
  // Free room may be of no use, as under a quota. So the floor gives all of the bytes if it can.
  const auto takes_floor = [&] {
    const Index held = look_at_floor(folder).held;
    if (held == 0) return takes_free_room(0);
    return held + room_for_copies(folder) >= bytes && release(folder, std::min(held, bytes)) &&
           take();
  };
  if (takes_floor()) return;
  if (const Index spare = size_of(spare_path(folder));
      std::filesystem::remove(spare_path(folder))) {
    if (const auto [asked, held] = look_at_floor(folder); asked + held > 0)
      if (resize(File(floor_path(folder), O_WRONLY), std::min(asked + spare, largest_file())))
        fill(folder, spare);
    if (takes_floor()) return;
  }
  fill(folder, bytes);
  refuse<NoRoom>(folder, bytes, what, "");
}

Index hold_floor(const Path& folder, Index asked) {
  const Path path = floor_path(folder);
  if (asked == 0 && !std::filesystem::exists(path)) return 0;
  const FloorLock lock(folder);
  if (asked == 0) return std::filesystem::remove(path), 0;
  const Index spare = std::min(size_of(spare_path(folder)), asked);
  const Index rest = std::min(asked - spare, largest_file());
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (!file || (size_of(path) != rest && ::ftruncate(file.get(), rest) != 0)) return spare;
  const Index held = fill(folder, 0);
  // What no file may hold is left to the free room.
  return spare + held +
         (held == rest ? std::min(asked - spare - rest, room_for_copies(folder)) : 0);
}

void remove_for_floor(const Path& folder, const Path& path) {
  std::error_code ignored;  // a later look at the disk finds whatever is left
  const auto [asked, held] = look_at_floor(folder);
  if (held == asked) return void(std::filesystem::remove_all(path, ignored));
  if (std::filesystem::is_directory(path, ignored))
    for (std::filesystem::directory_iterator entry(path, ignored), end; entry != end;
         entry.increment(ignored))
      remove_for_floor(folder, entry->path());
  try {
    const FloorLock lock(folder);
    const Index bytes = size_of(path);
    if (std::filesystem::remove(path, ignored)) fill(folder, bytes + kRoomBesideAFile);
  } catch (
      const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next hold_floor fills it
  }
}

Index bytes_set_aside(const Path& folder) {
  return look_at_floor(folder).held + size_of(spare_path(folder));
}

}  // namespace millrace::inline saving
