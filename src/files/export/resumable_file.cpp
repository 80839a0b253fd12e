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

std::vector<Path> files_in(const Path& folder, std::string_view extension) {
  std::vector<Path> found;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored))
    if (entry.path().extension() == extension) found.push_back(entry.path());
  return found;
}

}  // namespace

UnfinishedFolder::UnfinishedFolder(const Path& results, const std::optional<Part>& part)
    : path_(results / (part ? ".unfinished-" + part->name() : ".unfinished")) {
  const bool was_interrupted = fs::exists(path_);
  create_folders(path_);
  lock_.emplace(path_ / "lock", O_RDWR | O_CREAT);
  if (!lock_->try_lock())
    fail<BadInput>("another export is writing into {}; wait for it, or name another folder",
                   results.string());
  if (!was_interrupted || (part && part->number > 1)) return;
  for (const Path& folder : {results, results / "planes"})
    for (const Path& file : files_in(folder, ".partial"))
      if (is_partial_path(file)) fs::remove(file);
}

UnfinishedFolder::~UnfinishedFolder() {
  std::error_code ignored;
  if (!files_in(path_, ".part").empty()) return;
  lock_.reset();  // NFS keeps a folder while a file in it is open
  fs::remove_all(path_, ignored);
}

ResumableFile::ResumableFile(const UnfinishedFolder& folder, const Path& name, Path path,
                             std::uint64_t identity,
                             const std::function<void(const Path&)>& lay_out)
    : path_(std::move(path)),
      partial_((folder.path() / name).concat(".part")),
      note_(Path(partial_).replace_extension(".json")),
      identity_(identity) {
  // Another build has another identity, so a note needs no format number.
  const Json note = fs::exists(note_) ? Json::parse(read_file(note_), nullptr, false) : Json();
  if (note.is_object() && note.value("identity", Json()) == identity && fs::exists(partial_))
    written_ = noted_ = note.value("parts", Index{0});
  if (noted_ > 0) return;
  if (fs::remove(note_)) sync_folder(folder.path());
  lay_out(partial_);
}

ResumableFile::~ResumableFile() {
  std::error_code ignored;
  if (noted_ == 0) fs::remove(partial_, ignored);
}

void ResumableFile::fill(Index parts, Index lanes,
                         const std::function<void(Index part, File&)>& write) {
  File file(partial_, O_WRONLY);
  note_due_ = monotonic_seconds() + kNoteSeconds;
  for_each_in_lanes(noted_, parts, lanes, [&](Index part) {
    write(part, file);
    on_written(part, file);
  });
  file.sync();
  const Path folder = fs::absolute(path_).parent_path();
  create_folders(folder);
  fs::rename(partial_, path_);
  sync_folder(folder);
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
  write_file_durably(note_, bytes_of(note.dump()));
  const std::lock_guard lock(mutex_);
  noted_ = parts;
}

}  // namespace millrace::inline files
