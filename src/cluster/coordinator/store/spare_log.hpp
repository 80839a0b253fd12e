// A lone coordinator's entries, once more and outside etcd, for when etcd loses some or all of
// them.
//
// The file begins with all the entries, and each change is added before etcd is given it. So it
// lacks nothing that was acknowledged. If it cannot be written it is removed, and never left stale.
#pragma once

#include "cluster/coordinator/site.hpp"
#include "cluster/coordinator/store/head.hpp"

namespace millrace::coordinator {

struct SparedEntries {
  Head head;                    // as its last change leaves it, but only the term and the sequence
  Values entries;               // with their seals
  std::optional<Changes> last;  // unless it has just been begun
};

// Nothing if it is missing or damaged.
std::optional<SparedEntries> read_spare_log(const Site& site);

// For one thread at a time.
class SpareLog {
 public:
  explicit SpareLog(const Site& site);

  // Whether it should be begun again: it is long, or was removed a while ago.
  bool is_due() const;
  // `next` is the head of the next transaction. These throw only if the file can be neither written
  // nor removed.
  void begin(const Head& next, const Values& entries);
  void add(const Head& next, const Changes& changes);
  void remove();

 private:
  Path path_;
  std::optional<File> file_;
  Index size_ = 0;
  Index first_size_ = 0;
  double retry_at_ = 0;
};

}  // namespace millrace::coordinator
