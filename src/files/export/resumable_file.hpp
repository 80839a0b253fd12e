// Large files that an interrupted export goes on with, rather than starts again.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "base/file.hpp"
#include "files/export/folder_lock.hpp"
#include "files/pending_file.hpp"

namespace millrace::inline files {

// A file that is laid out once, and then filled in numbered parts. It appears whole or not at all.
class ResumableFile {
 public:
  // It has that `name` among the unfinished files until it is whole. `identity` must differ
  // whenever the contents or the parts do. Unless an earlier try had the same, `lay_out` is called
  // to make the file, durably, at the path that it is given.
  ResumableFile(const FolderLock& lock, const Path& name, Path path, std::uint64_t identity,
                const std::function<void(const Path&)>& lay_out);
  ResumableFile(const ResumableFile&) = delete;
  ResumableFile& operator=(const ResumableFile&) = delete;
  ~ResumableFile();

  // Where it lies until it is committed.
  const Path& partial_path() const { return partial_; }
  // Calls `write` for each part that is still missing, on `lanes` threads.
  void fill(Index parts, Index lanes, const std::function<void(Index part, File&)>& write);
  // Has `make` write what is to be committed in the filled file's place, durably, at the path that
  // it is given. If that is interrupted, no part is missing at the next try.
  void rewrite(const std::function<void(const Path&)>& make);
  void commit(const BeforeReplacing& before = {});

 private:
  void on_written(Index part, File& file);
  void write_note(Index parts);

  const FolderLock& lock_;
  Path path_, partial_, note_;
  Path finished_ = partial_;  // what `commit` renames
  std::uint64_t identity_;
  Index noted_ = 0;  // parts before this are durable

  std::mutex mutex_;
  Index written_ = 0;      // parts before this are written
  std::set<Index> ahead_;  // and so are these
  double note_due_ = 0;
};

}  // namespace millrace::inline files
