// A job's diagnostics, each step once and in order, whichever coordinator answers.
#pragma once

#include <span>

#include "case/row.hpp"
#include "cluster/client/client.hpp"

namespace millrace::inline client {

// Whether a job in this state has stopped for good, unless it is extended.
bool has_ended(std::string_view state);
// Throws BadInput unless that is the job of that date. A cluster that is wiped uses its ids again.
void require_same_job(const std::string& job, double submitted, const Json& status);

class RowStream {
 public:
  RowStream(Client& client, const std::string& job, Step first);

  // The rows that follow the last call's, valid until the next. If there are none yet it waits for
  // up to `wait_seconds`. After Unreachable it can be called again.
  std::span<const Row> next(double wait_seconds);

  // As of the last call of `next`.
  const std::string& state() const { return state_; }
  bool caught_up() const { return !state_.empty() && wanted_ > logged_; }

 private:
  Client& client_;
  std::string job_;
  std::optional<double> submitted_;
  Step wanted_;
  Step logged_;
  std::string state_;
  std::vector<Row> rows_;
};

}  // namespace millrace::inline client
