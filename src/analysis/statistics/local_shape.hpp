// How the sums of a local average are laid out, and which rank keeps each.
//
// A *place* is a cell's centre in the walls' frame, or a whole line or plane of them. Each has a
// *record* of weighted sums for every slot of windows and every phase. In the saved array, y is the
// height, z is the place's z or 0, and x runs over its x, the slots, the phases and the record.
#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "analysis/statistics/windows.hpp"
#include "case/averages.hpp"

namespace millrace::inline analysis {

// The *signals* at a cell's centre. Each scalar follows, about its origin_of. A component's *rise*
// is half of its change across the cell, so that the variances of the two add up to the mean of
// those on its faces.
enum Signal : Index { kOfU, kOfV, kOfW, kOfP, kRiseOfU, kRiseOfV, kRiseOfW, kSignalsOfFlow };

// Their *products*. The square of a component includes that of its rise. Each scalar follows, times
// u, v, w and itself.
inline constexpr std::array<std::array<Index, 2>, 7> kProductsOfFlow{{{kOfU, kOfU},
                                                                      {kOfV, kOfV},
                                                                      {kOfW, kOfW},
                                                                      {kOfU, kOfV},
                                                                      {kOfU, kOfW},
                                                                      {kOfV, kOfW},
                                                                      {kOfP, kOfP}}};
inline constexpr Index kProductsOfScalar = 4;
inline constexpr Index kMostSignals = kSignalsOfFlow + kMostScalars;

// With several phases, a sample's *offset* from the middle of its phase is from -1 to 1. The mean
// is fitted as a parabola in that, so that its own change across a phase is no part of a variance.
inline constexpr Index kTermsOfParabola = 3;

// At one phase of a wave on the walls, the mean along x takes in every phase of a pulsation. Each
// coefficient of the parabola is then fitted as a sum of *tones*: 1, and the cosine and sine of
// each of the pulsation's first harmonics.
inline constexpr Index kTonesOfPulsation = 1 + 2 * 4;

// A scalar's *level* is its mean over the box. Between sealed walls a source or a flux can raise it
// for ever, which is no fluctuation. It is then summed too: times u, v, w, the scalar and itself,
// and times each term of the fit as a signal is.
enum LevelSum : Index { kLevelTimesScalar = kOfW + 1, kLevelSquared, kLevelAlone };

struct LocalShape {
  // `is_recent` is Windows::has_levels. Without it there are no tones either.
  LocalShape(const Case& settings, Index number, bool is_recent = true);

  // The two signals of a product.
  static std::array<Index, 2> factors_of(Index product);
  // Calls `visit` with each scalar whose level is summed, and those sums in a record.
  void for_each_level(auto* sums, const auto& visit) const {
    sums += first_level;
    for (Index n = 0; n < signals - kSignalsOfFlow; ++n) {
      if (!has_level.at(n)) continue;
      visit(n, sums);
      sums += kLevelAlone + terms;
    }
  }
  // Whether it takes in every phase of a pulsation at each phase of a wave.
  bool mixes_phases(const Case& settings) const;
  // Those that a rank keeps. It may be empty.
  Box places_of(const Layout& layout, Rank rank) const;
  double most_values_of_rank(const Layout& layout) const;  // if its pencils are even
  Box in_array(const Box& some) const {
    return {some.y, some.z, {some.x.begin * width, some.x.end * width}};
  }

  AverageSettings wanted;
  std::string array;  // its name in saves
  Index ny;           // of the grid
  Box places;
  Index signals, products;
  Index powers;                  // of the offset in the fit: 1, or kTermsOfParabola
  Index tones;                   // likewise: 1, or kTonesOfPulsation
  Index terms = tones * powers;  // the power runs faster
  std::array<bool, kMostScalars> has_level;
  // A record has the signals times each term, then the products, then the first 2 powers - 1 powers
  // times each of the first 2 tones - 1 tones, and then the sums of each level.
  Index first_product = terms * signals;
  Index first_power = first_product + products;
  Index first_level = first_power + (2 * tones - 1) * (2 * powers - 1);
  Index record = first_level + std::ranges::count(has_level, true) * (kLevelAlone + terms);
  Index slots;
  Index windows_in_slot = kMostWindows / slots;
  Index width = slots * wanted.phases * record;  // of a place
};

}  // namespace millrace::inline analysis
