#include "base/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "base/error.hpp"
#include "base/file_lock.hpp"

namespace millrace::inline base {

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

File::File(Path path, int flags, mode_t mode)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  if (!descriptor_) fail_errno("cannot open {}", path_.string());
}

void File::write_at(Index offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(descriptor(), bytes.data(), bytes.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail_errno("cannot write {}", path_.string());
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void File::read_at(Index offset, std::span<std::uint8_t> into) const {
  while (!into.empty()) {
    const ssize_t count = ::pread(descriptor(), into.data(), into.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count == 0) errno = ENODATA;
    if (count <= 0) fail_errno("cannot read {} at byte {}", path_.string(), offset);
    into = into.subspan(count);
    offset += count;
  }
}

Index File::size() const {
  struct stat status {};
  if (::fstat(descriptor(), &status) != 0) fail_errno("cannot measure {}", path_.string());
  return status.st_size;
}

void File::sync() {
  if (::fsync(descriptor()) != 0) fail_errno("cannot sync {}", path_.string());
}

bool File::try_lock() { return base::try_lock(*this, Lock::exclusive); }

std::string read_file(const Path& path) {
  const File file(path, O_RDONLY);
  std::string contents;
  std::array<char, 1 << 16> chunk{};
  // Read to the end rather than by size, which pipes and /proc do not have.
  while (const ssize_t count = ::read(file.descriptor(), chunk.data(), chunk.size())) {
    if (count < 0 && errno != EINTR) fail_errno("cannot read {}", path.string());
    if (count > 0) contents.append(chunk.data(), count);
  }
  return contents;
}

void sync_folder(const Path& folder) {
  const File opened(folder.empty() ? "." : folder, O_RDONLY | O_DIRECTORY);
  // Some network file systems have no such thing as syncing a folder.
  if (::fsync(opened.descriptor()) != 0 && errno != EINVAL)
    fail_errno("cannot sync {}", opened.path().string());
}

void create_folders(const Path& folder) {
  if (folder.empty() || std::filesystem::is_directory(folder)) return;
  create_folders(folder.parent_path());
  std::filesystem::create_directory(folder);
  // A shared parent may let users write but not read. Then the new folder's own sync must do.
  const Path parent = folder.has_parent_path() ? folder.parent_path() : ".";
  sync_folder(::faccessat(AT_FDCWD, parent.c_str(), R_OK, AT_EACCESS) == 0 ? parent : folder);
}

Path partial_path(const Path& path) {
  return fmt::format("{}.{}.partial", path.string(), to_hex(random_bytes(4)));
}

bool is_partial_path(const Path& path) {
  const std::string mark = path.stem().extension();
  return path.extension() == ".partial" && mark.size() == 9 &&
         mark.find_first_not_of("0123456789abcdef", 1) == std::string::npos;
}

void write_file_durably(const Path& path, ByteView contents, mode_t mode) {
  const Path partial = partial_path(path);
  try {
    File file(partial, O_WRONLY | O_CREAT | O_EXCL, mode);
    file.write_at(0, contents);
    file.sync();
    std::filesystem::rename(partial, path);
  } catch (...) {
    ::unlink(partial.c_str());
    throw;
  }
  sync_folder(path.parent_path());
}

TemporaryFolder::TemporaryFolder() {
  std::string name = std::filesystem::temp_directory_path() / "millrace-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) fail_errno("cannot create {}", name);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace millrace::inline base
