// Values that a case gives cell by cell. They are part of the case, and go wherever it does.
#pragma once

#include <array>
#include <string>

#include "base/table.hpp"
#include "grid/box.hpp"

namespace millrace::inline cases {

// That all the maps of one case may hold. Every worker is sent them, and the coordinators keep
// them.
inline constexpr Index kMostMapValues = 1 << 16;

// A *map* has a float for each cell's centre, and repeats along every axis.
class CellMap {
 public:
  CellMap() = default;
  // `values` are those of `shape`, which begins at 0, in (y, z, x) order.
  CellMap(const Box& shape, std::span<const float> values);
  // From `text()`. Throws if that is malformed.
  static CellMap parse(const std::string& text);

  float at(Index j, Index k, Index i) const;
  const Box& shape() const { return shape_; }
  // The shape, but for one cell along each axis in which the map is uniform.
  const Box& period() const { return period_; }
  // The part of the period that is held. The map is 0 in the rest.
  const Box& window() const { return window_; }
  std::span<const float> values() const { return {values_.data(), values_.size()}; }  // of that
  double least() const { return least_; }
  double greatest() const { return greatest_; }
  double strongest() const { return std::max(greatest_, -least_); }
  double mean() const { return mean_; }
  double mean_size() const { return mean_size_; }

  // One line, of letters, digits and " +/=".
  std::string text() const;
  bool operator==(const CellMap& other) const;

 private:
  void hold(std::vector<float> values);

  Box shape_{{0, 1}, {0, 1}, {0, 1}};
  Box period_ = shape_;
  Box window_;
  Table<float> values_;
  double least_ = 0, greatest_ = 0, mean_ = 0, mean_size_ = 0;
};

MILLRACE_HAS_JSON(CellMap);

// A map, laid out so that a kernel can load a vector of it from any cell.
class MapLines {
 public:
  static constexpr Index kRun = 17;  // the widest vector of floats, and one more

  MapLines() = default;
  explicit MapLines(const CellMap& map) : MapLines(map.period(), map.window(), map.values()) {}
  // As in CellMap, but in z and x the window may run past the period's ends.
  MapLines(const Box& period, const Box& window, std::span<const float> values);

  // The values of kRun cells along x. k and i are above -kLeastCell.
  const float* from(Index j, Index k, Index i) const {
    static constexpr std::array<float, kRun> kZeros{};
    const Index plane = is_uniform_in_y_ ? 0 : j - planes_.begin, row = z_.of(k), cell = x_.of(i);
    const bool is_held = plane >= 0 && plane < planes_.size() && row < z_.held && cell < x_.held;
    return is_held ? &values_[(plane * z_.held + row) * (x_.held + kRun) + cell] : kZeros.data();
  }

 private:
  static constexpr Index kLeastCell = 64;

  struct Axis {
    Axis() = default;
    Axis(Range cells, Index length)
        : held(std::min(cells.size(), length)),
          bias(round_up(kLeastCell, length) + wrap(-cells.begin, length)),
          period(length),
          inverse(UINT64_MAX / period + 1) {}
    // A cell's place among those held, which may be past them. The two products give the remainder
    // of a 32-bit number far faster than a division.
    Index of(Index cell) const {
      const std::uint64_t fraction = inverse * static_cast<std::uint64_t>(cell + bias);
      return static_cast<Index>(__uint128_t{fraction} * period >> 64);
    }

    Index held = 0;
    Index bias = kLeastCell;
    std::uint64_t period = 1;
    std::uint64_t inverse = 0;  // of the period, in units of 2^-64
  };

  bool is_uniform_in_y_ = false;
  Range planes_;
  Axis z_, x_;
  Table<float> values_;
};

}  // namespace millrace::inline cases
