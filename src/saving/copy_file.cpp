#include "saving/copy_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <regex>

#include "base/error.hpp"

namespace millrace::inline saving {
namespace {

constexpr Index kDiskBatchBytes = 1 << 20;
// A holder writes ten copies at once.
constexpr Index kStagedBytes = 512 << 10;
constexpr Index kDirectAlignment = 4096;

File open_copy(const Path& path, const Copy& copy) {
  try {
    return {path, O_RDONLY};
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory)
      fail<BadCopy>("{} is missing", copy.name());
    if (!is_fault_of_disk(error.code())) throw;
    fail<BadCopy>("{} cannot be opened: {}", copy.name(), error.code().message());
  }
}

bool has_lost_its_name(const File& file) {
  struct stat status {};
  return ::fstat(file.descriptor(), &status) == 0 && status.st_nlink == 0;
}

// False only if the disk is full.
bool make_folder(const Path& path) {
  if (::mkdir(path.c_str(), 0777) != 0 && (errno == ENOSPC || errno == EDQUOT)) return false;
  std::filesystem::create_directory(path);
  return true;
}

// Gives the file that has been moved to `path` the copy's size, or removes it if there is no room.
std::optional<File> reuse(const Path& folder, const Path& path, const Copy& copy) {
  std::optional<File> file(std::in_place, path, O_WRONLY);
  try {
    resize_for_save(folder, *file, copy);
  } catch (const NoRoom&) {
    file.reset();
  }
  if (!file) remove_for_floor(folder, path);
  return file;
}

// On a disk that has only its floor, even the folders of a copy need room from that.
std::optional<File> reuse_blank(const Path& folder, const Path& path, const Copy& copy) {
  const auto make_folders = [&](Index /*room*/ = 0) {
    return make_folder(path.parent_path()) && make_folder(final_path(folder, copy).parent_path());
  };
  if (!make_folders())
    take_room(folder, kRoomBesideAFile / 4, WriteClass::save, copy.name(), make_folders);
  return take_blank(folder, path, copy.file_bytes()) ? reuse(folder, path, copy) : std::nullopt;
}

}  // namespace

std::string wrong_contents(const Copy& fragment) {
  return fragment.name() + " does not agree with its shard";
}

bool is_fault_of_disk(const std::error_code& error) {
  return error != std::errc::too_many_files_open &&
         error != std::errc::too_many_files_open_in_system &&
         error != std::errc::not_enough_memory && error != std::errc::interrupted;
}

Path final_path(const Path& folder, const Copy& copy) { return folder / copy.name(); }
Path unsynced_path(const Path& folder, const Copy& copy) {
  return folder / (copy.name() + ".unsynced");
}
Path incoming_folder(const Path& folder) { return folder / "incoming"; }

bool may_exist(const Path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || error;
}

Listing list_copies(const Path& folder, const DatasetId& dataset) {
  static const std::regex pattern(R"((\d{1,9})\.(shard|fragment-(\d{1,2})-(\d{1,2})))");
  Listing listing{dataset};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder / dataset.text(), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::smatch parts;
    if (!std::regex_match(name, parts, pattern)) continue;
    listing.copies.emplace_back(
        Rank(std::stoi(parts[1])),
        parts[3].matched ? CopyKind{std::stoi(parts[3]), std::stoi(parts[4])} : CopyKind{});
  }
  return listing;
}

File create_copy_file(const Path& folder, const Path& path, const Copy& copy, WriteClass purpose) {
  std::optional<File> file;
  if (purpose == WriteClass::save && room_for_copies(folder) < copy.file_bytes() &&
      bytes_set_aside(folder) > 0)
    file = reuse_blank(folder, path, copy);
  if (file) return std::move(*file);
  try {
    take_room(folder, copy.file_bytes(), purpose, copy.name(), [&](Index bytes) {
      if (!file && make_folder(path.parent_path())) file.emplace(path, O_WRONLY | O_CREAT | O_EXCL);
      return file && allocate(*file, bytes);
    });
  } catch (const NoRoom&) {
    const bool was_made = std::exchange(file, std::nullopt).has_value();
    if (was_made) remove_for_floor(folder, path);
    throw;
  }
  return std::move(file.value());
}

bool can_write(const Path& folder, Index bytes, std::string_view name) {
  const Path path = incoming_folder(folder) / name;
  bool succeeded = true;
  try {
    const Copy copy{.shard = {{"trial"}}, .shard_bytes = bytes};
    if (room_for_copies(folder) < copy.file_bytes() &&
        try_writing_in_floor(folder, copy.file_bytes()))
      return true;
    // It may take the floor as a save would, but must not make a save's folder.
    File file = create_copy_file(folder, path, copy, WriteClass::rescue);
    file.write_at(0, Bytes(std::min(copy.file_bytes(), kDiskBatchBytes)));
    file.sync();
  } catch (const std::runtime_error&) {
    succeeded = false;
  }
  remove_for_floor(folder, path);
  return succeeded;
}

void resize_for_save(const Path& folder, const File& file, const Copy& copy) {
  const Index size = file.size();
  if (size < copy.file_bytes())
    take_room(folder, copy.file_bytes() - size, WriteClass::save, copy.name(),
              [&](Index more) { return allocate(file, size + more); });
  else if (size > copy.file_bytes() && room_for_copies(folder) < size)
    shrink_for_floor(folder, file.path(), copy.file_bytes());
  if (::ftruncate(file.descriptor(), copy.file_bytes()) != 0)
    fail<NoRoom>("{} cannot be given its size: {}", copy.name(), std::strerror(errno));
}

File create_shard_file(const Path& folder, const Copy& copy, WriteClass purpose) {
  const Path path = unsynced_path(folder, copy);
  ::unlink(path.c_str());  // each try of a rebuild has the same name for it
  if (copy.is_bulk() && copy.shard.dataset.kind == DatasetKind::save &&
      purpose == WriteClass::save && make_folder(path.parent_path()) &&
      ::rename(spare_path(folder).c_str(), path.c_str()) == 0)
    if (std::optional<File> spare = reuse(folder, path, copy)) return std::move(*spare);
  return create_copy_file(folder, path, copy, purpose);
}

bool create_spare(const Path& folder, Index bytes) {
  if (room_for_copies(folder) < bytes) return false;
  std::filesystem::create_directory(incoming_folder(folder));
  const File file(incoming_folder(folder) / "spare", O_WRONLY | O_CREAT | O_TRUNC);
  if (::fallocate(file.descriptor(), 0, 0, bytes) == 0 &&
      ::rename(file.path().c_str(), spare_path(folder).c_str()) == 0)
    return true;
  ::unlink(file.path().c_str());
  return false;
}

// Room that was reserved and never written costs no work of the disk to read.
bool cache_spare(const Path& folder, Range bytes) {
  const Descriptor spare(::open(spare_path(folder).c_str(), O_RDONLY | O_CLOEXEC));
  if (!spare) return false;
  Bytes buffer(kDiskBatchBytes / 8);
  for (Index offset = bytes.begin; offset < bytes.end; offset += std::ssize(buffer))
    if (::pread(spare.get(), buffer.data(), buffer.size(), offset) <= 0) return false;
  return true;
}

void publish(File& file, const Path& folder, const Copy& copy) {
  try {
    file.sync();
  } catch (...) {
    if (!has_lost_its_name(file)) ::unlink(file.path().c_str());
    throw;
  }
  if (has_lost_its_name(file)) fail("{} was removed or replaced meanwhile", copy.name());
  const Path path = final_path(folder, copy);
  std::filesystem::create_directory(path.parent_path());
  std::filesystem::rename(file.path(), path);
  sync_name(folder, copy);
}

void sync_name(const Path& folder, const Copy& copy) {
  sync_folder(final_path(folder, copy).parent_path());
  sync_folder(folder);
}

CopyReader::CopyReader(const Path& path, const Copy& copy)
    : copy_(copy), file_(open_copy(path, copy)) {
  Bytes header(kCopyHeaderBytes);
  try {
    file_.read_at(0, header);
  } catch (const std::system_error& error) {
    damage_ =
        fmt::format("the header of {} cannot be read: {}", copy.name(), error.code().message());
    return;
  }
  for (const bool has_list : {true, false}) {
    copy_ = copy.with_list(has_list);
    if (header == copy_.header()) return;
  }
  copy_ = copy.with_list(file_.size() > copy_.file_bytes());
  if (copy_.is_foreign(header))
    fail<BadCopy>("{} has other contents, or a newer millrace wrote it", copy.name());
  damage_ = fmt::format("the header of {} is damaged", copy.name());
}

void CopyReader::require(std::span<const Range> runs) const {
  if (!runs.empty() && runs.back().end > copy_.chunks())
    fail<NoSuchChunks>("{} lists no checksums", copy_.name());
}

void CopyReader::read(Index first, Chunks into) const {
  try {
    file_.read_at(kCopyHeaderBytes + first * kChunkBytes, into);
  } catch (const std::system_error&) {
    if (chunk_count(into) == 1) return std::fill(into.begin(), into.end(), 0);
    for (Index i = 0; i < chunk_count(into); ++i) read(first + i, chunks_at(into, i));
  }
}

void CopyReader::begin_sync(Index first, Index count) const {
  ::sync_file_range(file_.descriptor(), kCopyHeaderBytes + first * kChunkBytes, count * kChunkBytes,
                    SYNC_FILE_RANGE_WRITE);
}

std::uint64_t CopyReader::verify(const std::function<void()>& on_progress) const {
  if (!damage_.empty()) throw BadCopy(damage_);
  const Seal seal(copy_);
  const Index batch = std::min(kDiskBatchBytes / kChunkBytes, copy_.chunks());
  Bytes buffer(batch * kChunkBytes);
  std::uint64_t digest = 0;
  for (Index first = 0; first < copy_.chunks(); first += batch) {
    const Chunks chunks = chunks_at(Chunks(buffer), 0, std::min(batch, copy_.chunks() - first));
    read(first, chunks);
    if (!seal.holds(first, chunks)) fail<BadCopy>("{} fails its checksum", copy_.name());
    digest = add_to_digest(digest, chunks);
    on_progress();
  }
  return digest;
}

bool holds_other_contents(const Path& folder, const Copy& copy) {
  const Path path = final_path(folder, copy);
  if (!may_exist(path)) return false;
  const File file(path, O_RDONLY);
  if (file.size() < kCopyHeaderBytes) return false;
  Bytes header(kCopyHeaderBytes);
  file.read_at(0, header);
  return copy.is_foreign(header);
}

Verified verify_on_disk(const Path& folder, const Copy& copy,
                        const std::function<void()>& on_progress) {
  CopyReader reader(final_path(folder, copy), copy);
  ::posix_fadvise(reader.file().descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return {reader.copy(), reader.verify(on_progress)};
}

CopyWriter::CopyWriter(Path folder, const Copy& copy, WriteClass purpose)
    : folder_(std::move(folder)),
      copy_(copy),
      capacity_(std::min(kStagedBytes, copy.file_bytes())),
      staging_(static_cast<std::uint8_t*>(std::aligned_alloc(kDirectAlignment, capacity_)),
               &std::free),
      file_(create_copy_file(folder_, incoming_folder(folder_) / to_hex(random_bytes(8)), copy,
                             purpose)) {
  if (!staging_) throw std::bad_alloc();
  // A file system that refuses this works as well, only through its cache.
  if (copy.file_bytes() > capacity_) ::fcntl(file_.descriptor(), F_SETFL, O_DIRECT);
  append(copy.header());
}

// An open file keeps its room.
CopyWriter::~CopyWriter() {
  const Path path = File(std::move(file_)).path();
  if (may_exist(path)) remove_for_floor(folder_, path);
}

void CopyWriter::append(ByteView chunks) {
  while (!chunks.empty()) {
    const Index count = std::min(std::ssize(chunks), capacity_ - staged_);
    std::memcpy(&staging_[staged_], chunks.data(), count);
    chunks = chunks.subspan(count);
    staged_ += count;
    if (staged_ == capacity_) flush();
  }
}

void CopyWriter::flush() {
  file_.write_at(written_, ByteView(staging_.get(), staged_));
  written_ += std::exchange(staged_, 0);
}

void CopyWriter::finish() {
  flush();
  if (written_ != copy_.file_bytes()) fail("{} is incomplete", copy_.name());
  publish(file_, folder_, copy_);
}

}  // namespace millrace::inline saving
