// The tail of a job's diagnostics log: the rows after its last save, which a restart recomputes.
#pragma once

#include <deque>
#include <set>
#include <span>
#include <vector>

#include "case/row.hpp"

namespace millrace::leader {

class Log {
 public:
  Log() = default;
  // `saved` is the row of the last save. All of `rows` are durable.
  Log(const Row& saved, std::span<const Row> rows);

  // From the last durable save's step to `end`.
  const Row& at(Step step) const { return rows_.at(step - rows_.front().step); }
  const Row& last() const { return rows_.back(); }
  Step end() const { return last().step; }
  Step durable() const { return durable_; }

  void append(const Row& row) { rows_.push_back(row); }
  // A row that is lost has the values of the one before, until it has been computed again. One that
  // has changed in memory is replaced too.
  void restore(const Row& row);
  // The first rows that are not durable. Their values count against `values_left`.
  std::vector<Row> unwritten(Index& values_left) const;
  void drop_unwritten();
  void on_durable(Step logged, Step saved);

 private:
  std::deque<Row> rows_{Row{}};
  Step durable_;
  std::set<Step> lost_;
};

bool is_finite(const Row& row);

// Holds the place of a row of which every copy is damaged. No other row in a log has a NaN.
Row lost_row(Step step);
bool is_lost_row(const Row& row);

}  // namespace millrace::leader
