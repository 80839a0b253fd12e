#include "solver/waiting_rows.hpp"

#include <algorithm>

#include "base/wrong_bits.hpp"

namespace millrace::inline solver {

std::vector<Row> WaitingRows::take_released() {
  // A row whose step has changed may never be released, so all are checked.
  if (std::ranges::any_of(rows_, [](const Waiting& it) { return it.row.hash() != it.hash; })) {
    rows_.clear();
    throw WrongBits("a row of diagnostics");
  }
  std::vector<Row> released;
  for (; any_released(); rows_.pop_front()) released.push_back(std::move(rows_.front().row));
  return released;
}

}  // namespace millrace::inline solver
