// Immutable files, kept on a majority of coordinators before etcd refers to them, and on all of
// them soon after. A lone coordinator keeps each twice.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/site.hpp"
#include "cluster/coordinator/store/head.hpp"

namespace millrace::coordinator {

// The value of each etcd key that begins with this is the name of a file. Any other file is
// garbage.
inline constexpr const char* kReferencePrefix = "ref/";

// In a coordinator's data folder.
inline constexpr const char* kFilesFolder = "files";

// Every coordinator has answered, and none has a sound copy.
struct FileLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Thread-safe. A file's name holds its checksum, and the one transaction that may first refer to
// it.
class FileStore {
 public:
  explicit FileStore(const Site& site);
  ~FileStore();

  // Returns the file's name once it is durable on a majority, or throws Unavailable.
  std::string write(const Head& transaction, std::string_view contents);
  // Mends this coordinator's copy from another's if need be. Throws Unavailable or FileLost.
  std::string read(const std::string& name);

  // Fetches the files that are missing here, checks one of the others, and if `tidies`, deletes
  // those that can never be referred to again. For one thread at a time. Throws Unavailable.
  void reconcile(EtcdClient& etcd, bool tidies);

  // Answers another coordinator's request under /peer/files/.
  HttpResponse answer(const IncomingRequest& request);

 private:
  struct Copying;
  struct Replica;

  // From any of the folders, in which it mends the other copies.
  std::optional<std::string> sound_copy(const std::string& name) const;
  Seconds send_next(Replica& replica);

  const Site& site_;
  std::vector<Path> folders_;  // each with a copy of every file
  std::atomic<Index> files_written_ = 0;
  std::string last_checked_;
  std::mutex mutex_;
  std::condition_variable copied_;
  std::list<Replica> replicas_;
};

}  // namespace millrace::coordinator
