// Proof that output was let go on purpose. A worker gets it with the order to delete that output,
// and shows it to later leaders, whose records may be older. See journal/receipts.md.
#pragma once

#include <vector>

#include "saving/dataset.hpp"

namespace millrace::inline protocol {

// The job's user has archived or forgotten all its datasets of one kind, in a range of steps.
struct Receipt {
  JobId job;
  DatasetKind kind = DatasetKind::save;
  Step after;
  Step through;
  Index era = 0;  // as in Mark; a later one may compute those steps anew

  bool covers(const DatasetId& id) const {
    return id.job == job && id.kind == kind && after < id.step && id.step <= through;
  }
  auto operator<=>(const Receipt&) const = default;
};

// The oldest first.
using Receipts = std::vector<Receipt>;

// Drops those that another implies, and the oldest if there are too many. Returns false if the
// receipt adds nothing.
bool add_receipt(Receipts& receipts, const Receipt& receipt);

MILLRACE_HAS_JSON(Receipt);

}  // namespace millrace::inline protocol
