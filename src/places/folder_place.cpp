#include "places/folder_place.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "places/parts.hpp"

namespace millrace::inline places {
namespace {

namespace fs = std::filesystem;

constexpr Index kPartBytes = 1 << 20;
// For each further call that hangs there, a folder is left alone for longer. It is never given up,
// since a share may be mounted afresh while the old calls still hang.
constexpr Index kFewAbandoned = 16;
constexpr double kRestSecondsForEach = 8;

// The calls into file systems that nobody waits for any more. Their threads may outlive `main`.
struct Abandoned {
  std::mutex mutex;
  std::condition_variable_any call_ended;
  struct Folder {
    std::set<std::thread::id> threads;
    double latest = 0;  // when the last of them was left
  };
  std::map<Path, Folder> folders;

  bool is_left_alone(const Path& root) const {
    const auto found = folders.find(root);
    if (found == folders.end()) return false;
    const auto& [threads, latest] = found->second;
    return monotonic_seconds() - latest <
           kRestSecondsForEach * static_cast<double>(std::ssize(threads) - kFewAbandoned);
  }

  void add(const Path& root, std::thread::id thread) {
    folders[root].threads.insert(thread);
    folders[root].latest = monotonic_seconds();
  }

  void end_call(const Path& root) {
    folders[root].threads.erase(std::this_thread::get_id());
    if (folders[root].threads.empty()) folders.erase(root);
    call_ended.notify_all();
  }

  static std::shared_ptr<Abandoned> all() {
    static const auto one = std::make_shared<Abandoned>();
    return one;
  }
};

// Unlike create_folders, it never makes `root`.
void create_between(Path root, const Path& below) {
  for (const Path& part : below) {
    if (fs::create_directory(root / part)) sync_folder(root);
    root /= part;
  }
}

// Each part is synced, so that no burst of dirty pages leaves later, whatever the pace.
void write_part(const Path& path, Index offset, ByteView part) {
  File file(path, offset == 0 ? O_WRONLY | O_CREAT | O_EXCL : O_WRONLY);
  file.write_at(offset, part);
  file.sync();
  ::posix_fadvise(file.descriptor(), offset, std::ssize(part), POSIX_FADV_DONTNEED);
}

Bytes read_part(const Path& root, const std::string& name, Index offset, Index bytes) {
  try {
    const File file(root / name, O_RDONLY);
    Bytes part(std::clamp<Index>(file.size() - offset, 0, bytes));
    file.read_at(offset, part);
    return part;
  } catch (const std::system_error& error) {
    if (!fs::exists(root)) throw;
    if (error.code() != std::errc::no_such_file_or_directory) throw UnreadableFile(error.what());
    fail<NoSuchFile>("{} is missing", (root / name).string());
  }
}

struct Entries {
  FileSizes files;
  std::vector<Path> folders;
};

Entries entries_of(const Path& root, const Path& below) {
  Entries entries;
  std::error_code error;
  const fs::directory_iterator first(root / below, error);
  // Another writer may remove what has just been listed.
  if (error && (below.empty() || error != std::errc::no_such_file_or_directory))
    throw std::system_error(error, "cannot list " + (root / below).string());
  for (const fs::directory_entry& entry : first) {
    const Path name = below / entry.path().filename();
    if (entry.is_directory(error) && !entry.is_symlink(error))
      entries.folders.push_back(name);
    else if (const auto bytes = static_cast<Index>(entry.file_size(error)); !error)
      entries.files[name] = bytes;
  }
  return entries;
}

class FolderPlace final : public Place {
 public:
  FolderPlace(Path root, PlaceOptions options)
      : root_(std::move(root)), options_(std::move(options)) {}

  void create() const override {
    call([root = root_] { create_folders(root); });
  }

  void write(const std::string& name, Index bytes, const Payload& contents) const override {
    const Path path = root_ / name, partial = partial_path(path);
    call([root = root_, name] { create_between(root, Path(name).parent_path()); });
    try {
      Index written = 0;
      for_each_part(contents, bytes, kPartBytes, [&](Bytes part) {
        const Index offset = std::exchange(written, written + std::ssize(part));
        call([partial, offset, part = std::move(part)] { write_part(partial, offset, part); });
        options_.pace(written - offset);
      });
      call([partial, path] {
        fs::rename(partial, path);
        sync_folder(path.parent_path());
      });
    } catch (...) {
      call([partial] { ::unlink(partial.c_str()); });
      throw;
    }
  }

  Bytes read(const std::string& name, Index offset, Index bytes) const override {
    return call([=, root = root_] { return read_part(root, name, offset, bytes); });
  }

  FileSizes list() const override {
    FileSizes files;
    for (std::vector<Path> folders{Path()}; !folders.empty();) {
      Entries found = call([root = root_, one = folders.back()] { return entries_of(root, one); });
      folders.pop_back();
      folders.insert(folders.end(), found.folders.begin(), found.folders.end());
      files.merge(found.files);
    }
    return files;
  }

  void remove(const std::string& name) const override {
    call([root = root_, name] {
      fs::remove(root / name);
      Path folder = Path(name).parent_path();
      while (!folder.empty() && ::rmdir((root / folder).c_str()) == 0)
        folder = folder.parent_path();
    });
  }

 private:
  // A call into a hung share cannot be interrupted. So it has a thread of its own, which can be
  // left behind, and `work` must own all that it uses.
  template <class Work>
  std::invoke_result_t<Work> call(Work work) const {
    const std::shared_ptr<Abandoned> abandoned = Abandoned::all();
    std::packaged_task<std::invoke_result_t<Work>()> task(std::move(work));
    auto result = task.get_future();
    std::unique_lock lock(abandoned->mutex);
    if (abandoned->is_left_alone(root_))
      fail("{} is not tried for now, since many earlier calls still hang there", root_.string());
    std::thread thread([abandoned, root = root_, task = std::move(task)]() mutable {
      task();
      const std::lock_guard ending(abandoned->mutex);
      abandoned->end_call(root);
    });
    if (!abandoned->call_ended.wait_for(lock, options_.stop, options_.patience, [&] {
          return result.wait_for(Seconds(0)) == std::future_status::ready;
        })) {
      abandoned->add(root_, thread.get_id());
      thread.detach();
      if (options_.stop.stop_requested()) fail("the work on {} was stopped", root_.string());
      fail("{} does not answer", root_.string());
    }
    lock.unlock();
    thread.join();
    return result.get();
  }

  Path root_;
  PlaceOptions options_;
};

}  // namespace

std::unique_ptr<Place> open_folder_place(Path folder, const PlaceOptions& options) {
  return std::make_unique<FolderPlace>(std::move(folder), options);
}

}  // namespace millrace::inline places
