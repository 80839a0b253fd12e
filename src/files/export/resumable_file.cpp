#include "files/export/resumable_file.hpp"

#include <fcntl.h>

#include <limits>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

// Syncing this often also keeps the disk working while the network does.
constexpr double kNoteSeconds = 1;

}  // namespace

ResumableFile::ResumableFile(const FolderLock& lock, const Path& name, Path path,
                             std::uint64_t identity,
                             const std::function<void(const Path&)>& lay_out)
    : lock_(lock),
      path_(std::move(path)),
      partial_((lock.unfinished() / name).concat(".part")),
      note_(Path(partial_).replace_extension(".json")),
      identity_(identity) {
  // Another build has another identity, so a note needs no format number.
  const Json note = fs::exists(note_) ? Json::parse(read_file(note_), nullptr, false) : Json();
  if (note.is_object() && note.value("identity", Json()) == identity && fs::exists(partial_))
    written_ = noted_ = note.value("parts", Index{0});
  if (noted_ > 0) return;
  lock.require_held();
  if (fs::remove(note_)) sync_folder(lock.unfinished());
  fs::remove(partial_);  // a frozen holder of the lock may still have it open
  lay_out(partial_);
}

ResumableFile::~ResumableFile() {
  try {
    if (noted_ > 0) return;
    lock_.require_held();
    fs::remove(partial_);
  } catch (const std::runtime_error&) {
    // It is another's by now, or else is laid out anew next time.
  }
}

void ResumableFile::fill(Index parts, Index lanes,
                         const std::function<void(Index part, File&)>& write) {
  File file(partial_, O_WRONLY);
  lock_.require_held();
  note_due_ = monotonic_seconds() + kNoteSeconds;
  for_each_in_lanes(noted_, parts, lanes, [&](Index part) {
    write(part, file);
    on_written(part, file);
  });
  file.sync();
}

void ResumableFile::rewrite(const std::function<void(const Path&)>& make) {
  write_note(written_);
  make(finished_.replace_extension(".whole"));
}

void ResumableFile::commit(const BeforeReplacing& before) {
  const Path folder = fs::absolute(path_).parent_path();
  create_folders(folder);
  if (before) before(path_, finished_);
  lock_.require_held();
  fs::rename(finished_, path_);
  sync_folder(folder);
  if (finished_ != partial_) fs::remove(partial_);
}

// One lane at a time makes a note, and none does after a sync has failed.
void ResumableFile::on_written(Index part, File& file) {
  std::unique_lock lock(mutex_);
  ahead_.insert(part);
  while (ahead_.erase(written_) > 0) ++written_;
  const Index written = written_;
  if (monotonic_seconds() < note_due_ || written == noted_) return;
  note_due_ = std::numeric_limits<double>::infinity();
  lock.unlock();
  file.sync();
  write_note(written);
  lock.lock();
  note_due_ = monotonic_seconds() + kNoteSeconds;
}

void ResumableFile::write_note(Index parts) {
  const Json note{{"identity", identity_}, {"parts", parts}};
  lock_.require_held();
  write_file_durably(note_, bytes_of(note.dump()));
  const std::lock_guard lock(mutex_);
  noted_ = parts;
}

}  // namespace millrace::inline files
