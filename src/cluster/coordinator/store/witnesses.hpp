// What the workers remember of this coordinator's disk. They stand in for coordinators that are
// down, which may be the only others to know that the disk is an old copy.
#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/numbers.hpp"

namespace millrace::coordinator {

// Thread-safe.
class Witnesses {
 public:
  void hear(const std::string& worker, Index age);

  // The greatest that any of them gave.
  Index age() const;
  // Whether enough have been heard, if the cluster last had `expected` workers. Even 0 needs a
  // witness, for the disk may have been copied before the first worker joined.
  bool suffice(Index expected) const;

 private:
  mutable std::mutex mutex_;
  std::set<std::string> heard_;
  std::optional<double> first_heard_;
  Index age_ = 0;
};

}  // namespace millrace::coordinator
