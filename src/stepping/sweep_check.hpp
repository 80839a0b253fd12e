// Checks what one sweep reads against its sums, and sums what it delivers.
#pragma once

#include "kernels/flow/delivery.hpp"
#include "stepping/array_sums.hpp"

namespace millrace::inline stepping {

template <class Real>
class SweepCheck {
 public:
  explicit SweepCheck(int threads) : tallies_(threads) {}

  // Begins a sweep, whose inputs are then named. The pressures are not among them, since the
  // correction reads those later.
  void begin();
  void add_field(const ArraySums<Real>& sums) { inputs_.at(count_++) = &sums; }

  // Those of an input.
  const ArraySums<Real>& sums_of(const BasicView<Real>& array) const {
    return *inputs_[place_of(array)];
  }

  // What a tile found in plane j of an input, for each j from -1 to ny.
  void after_reading(const ArraySums<Real>& sums, const Tile& tile, Index j, FramedBits<Real> found,
                     int thread);
  void after_delivery(DeliveredBits<Real> bits, int thread) {
    tallies_[thread].delivered.add(bits);
  }
  DeliveredBits<Real> delivered_by(int thread) const { return tallies_[thread].delivered; }
  void found_wrong_sheet(int thread) { tallies_[thread].has_wrong_sheet = true; }

  // Throws WrongBits, unless every input was as it should be.
  DeliveredBits<Real> finish() const;

 private:
  // The fields of two stages.
  static constexpr std::size_t kMostInputs = 2 * std::tuple_size_v<FieldsOf<Real>>;

  struct alignas(64) Tally {
    // The walls' ghosts count apart. They may be mirrored and summed again during the sweep, and
    // would then make up for a flip in the cells beside them.
    std::array<BitSum<Real>, kMostInputs> cells{}, beyond_walls{};
    const ArraySums<Real>* damaged = nullptr;
    bool has_wrong_sheet = false;
    DeliveredBits<Real> delivered;
  };

  std::size_t place_of(const BasicView<Real>& array) const;

  std::array<const ArraySums<Real>*, kMostInputs> inputs_;
  std::size_t count_ = 0;
  std::vector<Tally> tallies_;  // for each thread
};

}  // namespace millrace::inline stepping
