#include "solver/waiting_rows.hpp"

#include <algorithm>

#include "base/wrong_bits.hpp"

namespace millrace::inline solver {

std::vector<Row> WaitingRows::take_released() {
  // A row whose step has changed may never be released, so all are checked.
  if (!std::ranges::all_of(rows_, &Row::is_sound)) {
    rows_.clear();
    throw WrongBits("a row of diagnostics");
  }
  std::vector<Row> released;
  for (; any_released(); rows_.pop_front()) released.push_back(std::move(rows_.front()));
  return released;
}

}  // namespace millrace::inline solver
