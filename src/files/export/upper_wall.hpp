// A stored field, with v on the upper wall too, which no save holds.
#pragma once

#include "case/case.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

class WithUpperWall : public SummingSource {
 public:
  WithUpperWall(ArraySource& stored, const Case& settings) : stored_(stored), settings_(settings) {}

  WordSum read_summed(std::string_view name, const View& into) override;

 private:
  // What the last cells leave over.
  std::vector<double> from_continuity(const Box& wall);

  ArraySource& stored_;
  const Case& settings_;
};

}  // namespace millrace::inline files
