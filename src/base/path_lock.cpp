// The file has five lines: the holder's purpose, its machine, its process, a random mark, and a
// count that rises while it lives.
#include "base/path_lock.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <sstream>

#include "base/error.hpp"
#include "base/file_lock.hpp"
#include "base/pause.hpp"
#include "base/process.hpp"

namespace millrace::inline base {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kBeatInterval{1};
constexpr Seconds kLookInterval{0.05};

std::optional<File> open_unless(std::errc expected, const Path& path, int flags) {
  try {
    return File(path, flags);
  } catch (const std::system_error& error) {
    if (error.code() != expected) throw;
    return std::nullopt;
  }
}

// Empty if the file has gone.
std::optional<std::string> text_of(const Path& path) {
  try {
    return read_file(path);
  } catch (const std::system_error&) {
    if (fs::exists(path) && ::access(path.c_str(), R_OK) != 0 && errno != ENOENT) throw;
    return std::nullopt;
  }
}

// The processes whose ids this one can look up. Empty if /proc does not tell.
std::string own_machine() {
  const auto boot = text_of("/proc/sys/kernel/random/boot_id");
  if (!boot || target_of("/proc/self") != std::to_string(::getpid())) return {};
  return fmt::format("{} {} {}", boot->substr(0, boot->find('\n')),
                     target_of("/proc/self/ns/pid").string(), ::getuid());
}

// Its id and the moment at which it began. Empty if it has ended.
std::string name_of_process(pid_t pid) {
  constexpr int kFieldsFromStateToStart = 19;
  const std::string stat = text_of(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string state, began;
  fields >> state;
  for (int field = 0; field < kFieldsFromStateToStart; ++field) fields >> began;
  return !fields || state == "Z" ? "" : fmt::format("{} {}", pid, began);
}

struct Holder {
  std::string purpose, machine, process;

  explicit Holder(const std::string& text) {
    std::istringstream lines(text);
    for (std::string* line : {&purpose, &machine, &process}) std::getline(lines, *line);
  }
  bool is_here() const { return !process.empty() && !machine.empty() && machine == own_machine(); }
  bool lives_here() const { return name_of_process(std::atoi(process.c_str())) == process; }
};

bool is_flocked(const Path& path) {
  const auto file = open_unless(std::errc::no_such_file_or_directory, path, O_RDONLY);
  return file && !try_lock(*file, Lock::shared);
}

// Several may have found it abandoned, and none of them must remove its successor.
void remove_abandoned(const Path& path, const std::string& text, double silence_seconds) {
  const auto turn = PathLock::try_take(
      fmt::format("{}.{:016x}", path.string(), checksum(bytes_of(text))), "", silence_seconds);
  if (turn && text_of(path) == text) fs::remove(path);
}

}  // namespace

std::unique_ptr<PathLock> PathLock::try_take(const Path& path, const std::string& purpose,
                                             double silence_seconds) {
  while (true) {
    std::optional<File> made;
    try {
      create_folders(path.parent_path());
      made = open_unless(std::errc::file_exists, path, O_RDWR | O_CREAT | O_EXCL);
    } catch (const std::system_error& error) {
      // The last holder may take the folder with it.
      if (error.code() != std::errc::no_such_file_or_directory) throw;
    }
    if (made) return std::unique_ptr<PathLock>(new PathLock(std::move(*made), purpose));
    if (!holders_of({path}, silence_seconds).empty()) return nullptr;
    std::this_thread::sleep_for(kLookInterval / 10);
  }
}

std::vector<std::string> PathLock::holders_of(const std::vector<Path>& paths,
                                              double silence_seconds) {
  std::map<Path, std::string> doubtful;
  for (const Path& path : paths)
    if (const auto text = text_of(path)) doubtful[path] = *text;
  std::vector<std::string> purposes;
  for (const double began = monotonic_seconds();; std::this_thread::sleep_for(kLookInterval)) {
    const bool is_late = monotonic_seconds() - began > silence_seconds;
    std::erase_if(doubtful, [&](const auto& entry) {
      const auto& [path, first] = entry;
      const auto text = text_of(path);
      if (!text) return true;
      const Holder holder(*text);
      // It is empty for a moment, while it is being made.
      if (text->empty() && !is_late) return false;
      if (holder.is_here() ? holder.lives_here() : *text != first || is_flocked(path))
        purposes.push_back(holder.purpose);
      else if (holder.is_here() || is_late)
        remove_abandoned(path, *text, silence_seconds);
      else
        return false;
      return true;
    });
    if (doubtful.empty()) return purposes;
  }
}

std::string PathLock::purpose_of(const Path& path) {
  return Holder(text_of(path).value_or("")).purpose;
}

PathLock::PathLock(File file, const std::string& purpose)
    : file_(std::move(file)),
      head_(fmt::format("{}\n{}\n{}\n{}\n", purpose, own_machine(), name_of_process(::getpid()),
                        to_hex(random_bytes(8)))) {
  try {
    // Where flock works, even a frozen holder is known to live.
    wait_for_lock(file_, Lock::exclusive);
    file_.write_at(0, bytes_of(head_ + "0"));
  } catch (...) {
    ::unlink(file_.path().c_str());
    throw;
  }
  beater_ = std::jthread([this](const std::stop_token& stop) {
    for (Index beat = 1; pause_unless_stopped(stop, kBeatInterval); ++beat) {
      try {
        file_.write_at(std::ssize(head_), bytes_of(std::to_string(beat)));
        file_.sync();  // or a network file system would not pass it on
      } catch (const std::system_error&) {
        // If the lock is lost for it, require_held says so.
      }
    }
  });
}

PathLock::~PathLock() {
  beater_ = {};
  try {
    if (is_held()) fs::remove(file_.path());
  } catch (const std::system_error&) {
    // It is then taken for abandoned once this process has ended.
  }
}

bool PathLock::is_held() const { return text_of(file_.path()).value_or("").starts_with(head_); }

void PathLock::require_held() const {
  if (!is_held())
    fail(
        "{} is no longer this command's: its folder was moved, or another command took over while "
        "this one was silent; run it again",
        file_.path().string());
}

}  // namespace millrace::inline base
