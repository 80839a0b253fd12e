// Who may write into a folder of results. At any moment that is one command, or else the sibling
// parts of one export or pack.
#pragma once

#include <functional>
#include <optional>

#include "base/path_lock.hpp"
#include "files/part.hpp"

namespace millrace::inline files {

struct FolderUser {
  enum class Command { transfer, run, archive };  // the first is an export or a pack

  Command command = Command::transfer;
  std::string job;
  // Called again and again while it waits for its turn in that folder. It may throw to give up.
  std::function<void(const Path&)> on_wait = [](const Path&) {};
  // The cluster will let go of what it writes. So it takes no earlier command's file on trust.
  bool moves = false;
};

// A turn at writing. It has a hidden folder for unfinished files, and for the notes of how far each
// has got, which is removed once they are whole.
class FolderLock {
 public:
  // Waits for its turn, except that a transfer which meets another throws BadInput. Removes the
  // small files that a command left half written when it was killed.
  FolderLock(const Path& results, FolderUser user, const std::optional<Part>& part = {});
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  // Leaves the hidden folder only if it has something to go on with.
  ~FolderLock();

  const Path& results() const { return results_; }
  const Path& unfinished() const { return unfinished_; }
  const FolderUser& user() const { return user_; }
  // Whoever takes a lock over first removes the files that are pending. So one that was begun
  // before this call cannot replace the work of a later holder.
  void require_held() const { lock_->require_held(); }
  bool is_held() const { return lock_->is_held(); }

 private:
  std::vector<std::string> take_or_name_rivals(const std::optional<Part>& part);

  Path results_, unfinished_;
  FolderUser user_;
  std::unique_ptr<PathLock> lock_;
};

// For the whole life of a `run` or an `archive`, which take turns only now and then. Throws
// BadInput if the folder has such a command already.
std::unique_ptr<PathLock> follow_into(const Path& results, const FolderUser& user);

bool is_followed_by_a_run(const Path& results);
bool is_used_for_another_job(const Path& results, const std::string& job);

}  // namespace millrace::inline files
