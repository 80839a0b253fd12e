#include "files/growing_file.hpp"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/file_lock.hpp"
#include "base/json.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

constexpr Index kNoteFormat = 1;

Path note_path(const Path& path) {
  return path.parent_path() / fmt::format(".{}.growing", path.filename().string());
}

std::string this_machine() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

// Each change has its `offset`, and its bytes `before` and `after`.
void write_note(const Path& path, Index size, const Json& changes) {
  const Json note{
      {"format", kNoteFormat}, {"machine", this_machine()}, {"size", size}, {"changes", changes}};
  write_file_durably(note_path(path), Json::to_cbor(note));
}

// Null if there is none.
Json read_note(const Path& path) {
  if (!fs::exists(note_path(path))) return {};
  Json note = parse_cbor(bytes_of(read_file(note_path(path))));
  if (note.at("format") > kNoteFormat) fail("a later release was interrupted as it added to it");
  return note;
}

// A file that has been changed in any other way since is no longer the one that was noted.
bool is_between(const File& file, const Json& change) {
  const Bytes &before = change.at("before").get_binary(), &after = change.at("after").get_binary();
  Bytes now(before.size());
  file.read_at(change.at("offset"), now);
  for (std::size_t i = 0; i < now.size(); ++i)
    if (now[i] != before[i] && now[i] != after.at(i)) return false;
  return true;
}

void make_changes(File& file, const Json& changes) {
  for (const Json& change : changes)
    file.write_at(change.at("offset"), change.at("after").get_binary());
  file.sync();
}

void cut_at(const File& file, Index size) {
  if (::ftruncate(file.descriptor(), size) != 0)
    fail_errno("cannot set the size of {}", file.path().string());
}

}  // namespace

std::unique_ptr<GrowingFile> GrowingFile::try_open(const Path& path, Index size) {
  if (fs::hard_link_count(path) > 1 || ::access(path.c_str(), W_OK) != 0) return nullptr;
  // Only a lock shows that the note's writer has died, and some locks reach no other machine.
  if (const Json note = read_note(path);
      !note.is_null() && (note.at("machine") != this_machine() || !has_locks(path.parent_path())))
    return nullptr;
  File file(path, O_RDWR);
  // The shared lock lets readers in, and keeps writers out.
  if (!try_lock(file, Lock::exclusive) || !try_lock(file, Lock::shared)) return nullptr;
  write_note(path, size, Json::array());
  return std::unique_ptr<GrowingFile>(new GrowingFile(std::move(file), size));
}

void GrowingFile::finish(const Path& path) {
  const Json note = read_note(path);
  if (note.is_null() || note.at("changes").empty()) return;
  File file(path, O_RDWR);
  const Json& changes = note.at("changes");
  if (file.size() == note.at("size") &&
      std::all_of(changes.begin(), changes.end(), std::bind_front(is_between, std::cref(file))))
    make_changes(file, changes);
}

void GrowingFile::remove_note(const Path& path) { fs::remove(note_path(path)); }

void GrowingFile::read_at(Index offset, std::span<std::uint8_t> into) {
  if (Bytes old(std::clamp<Index>(old_size_ - offset, 0, std::ssize(into))); !old.empty()) {
    file_.read_at(offset, old);
    read_.emplace_back(offset, std::move(old));
  }
  read_with_changes(offset, into);
}

bool GrowingFile::is_undisturbed() const {
  if (witness_) {
    std::uint8_t byte = 0;
    read_with_changes(*witness_, {&byte, 1});
    if (byte == 0) return false;
  }
  return std::ranges::all_of(read_, [&](const auto& old) {
    Bytes now(old.second.size());
    file_.read_at(old.first, now);
    return now == old.second;
  });
}

void GrowingFile::read_with_changes(Index offset, std::span<std::uint8_t> into) const {
  std::ranges::fill(into, 0);
  file_.read_at(offset, into.first(std::clamp<Index>(file_.size() - offset, 0, std::ssize(into))));
  for (const Change& change : changes_) {
    const Index first = std::max(offset, change.offset);
    const Index end = std::min(offset + std::ssize(into), change.offset + std::ssize(change.bytes));
    if (first < end)
      std::copy_n(&change.bytes[first - change.offset], end - first, &into[first - offset]);
  }
}

void GrowingFile::write_at(Index offset, ByteView bytes, int turn) {
  if (has_ended_) return;
  const ByteView old = bytes.first(std::clamp<Index>(old_size_ - offset, 0, std::ssize(bytes)));
  if (!old.empty()) changes_.push_back({turn, offset, {old.begin(), old.end()}});
  const ByteView added = bytes.subspan(old.size());
  const Index first = offset + std::ssize(old);
  file_.write_at(first, added);
  if (!witness_ || (*witness_ >= first && *witness_ < first + std::ssize(added))) {
    const auto found = std::ranges::find_if(added, std::identity());
    witness_ = found == added.end() ? std::nullopt : std::optional(first + (found - added.begin()));
  }
  size_ = std::max(size_, offset + std::ssize(bytes));
}

void GrowingFile::commit() {
  std::vector<Change> ordered = changes_;
  std::ranges::sort(ordered, {},
                    [](const Change& own) { return std::pair(own.turn, -own.offset); });
  Json changes = Json::array();
  for (auto& [turn, offset, after] : ordered) {
    Bytes before(after.size());
    file_.read_at(offset, before);
    read_with_changes(offset, after);
    if (before != after)
      changes.push_back(
          {{"offset", offset}, {"before", Json::binary(before)}, {"after", Json::binary(after)}});
  }
  file_.sync();
  if (!is_undisturbed())
    fail(
        "another program changed {} while records were added to it, and what it wrote may be "
        "damaged. No record is lost; close the file there, and run this command again",
        file_.path().string());
  cut_at(file_, size_);
  file_.sync();
  write_note(file_.path(), size_, changes);
  has_ended_ = true;
  make_changes(file_, changes);
  remove_note(file_.path());
}

void GrowingFile::abandon() {
  if (std::exchange(has_ended_, true)) return;
  if (is_undisturbed()) cut_at(file_, old_size_);
  remove_note(file_.path());
}

}  // namespace millrace::inline files
