#include "files/export/folder_lock.hpp"

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "base/error.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;
using Command = FolderUser::Command;

constexpr std::string_view kUnfinished = ".unfinished";
constexpr const char* kLock = "lock";
constexpr const char* kFollower = ".followed";
constexpr Seconds kWaitInterval{0.05};

std::string purpose_of(Command command) {
  constexpr std::array kNames{"transfer ", "run ", "archive "};
  return kNames.at(static_cast<std::size_t>(command));
}

std::string ending_for(const std::string& job) {
  return fmt::format("for {:016x}", checksum(bytes_of(job)));
}

std::string purpose_of(const FolderUser& user) {
  return purpose_of(user.command) + ending_for(user.job);
}

bool has_any(const std::vector<std::string>& purposes, Command command) {
  return std::ranges::any_of(purposes,
                             [&](const auto& one) { return one.starts_with(purpose_of(command)); });
}

std::vector<Path> entries_of(const Path& folder) {
  std::error_code ignored;
  return {fs::directory_iterator(folder, ignored), {}};
}

bool is_of_a_sibling(const Path& path, const std::optional<Part>& part) {
  return part && part->is_named_in(path.filename());
}

// Without those of `part` and its siblings.
std::vector<Path> locks_in(const Path& results, const std::optional<Part>& part = {}) {
  std::vector<Path> locks;
  for (const Path& entry : entries_of(results))
    if (entry.filename().string().starts_with(kUnfinished) && !is_of_a_sibling(entry, part))
      locks.push_back(entry / kLock);
  return locks;
}

}  // namespace

FolderLock::FolderLock(const Path& results, FolderUser user, const std::optional<Part>& part)
    : results_(results),
      unfinished_(results / fmt::format("{}{}", kUnfinished, part ? "-" + part->name() : "")),
      user_(std::move(user)) {
  const bool was_interrupted = !locks_in(results, part).empty() || fs::exists(unfinished_);
  for (;; std::this_thread::sleep_for(kWaitInterval)) {
    const std::vector<std::string> rivals = take_or_name_rivals(part);
    if (lock_ && rivals.empty()) break;
    const bool is_refused =
        user_.command == Command::transfer && has_any(rivals, Command::transfer);
    // Of two that have seen each other, the transfer stays and the other makes way.
    if (lock_ && (is_refused || user_.command != Command::transfer)) {
      lock_.reset();
      std::error_code not_empty;
      fs::remove(unfinished_, not_empty);
    }
    if (is_refused)
      fail<BadInput>("another export is writing into {}; wait for it, or name another folder",
                     results.string());
    user_.on_wait(results);
  }
  if (!was_interrupted || (part && part->number > 1)) return;
  for (const Path& folder : {results, results / "planes", results / "boxes"})
    for (const Path& file : entries_of(folder))
      if (is_partial_path(file) && !is_of_a_sibling(file, part)) fs::remove(file);
}

// Each takes its own lock before it looks for the others', so two cannot miss each other.
std::vector<std::string> FolderLock::take_or_name_rivals(const std::optional<Part>& part) {
  const Path own = unfinished_ / kLock;
  if (!lock_) lock_ = PathLock::try_take(own, purpose_of(user_));
  if (!lock_) return {PathLock::purpose_of(own)};
  std::vector<Path> others = locks_in(results_, part);
  std::erase(others, own);
  return PathLock::holders_of(others);
}

FolderLock::~FolderLock() {
  std::error_code ignored;
  try {
    const std::vector<Path> left = entries_of(unfinished_);
    if (!lock_->is_held() || std::ranges::count(left, ".part", &Path::extension) > 0) return;
    for (const Path& file : left)
      if (file.filename() != kLock) fs::remove(file, ignored);
  } catch (const std::system_error&) {
    return;
  }
  lock_.reset();
  fs::remove(unfinished_, ignored);
}

std::unique_ptr<PathLock> follow_into(const Path& results, const FolderUser& user) {
  auto lock = PathLock::try_take(results / kFollower, purpose_of(user));
  if (!lock)
    fail<BadInput>("another archive or run is writing into {}; wait for it, or name another --out",
                   results.string());
  return lock;
}

bool is_followed_by_a_run(const Path& results) {
  const Path lock = results / kFollower;
  return has_any({PathLock::purpose_of(lock)}, Command::run) &&
         !PathLock::holders_of({lock}).empty();
}

bool is_used_for_another_job(const Path& results, const std::string& job) {
  std::vector<Path> locks = locks_in(results);
  locks.push_back(results / kFollower);
  const auto is_own = [&](const std::string& purpose) {
    return purpose.ends_with(ending_for(job));
  };
  std::erase_if(locks, [&](const Path& lock) { return is_own(PathLock::purpose_of(lock)); });
  return !std::ranges::all_of(PathLock::holders_of(locks), is_own);
}

}  // namespace millrace::inline files
