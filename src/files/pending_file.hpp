// Files that appear whole or not at all.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/file.hpp"

namespace millrace::inline files {

// Called just before a whole file takes the name `path`, which another may have.
using BeforeReplacing = std::function<void(const Path& path, const Path& successor)>;

// A file that is written under a temporary name, and removed unless it is committed.
class PendingFile {
 public:
  explicit PendingFile(const Path& path);
  PendingFile(const PendingFile&) = delete;
  PendingFile& operator=(const PendingFile&) = delete;
  ~PendingFile();

  const Path& path() const { return path_; }
  const Path& temporary() const { return temporary_; }
  // Durably.
  void commit(const BeforeReplacing& before = {});

 private:
  Path path_, temporary_;
};

// A table of numbers, with 17 significant digits.
class CsvFile {
 public:
  explicit CsvFile(const Path& path);

  // Text must be millrace's own, with no comma or quote in it.
  void cell(std::string_view text);
  void cell(double value);
  void end_row();
  // Writes the rest, and leaves the commit to the caller.
  PendingFile& close();

 private:
  void flush();

  PendingFile pending_;
  File file_;
  Index written_ = 0;
  std::string text_;
};

}  // namespace millrace::inline files
