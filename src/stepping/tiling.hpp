// How a block is cut into tiles, and the sums that are gathered over them.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "base/bit_sum.hpp"
#include "base/table.hpp"
#include "base/wrong_bits.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

// The most rows in a strip, which is a part of a tile that is made again: see strip_repeater.hpp.
inline constexpr Index kMostRowsOfStrip = 16;

struct Tile {
  Range z, x;
  Index first_group = 0;  // among the groups of rows of one of the block's planes
  HaloPart needs = HaloPart::all;
  Index number = 0;  // its place among the block's
};

// The cuts in x depend on the block alone. Those in z depend on the threads too, but fall between
// groups of rows, so no bit depends on them.
struct Tiling {
  // `vector` is the count of cells in the widest one.
  Tiling(const Box& block, const Layout& layout, int threads, Index vector, Index scalars);

  // Those that need this part of the halo, and no more.
  std::span<const Tile> needing(HaloPart part) const;

  Table<Tile> tiles;        // in order of their needs
  Index groups = 0;         // in a plane
  Index largest_sheet = 0;  // the most values that a tile has in a slot
};

// A T, which is made of doubles, for each group of rows in each plane of a block. After a plane's
// groups come those of a strip, which count for nothing. They wait for most of a sweep, so each has
// the sum of its bits beside it.
template <class T>
class GroupSums {
 public:
  // One tile's groups in one plane, which are to be written while this lives.
  class Writing {
   public:
    Writing(T* values, BitSum<double>* sums, Index count)
        : values_(values), sums_(sums), count_(count) {}
    Writing(const Writing&) = delete;
    Writing& operator=(const Writing&) = delete;
    ~Writing() { std::transform(values_, values_ + count_, sums_, sum_of); }

    // NOLINTNEXTLINE(google-explicit-constructor)
    operator T*() const { return values_; }

   private:
    T* values_;
    BitSum<double>* sums_;
    Index count_;
  };

  GroupSums(const Tiling& tiling, Index ny)
      : groups_(tiling.groups), values_(stride() * ny), sums_(values_.size(), sum_of(T{})) {}

  Writing of(const Tile& tile, Index j) {
    const Index first = j * stride() + tile.first_group;
    return {&values_[first], &sums_[first], ceil_div(tile.z.size(), kRowsInGroup)};
  }

  // A flip from before stays a difference between the group and its sum.
  void add(const Tile& tile, Index j, Index group, const T& more) {
    const Index place = j * stride() + tile.first_group + group;
    sums_[place] -= sum_of(values_[place]);
    values_[place].add(more);
    sums_[place] += sum_of(values_[place]);
  }

  // Throws WrongBits if a group has changed since it was written.
  T total(Index j) const {
    T sum;
    BitSum<double> change = 0;
    for (Index place = j * stride(); place < j * stride() + groups_; ++place) {
      sum.add(values_[place]);
      change += sum_of(values_[place]) - sums_[place];
    }
    require_same_sum(change, 0, "the partial sums of a step");
    return sum;
  }

 private:
  static BitSum<double> sum_of(const T& value) {
    const auto words = std::bit_cast<std::array<BitSum<double>, sizeof(T) / sizeof(double)>>(value);
    return std::accumulate(words.begin(), words.end(), BitSum<double>{0});
  }
  Index stride() const { return groups_ + kMostRowsOfStrip / kRowsInGroup; }

  Index groups_;
  std::vector<T> values_;
  std::vector<BitSum<double>> sums_;
};

}  // namespace millrace::inline stepping
