#include "cluster/protocol/receipts.hpp"

#include <algorithm>

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

// A job needs two, and all of a worker's are in each of its searches for a leader.
constexpr std::size_t kMostReceipts = 256;

bool implies(const Receipt& one, const Receipt& other) {
  return one.job == other.job && one.kind == other.kind && one.era >= other.era &&
         one.after <= other.after && one.through >= other.through;
}

}  // namespace

bool add_receipt(Receipts& receipts, const Receipt& receipt) {
  if (std::ranges::any_of(receipts, [&](const Receipt& old) { return implies(old, receipt); }))
    return false;
  std::erase_if(receipts, [&](const Receipt& old) { return implies(receipt, old); });
  if (receipts.size() >= kMostReceipts) receipts.erase(receipts.begin());
  receipts.push_back(receipt);
  return true;
}

MILLRACE_JSON(Receipt, job, kind, after, through, era)

}  // namespace millrace::inline protocol
