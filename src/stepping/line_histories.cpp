#include "stepping/line_histories.hpp"

namespace millrace::inline stepping {

std::vector<LineHistory*> LineHistories::of(const std::vector<TravellingLine>& lines, Index nx) {
  std::vector<LineHistory*> wanted;
  std::vector<LineHistory*> added;
  for (const TravellingLine& line : lines) {
    const auto [entry, is_new] = histories_.try_emplace(line);
    wanted.push_back(&entry->second);
    if (is_new) added.push_back(&entry->second);
  }
  if (added.empty()) return wanted;

  const Index floats = LineHistory::floats(nx);
  Buffer& buffer = buffers_.emplace_back(std::ssize(added) * floats / 2);
  for (Index n = 0; n < std::ssize(added); ++n)
    added[n]->values = reinterpret_cast<float*>(buffer.data()) + n * floats;
  return wanted;
}

}  // namespace millrace::inline stepping
