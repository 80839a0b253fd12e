// Copies on a node's disk. A file under its final name has been whole and synced: every copy is
// written under another name first.
#pragma once

#include <cstdlib>
#include <functional>
#include <memory>
#include <stdexcept>

#include "saving/copy.hpp"
#include "saving/floor.hpp"

namespace millrace::inline saving {

// A copy is missing, or is not what it should be.
struct BadCopy : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A fragment of format 1 was asked for its list.
struct NoSuchChunks : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The damage of a fragment whose seals hold, but which is not what its shard gives.
std::string wrong_contents(const Copy& fragment);

// Whether a call failed because of the file or its disk. Too many open files, for example, says
// nothing about either.
bool is_fault_of_disk(const std::error_code& error);

// These take a node's storage folder. Nothing here makes that again once it has gone, since no
// later start would look there.
Path final_path(const Path& folder, const Copy& copy);
Path unsynced_path(const Path& folder, const Copy& copy);  // where a solver leaves its shard
Path incoming_folder(const Path& folder);

// False only if the disk says that there is no such file.
bool may_exist(const Path& path);
// The copies that have their final names. Leaves out what the disk cannot tell.
Listing list_copies(const Path& folder, const DatasetId& dataset);

// Creates the file with room for the whole copy, or throws NoRoom.
File create_copy_file(const Path& folder, const Path& path, const Copy& copy, WriteClass purpose);

// Tries the disk with a file of this size, and removes it. Trials side by side need their own
// names.
bool can_write(const Path& folder, Index bytes, std::string_view name = "trial");

// Opens `unsynced_path`, likewise. It may hold the bytes of another copy.
File create_shard_file(const Path& folder, const Copy& copy, WriteClass purpose);

// Gives a file the size of the copy, or throws NoRoom.
void resize_for_save(const Path& folder, const File& file, const Copy& copy);

// Makes a spare that reads as zeros, unless that would fill the disk. Returns whether it did.
bool create_spare(const Path& folder, Index bytes);
// Brings these bytes of the spare into the cache. Returns false if it has been taken.
bool cache_spare(const Path& folder, Range bytes);

// Syncs `file` and gives it the copy's final name, durably. If the sync fails, the file is removed:
// a second sync would succeed without the lost pages.
void publish(File& file, const Path& folder, const Copy& copy);

// Makes the name of a copy durable.
void sync_name(const Path& folder, const Copy& copy);

class CopyReader {
 public:
  // Throws BadCopy if the file cannot be opened, or its header is another copy's.
  CopyReader(const Path& path, const Copy& copy);

  // As it is stored: a fragment may have either format, whichever was asked for.
  const Copy& copy() const { return copy_; }
  // Throws NoSuchChunks unless its format has those.
  void require(std::span<const Range> runs) const;

  // What is wrong with the header, if anything. The chunks vouch for themselves without it.
  const std::string& damage() const { return damage_; }

  // Does not check the chunks. Any that the disk cannot give come back as zeros, which no seal
  // holds.
  void read(Index first, Chunks into) const;

  // Sets the disk to work on these chunks, so that a later sync has little to wait for.
  void begin_sync(Index first, Index count) const;

  // Checks the header and every chunk, and returns the copy's digest. Throws BadCopy.
  std::uint64_t verify(const std::function<void()>& on_progress) const;

  File& file() { return file_; }

 private:
  Copy copy_;
  File file_;
  std::string damage_;
};

// Whether the file under the copy's name was written for other contents.
bool holds_other_contents(const Path& folder, const Copy& copy);

struct Verified {
  Copy copy;  // in the format that it has
  std::uint64_t digest = 0;
};

// Checks a stored copy as the disk has it, rather than the cache. Throws BadCopy.
Verified verify_on_disk(const Path& folder, const Copy& copy,
                        const std::function<void()>& on_progress);

// Writes a copy past the page cache, where it would push out the solver's shard and make the kernel
// throttle the solver's next one. Unless it is finished, it leaves nothing behind.
class CopyWriter {
 public:
  CopyWriter(Path folder, const Copy& copy, WriteClass purpose);
  CopyWriter(const CopyWriter&) = delete;
  CopyWriter& operator=(const CopyWriter&) = delete;
  ~CopyWriter();

  void append(ByteView chunks);
  // Returns once the copy is durable under its final name.
  void finish();

 private:
  void flush();

  Path folder_;
  Copy copy_;
  Index capacity_;
  std::unique_ptr<std::uint8_t[], decltype(&std::free)> staging_;
  File file_;
  Index staged_ = 0;
  Index written_ = 0;
};

}  // namespace millrace::inline saving
