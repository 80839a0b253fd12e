#include "cli/jobs/s3_output.hpp"

#include <fcntl.h>

#include "base/error.hpp"
#include "base/lanes.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

constexpr Index kFilesAtOnce = 8;
constexpr Index kBytesInARead = 1 << 20;

File lock_in(const Path& folder, const std::string& address) {
  std::error_code error;
  if (fs::create_directories(folder, error); error)
    fail<BadInput>("cannot make the folder {}: {}; name another with --staging", folder.string(),
                   error.message());
  File lock(folder / "lock", O_RDWR | O_CREAT);
  if (!lock.try_lock()) fail<BadInput>("another command is writing the same to {}", address);
  return lock;
}

void send_file(const Place& place, const Path& path, const std::string& name) {
  const File file(path, O_RDONLY);
  const Index size = file.size();
  place.write(name, size, [&](const std::function<void(ByteView)>& add) {
    Bytes run;
    for (Index offset = 0; offset < size; offset += kBytesInARead) {
      run.resize(std::min(kBytesInARead, size - offset));
      file.read_at(offset, run);
      add(run);
    }
  });
}

}  // namespace

Option Destination::staging_option() {
  return {"--staging", &staging, "Where files for S3 are made; by default the current folder"};
}

bool Destination::is_in_s3() const {
  if (places::is_in_s3(out)) return true;
  require_no_url("--out", out);
  return false;
}

S3Output::S3Output(std::string_view address, const Path& staging, const std::string& writer)
    : address_(place_address(address)),
      place_(Place::open({address_, S3Settings::from_environment()})),
      root_(fs::absolute(staging) /
            fmt::format("millrace-staging-{:016x}", checksum(bytes_of(address_ + " " + writer)))),
      lock_(lock_in(root_, address_)) {
  fs::remove_all(folder());
  create_folders(folder());
}

S3Output::~S3Output() {
  std::error_code ignored;
  fs::remove_all(root_, ignored);
}

void S3Output::send(const Path& within) const {
  std::map<int, std::vector<Path>, std::greater<>> by_depth;
  for (fs::recursive_directory_iterator entry(within), end; entry != end; ++entry) {
    const std::string name = entry->path().filename();
    if (name.starts_with('.') || is_partial_path(entry->path()))
      entry.disable_recursion_pending();
    else if (entry->is_regular_file())
      by_depth[name == "summary.json" ? -1 : entry.depth()].push_back(entry->path());
  }
  for (const auto& level : by_depth) {
    const std::vector<Path>& paths = level.second;
    for_each_in_lanes(0, std::ssize(paths), kFilesAtOnce, [&](Index number) {
      send_file(*place_, paths[number], paths[number].lexically_relative(folder()));
    });
  }
  for (const auto& [depth, paths] : by_depth)
    for (const Path& path : paths) fs::remove(path);
}

}  // namespace millrace::inline cli
