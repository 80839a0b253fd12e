#include "cluster/leader/jobs/log.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::leader {

Log::Log(const Row& saved, std::span<const Row> rows) : rows_{saved} {
  for (const Row& row : rows)
    if (row.step == end() + 1) append(row);
  durable_ = end();
}

std::vector<Row> Log::unwritten(Index most) const {
  const auto first = rows_.end() - (end() - durable_);
  return {first, first + std::min(most, end() - durable_)};
}

void Log::on_durable(Step logged, Step saved) {
  durable_ = logged;
  while (rows_.front().step < saved) rows_.pop_front();
}

bool is_finite(const Row& row) {
  return std::all_of(kRowColumns.begin(), kRowColumns.end(),
                     [&](const auto& column) { return std::isfinite(row.*column.second); });
}

}  // namespace millrace::leader
