#include "cli/jobs/doorway.hpp"

#include "base/clock.hpp"
#include "base/file_lock.hpp"
#include "base/json.hpp"
#include "base/path_lock.hpp"
#include "base/process.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

class LockedDoorway : public Doorway {
 public:
  LockedDoorway(const File& folder, const File& users) : folder_(folder), users_(users) {}

  void shut() override { wait_for_lock(folder_, Lock::exclusive); }
  void open() override { unlock(folder_); }
  bool is_alone() const override { return try_lock(users_, Lock::exclusive); }
  void enter() override { try_lock(users_, Lock::shared); }

 private:
  const File& folder_;
  const File& users_;
};

class MarkedDoorway : public Doorway {
 public:
  MarkedDoorway(const File& folder, const File& users)
      : folder_(folder), users_name_(users.path().filename()) {}

  void shut() override {
    while (!door_ && fs::exists(place_of(folder_) / users_name_))
      if (door_ = try_mark(".door"); !door_) std::this_thread::sleep_for(Seconds(0.05));
  }
  void open() override { door_.reset(); }

  bool is_alone() const override {
    std::vector<Path> others;
    std::error_code removed;
    for (const Path& path : fs::directory_iterator(place_of(folder_), removed))
      if (path.stem().string().starts_with(kUserMark) && path.filename() != own_name_)
        others.push_back(path);
    return PathLock::holders_of(others).empty();
  }
  void enter() override { own_ = try_mark(own_name_); }

 private:
  static constexpr std::string_view kUserMark = ".used-by-";

  std::unique_ptr<PathLock> try_mark(const std::string& name) const {
    return PathLock::try_take(place_of(folder_) / name, "a run's cluster");
  }

  const File& folder_;
  Path users_name_;
  std::string own_name_ = std::string(kUserMark) + to_hex(random_bytes(4));
  std::unique_ptr<PathLock> door_;
  std::unique_ptr<PathLock> own_;  // last, so that it goes before the door opens
};

}  // namespace

std::unique_ptr<Doorway> Doorway::of(const File& folder, const File& users) {
  if (has_locks(place_of(folder))) return std::make_unique<LockedDoorway>(folder, users);
  return std::make_unique<MarkedDoorway>(folder, users);
}

Path place_of(const File& folder) {
  return target_of(fmt::format("/proc/self/fd/{}", folder.descriptor()));
}

}  // namespace millrace::inline cli
