// How a job is getting on, on standard error: one line that is redrawn on a terminal, and an
// occasional line in a log.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "case/row.hpp"

namespace millrace::inline cli {

class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { clear(); }

  // Whether it is time for another call of `show`.
  bool is_due() const;
  // Also says, once each, why the job is not running and what it warns of.
  void show(const Json& status, const std::optional<Row>& latest);
  // Says `news` on a line of its own, unless it has just been said.
  void announce(const std::string& news);
  // Takes the redrawn line away, so that something else can be printed.
  void clear();
  void redraw();

 private:
  bool on_terminal_;
  bool drawn_ = false;
  double shown_at_ = 0;
  double logged_at_ = 0;
  double began_at_;
  std::string line_;
  std::string news_;
  std::set<std::string> warned_;
};

}  // namespace millrace::inline cli
