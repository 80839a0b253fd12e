// What a worker remembers of the coordinators' records, so that it can tell them if they have gone
// back in time. journal/stale-records.md gives the reasoning.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline protocol {

// One state of the leaders' records.
struct Mark {
  Index era = 0;     // rises each time that an administrator accepts a loss of records
  Index commit = 0;  // how many batches have been committed
  // The term that committed the last of them. It is named by the microsecond at which it began,
  // because records that go back in time use the terms' numbers again.
  Index author = 0;
  Index next_job = 0;  // the number that the next job would get
  // The rest are 0 from 0.4.0.
  Index term = 0;         // the author's number
  Index date = 0;         // of the commit, in microseconds
  Index given_up_to = 0;  // the latest date among the marks whose loss has been accepted
  auto operator<=>(const Mark&) const = default;
};

// Of each coordinator's disk, by name. coordinator/store/peers.hpp says what an age is.
using DiskAges = std::map<std::string, Index>;

// The first bits of the digests of tokens that have been removed or replaced, the oldest first.
using RevokedTokens = std::vector<Index>;
inline constexpr std::size_t kRevokedTokensNoted = 8;

struct Testimony {
  Mark mark;  // the latest that any orders rested on
  DiskAges ages;
  bool is_lost = false;   // the disk has had one, which is damaged or gone
  RevokedTokens revoked;  // the latest
};

MILLRACE_HAS_JSON(Mark);
MILLRACE_HAS_JSON(Testimony);

}  // namespace millrace::inline protocol
