// Results that go to S3. HDF5 cannot write a file in order, so each is made on a local disk first.
#pragma once

#include <set>

#include "base/json.hpp"
#include "base/path_lock.hpp"
#include "cli/command.hpp"
#include "cli/jobs/place_lock.hpp"
#include "files/part.hpp"
#include "places/place.hpp"

namespace millrace::inline cli {

// Where a command is told to write.
struct Destination {
  std::string out;
  Path staging = ".";

  Option staging_option();
  // Throws BadInput for any other URL.
  bool is_in_s3() const;
};

// A prefix holds one history of one job, and has one writer at a time, or else sibling parts.
class S3Output {
 public:
  // For that part of an export of the job with that status, or else for its archive. Throws
  // BadInput if the prefix is another's. A folder that such a command left in `staging` when it was
  // killed is emptied, and used again.
  S3Output(std::string_view address, const Path& staging, const Json& status,
           const std::optional<Part>& part);

  const std::string& address() const { return address_; }
  const Place& place() const { return *place_; }
  // What the prefix held as this command's turn began, less what it has removed.
  const FileSizes& found() const { return found_; }
  // Whether 0.4.0 began the export that has this part.
  bool was_begun_by_0_4_0(const Part& part) const;
  // The local folder that stands for the address.
  Path folder() const { return staging_.root / "files"; }
  // A local file that is never sent.
  Path scratch_file() const { return staging_.root / "fetched"; }

  // Throws BadInput if the job has been put back to before a step that the prefix has.
  void require_same_flow(const Json& status) const;
  // Call it before sending any output up to that step, with the status under which that was read.
  void note(Step step, const Json& status);
  // False for a file that may be of another history, since 0.4.0 archived it and kept no note.
  bool is_noted(const std::string& name) const { return !unnoted_.contains(name); }

  // For an export that has staged all its files, with those choices. Throws BadInput if an earlier
  // one may only be frozen, and could yet put a file beside them that does not belong.
  void declare_export(const Json& choices) const;

  // Sends the files in `within`, which is `folder()` or lies below it, and then removes them here.
  // Hidden files stay. An index follows its parts, and summary.json comes last. A file that is not
  // noted is kept in `earlier` before another replaces it.
  void send(const Path& within) const;
  // Each is for a file that was found. The first copies it.
  void keep_in_earlier(const std::string& name) const;
  void remove(const std::string& name);

 private:
  struct Staging {
    Staging(Path folder, const std::string& address);
    Staging(const Staging&) = delete;
    Staging& operator=(const Staging&) = delete;
    ~Staging();

    Path root;
    std::unique_ptr<PathLock> lock;
  };

  void claim(const Json& status, const std::optional<Part>& part) const;
  void require_turn() const;
  bool has_bytes_of(const Path& path, const std::string& name) const;

  std::string address_;
  std::string writer_;
  std::unique_ptr<Place> unguarded_;  // for the claim and the turn
  std::unique_ptr<Place> place_;      // changes nothing once the turn is lost
  Staging staging_;
  std::unique_ptr<PlaceLock> turn_;
  FileSizes found_;
  Json note_;
  std::set<std::string> unnoted_;
};

[[noreturn]] void refuse_a_used_prefix(const std::string& address);

}  // namespace millrace::inline cli
