#include "cluster/leader/state/log.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::leader {

Log::Log(const Row& saved, std::span<const Row> rows) : rows_{saved} {
  for (const Row& row : rows) {
    if (row.step != end() + 1) continue;
    append(is_lost_row(row) ? Row(last()) : row);
    if (!is_lost_row(row)) continue;
    rows_.back().step = row.step;
    rows_.back().seal = 0;
    lost_.insert(row.step);
  }
  durable_ = end();
}

void Log::restore(const Row& row) {
  if (lost_.erase(row.step) > 0 || !at(row.step).is_sound())
    rows_.at(row.step - rows_.front().step) = row;
}

std::vector<Row> Log::unwritten(Index& values_left) const {
  std::vector<Row> rows;
  for (Step step = durable_ + 1; step <= end() && values_left > 0; ++step)
    values_left -= rows.emplace_back(at(step)).columns();
  return rows;
}

void Log::drop_unwritten() {
  while (end() > durable_) rows_.pop_back();
}

void Log::on_durable(Step logged, Step saved) {
  durable_ = logged;
  while (rows_.front().step < saved) rows_.pop_front();
}

bool is_finite(const Row& row) {
  bool finite = true;
  row.for_each_column([&](std::string_view, double value) { finite &= std::isfinite(value); });
  return finite;
}

Row lost_row(Step step) { return {.step = step, .time = std::nan("")}; }

bool is_lost_row(const Row& row) { return std::isnan(row.time); }

}  // namespace millrace::leader
