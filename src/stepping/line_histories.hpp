// What a rank remembers of the lines that it has sent and received. It only shortens messages, so
// it is not saved: every attempt starts with none.
#pragma once

#include <map>
#include <vector>

#include "kernels/coding/line_coding.hpp"

namespace millrace::inline stepping {

// It has one history, whichever array holds it and whichever exchange carries it.
struct TravellingLine {
  Rank peer;
  int field = 0;
  Index j = 0;
  Index k = 0;

  auto operator<=>(const TravellingLine&) const = default;
};

class LineHistories {
 public:
  // In the same order. They last as long as this does.
  std::vector<LineHistory*> of(const std::vector<TravellingLine>& lines, Index nx);

 private:
  std::map<TravellingLine, LineHistory> histories_;
  std::vector<Buffer> buffers_;
};

}  // namespace millrace::inline stepping
