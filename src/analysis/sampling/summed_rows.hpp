// A part of a sample that waits in an array, with a sum of its bits for each height.
#pragma once

#include <vector>

#include "analysis/sampling/summed_round.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline analysis {

// Threads may work at different heights at once.
class SummedRows {
 public:
  // For `each` value at each of `places`. Every row is then to be written.
  void reshape(const Box& places, Index each) {
    values_.resize(std::max<std::size_t>(values_.size(), places.size() * each));
    sums_.assign(places.y.size(), 0);
    view_ = View::packed(values_.data(),
                         {places.y, places.z, {places.x.begin * each, places.x.end * each}});
  }
  ConstView view() const { return view_; }

  // Calls add(row) on a row of zeros.
  void write(Index j, Index k, const auto& add) {
    const std::span row(view_.line(j, k), view_.box.x.size());
    std::ranges::fill(row, 0.0);
    add(row.data());
    sums_[j - view_.box.y.begin] += bit_sum(row);
  }
  // Of the rows at those heights, of which there may be none.
  Message message_of(Range heights, Mesh& mesh) const {
    Message message =
        mesh.allocate(heights.size() * view_.stride_y * Index{sizeof(double)} + kBytesOfSum);
    BitSum<double> sum = 0;
    double* to = message.doubles().data();
    for (Index j = heights.begin; j < heights.end; ++j) {
      to = std::copy_n(view_.line(j, view_.box.z.begin), view_.stride_y, to);
      sum += sums_[j - view_.box.y.begin];
    }
    return with_sum(std::move(message), sum);
  }
  // After the last use of a height's rows, which may then be written again. Throws WrongBits.
  void release(Index j) {
    require_same_sum(bit_sum(view_.line(j, view_.box.z.begin), view_.stride_y),
                     std::exchange(sums_[j - view_.box.y.begin], 0), kWaitingSample);
  }

 private:
  std::vector<double> values_;
  std::vector<BitSum<double>> sums_;
  View view_;
};

}  // namespace millrace::inline analysis
