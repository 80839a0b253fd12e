// Files, with short reads and writes completed and every error thrown as std::system_error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <utility>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

using Path = std::filesystem::path;

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

class File {
 public:
  // `flags` are those of open(2); O_CLOEXEC is added.
  File(Path path, int flags, mode_t mode = 0666);

  void write_at(Index offset, ByteView bytes);
  // Fills `into`, or throws if the file ends first.
  void read_at(Index offset, std::span<std::uint8_t> into) const;
  Index size() const;
  // After a failure the file's contents are unknown: write it again, never just sync again.
  void sync();
  // Takes the file for this object's life, unless another has it.
  bool try_lock();

  int descriptor() const { return descriptor_.get(); }
  const Path& path() const { return path_; }

 private:
  Path path_;
  Descriptor descriptor_;
};

std::string read_file(const Path& path);

// Makes the creations, renames and deletions in `folder` durable.
void sync_folder(const Path& folder);

// Creates `folder` and its missing parents, durably.
void create_folders(const Path& folder);

// A name beside `path` to write under before renaming, which no other writer shares.
Path partial_path(const Path& path);
bool is_partial_path(const Path& path);

// Replaces `path` atomically and durably: a power cut leaves the old contents or the new.
void write_file_durably(const Path& path, ByteView contents, mode_t mode = 0666);

// A new, empty folder under the system's temporary folder, removed with everything in it.
class TemporaryFolder {
 public:
  TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder();
  const Path& path() const { return path_; }

 private:
  Path path_;
};

}  // namespace millrace::inline base
