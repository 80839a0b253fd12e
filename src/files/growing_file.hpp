// A file that gains bytes at its end, and has a few of its old ones changed, with no second copy.
//
// New bytes go straight to the disk. Changes to old ones wait in memory until those are durable,
// and are then noted in a hidden file before they are made. So a crash leaves the old contents, or
// a note from which `finish` makes the new.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline files {

class GrowingFile {
 public:
  // Null if the file should be replaced instead: it cannot be written, has another name, is open in
  // a program that locks it, or may still be written by a command that has fallen silent. Whatever
  // lies beyond `size` is left over from a crash.
  static std::unique_ptr<GrowingFile> try_open(const Path& path, Index size);
  // Makes the changes that a crash has cut short, if any.
  static void finish(const Path& path);
  // Once the file has been replaced.
  static void remove_note(const Path& path);

  Index size() const { return size_; }
  void read_at(Index offset, std::span<std::uint8_t> into);
  // Old bytes change in the order of their `turn`, and within a turn from the file's end backwards.
  // That order must leave the file readable after each. Once it has ended, nothing is written.
  void write_at(Index offset, ByteView bytes, int turn);
  void resize(Index size) { size_ = std::max(size, old_size_); }

  // Either of these ends it. The first is durable, and the second gives the room back. If a program
  // that takes no locks has cut the file back, or changed any old byte that was read, the first
  // throws, and both leave the file to that program.
  void commit();
  void abandon();
  // Ends it without touching the file, which may be another command's by now.
  void leave() { has_ended_ = true; }
  // Once it has ended.
  void close() { const File closed = std::move(file_); }

 private:
  struct Change {
    int turn;
    Index offset;
    Bytes bytes;
  };

  GrowingFile(File file, Index size) : file_(std::move(file)), old_size_(size), size_(size) {}

  void read_with_changes(Index offset, std::span<std::uint8_t> into) const;
  bool is_undisturbed() const;

  File file_;
  Index old_size_, size_;
  std::vector<Change> changes_;                // in the order in which they were asked for
  std::vector<std::pair<Index, Bytes>> read_;  // the old bytes that were read, by their offsets
  // The place of a new byte that is not zero. If the file is cut back, it reads as zero from then
  // on.
  std::optional<Index> witness_;
  bool has_ended_ = false;
};

}  // namespace millrace::inline files
