// Results that go to S3. HDF5 cannot write a file in order, so each is made on a local disk first.
//
// No lock stops a request that has been sent. So a name there only ever stands for one content, and
// it does not matter how late, or how often, it is written.
#pragma once

#include <atomic>

#include "base/json.hpp"
#include "base/path_lock.hpp"
#include "cli/command.hpp"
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

// What a prefix is bound to, besides its job.
struct Binding {
  Json contents;     // whatever decides the files
  std::string stem;  // of the subfolder that gets them, if the prefix has others
  Json notes;        // for later writers of the same contents
};

class S3Output {
 public:
  // For the job with that status. Throws BadInput if the prefix is another job's, or the same
  // `writer` is at work from that `staging`. A folder that it left there when it was killed is
  // emptied, and used again. Once the server has answered, an outage is waited out for `patience`.
  S3Output(std::string_view address, const Path& staging, const Json& status,
           const std::string& writer, Seconds patience);

  // Call it before sending anything. From then on, this stands for the prefix if that is free or
  // has those contents, and else for a subfolder, of which it tells the user. Returns the notes of
  // the first writer there. Throws BadInput if another job has taken the prefix.
  Json bind(const Binding& wanted);

  const std::string& address() const { return address_; }
  // As a command's last line, which scripts and the Python package read.
  void tell_of_address() const { fmt::print("The results are in {}\n", address_); }
  const Place& place() const { return *place_; }
  std::unique_ptr<Place> open_within(std::string_view subfolder) const;
  // What it held before this command's files, less what that has removed.
  const FileSizes& found() const { return found_; }
  // The local folder that stands for the address.
  Path folder() const { return staging_.root / "files"; }
  void empty_folder() const;
  // A local file that is never sent.
  Path scratch_file() const { return staging_.root / "fetched"; }

  // Sends the files in `within`, which is `folder()` or lies below it, and then removes them here.
  // Hidden files stay. An index follows its parts, and summary.json comes last.
  void send(const Path& within) const;
  void send_file(const Path& path, const std::string& name) const;
  // Its name must never be needed again, since the request may arrive at any time.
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

  void enter(const std::string& address);
  Json stored_mark() const;
  Json mark_after_proposing(const Json& own) const;
  bool outlasts(Seconds failed_for, const std::string& error) const;

  std::string prefix_;  // that the user named
  Json job_;            // its mark
  Seconds patience_;
  bool has_answered_ = false;
  mutable std::atomic<double> told_at_ = -INFINITY;  // of an outage
  Staging staging_;
  std::string address_;
  std::unique_ptr<Place> place_;
  FileSizes found_;
};

}  // namespace millrace::inline cli
