// Rank 0's rows, from when they are made until they are sent.
#pragma once

#include <deque>
#include <vector>

#include "case/row.hpp"

namespace millrace::inline solver {

class WaitingRows {
 public:
  void add(Row row) {
    columns_ = row.columns();
    row.put_seal();
    rows_.push_back(std::move(row));
  }
  Index columns() const { return columns_; }  // of the last that was added
  // Once every rank has checked all that went into them.
  void release_until(Step step) { released_ = std::max(released_, step); }

  bool any_released() const { return !rows_.empty() && rows_.front().step <= released_; }
  // If one has changed, it forgets them all and throws WrongBits.
  std::vector<Row> take_released();

 private:
  std::deque<Row> rows_;
  Step released_;
  Index columns_ = std::ssize(kRowColumns);
};

}  // namespace millrace::inline solver
