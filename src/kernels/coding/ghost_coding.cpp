#include "kernels/coding/ghost_coding.hpp"

#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/dispatch.hpp"
#include "base/rounder.hpp"
#include "kernels/coding/fading_weights.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/ghost_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/coding/bit_streams-inl.hpp"
#include "kernels/coding/ghost_moves-inl.hpp"
#include "kernels/coding/running_difference-inl.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

// Encodes or decodes one plane. What lanes hold past the end of a line reaches no cell.
template <class Real>
class PlaneCoder {
 public:
  using Coder = GhostCoder<Real>;
  using Fields = typename Coder::Fields;

  static HWY_FLATTEN void encode(Coder& coder, Fields fields, Index j, const Spacing& below) {
    GhostMoves<Real> moves(coder.values.data(), j);
    const auto largest = [&](int field) { return &coder.largest[field * kVectorValues<Real>]; };
    for (int field = 0; const Rounding& rounding : coder.plan.roundings)
      hn::Store(all(rounding.usual_size * (1 - Limits::epsilon())), kTag, largest(field++));
    for_each_move(coder.plan, [&](const auto& cells) HWY_ATTR {
      Sizes most = sizes_of(at(largest(cells.field)));
      moves.gather(cells, fields[cells.field],
                   [&](Reals values) HWY_ATTR { most = hn::Max(most, sizes_of(values)); });
      hn::Store(hn::BitCast(kTag, most), kTag, largest(cells.field));
    });
    for (int field = 0; field < std::ssize(coder.quanta); ++field) {
      const Exponent exponent = choose_exponent(coder, field, sizes_of(at(largest(field))));
      std::memcpy(coder.streams.next_byte, &exponent, sizeof exponent);
      coder.streams.next_byte += sizeof exponent;
      set_quantum(coder, field, exponent);
    }
    code_lines<true>(coder, below, coder.plan.lines, coder.misses.data());
    std::fill_n(&coder.misses[coder.plan.cells], kLanes, 0);
    if constexpr (Coder::kCodesClosely) {
      const bool has_weights = coder.recall.is_due();
      coder.recall.encode(coder.misses.data(), j, coder.quanta);
      std::uint8_t*& next = coder.streams.next_byte;
      if (has_weights) next = std::ranges::copy(coder.recall.weights, next).out;
      coder.rice.write_plane(coder.misses.data(), coder.streams);
    } else {
      BitCursor(coder.streams).write_plane(coder.misses.data());
    }
  }

  static HWY_FLATTEN void decode(Coder& coder, Fields fields, Index j, const Spacing& below) {
    for (int field = 0; field < std::ssize(coder.quanta); ++field) {
      Exponent exponent = 0;
      read_bytes(coder, &exponent, sizeof exponent);
      set_quantum(coder, field, exponent);
    }
    if constexpr (Coder::kCodesClosely) {
      if (coder.recall.is_due())
        read_bytes(coder, coder.recall.weights.data(), std::ssize(coder.recall.weights));
      coder.rice.read_plane(coder.misses.data(), coder.streams, std::to_address(coder.code.end()));
      coder.recall.decode(coder.misses.data(), j, coder.quanta);
    } else {
      BitCursor(coder.streams).read_plane(coder.misses.data());
    }
    code_lines<false>(coder, below, coder.plan.lines, coder.misses.data());
    GhostMoves<Real> moves(coder.values.data(), j);
    for_each_move(coder.plan,
                  [&](const auto& cells) HWY_ATTR { moves.scatter(cells, fields[cells.field]); });
  }

 private:
  using Word = typename Coder::Word;
  using Exponent = typename Coder::Exponent;
  using Limits = std::numeric_limits<Real>;
  using Tag = hn::CappedTag<Real, kVectorValues<Real>>;
  using WordTag = hn::RebindToUnsigned<Tag>;
  using Reals = hn::Vec<Tag>;
  using Words = hn::Vec<WordTag>;
  using Sizes = hn::Vec<hn::RebindToSigned<Tag>>;
  static constexpr Tag kTag{};
  static constexpr WordTag kWordTag{};
  static constexpr Index kLanes = hn::MaxLanes(kTag);

  // Predictions need this much room below overflow.
  static constexpr int kHeadroomBits = 16;

  static HWY_INLINE Reals all(double value) { return hn::Set(kTag, static_cast<Real>(value)); }
  static HWY_INLINE Reals at(const Real* first) { return hn::LoadU(kTag, first); }

  // As integers, sizes keep their order, and what is not finite comes last.
  static HWY_INLINE Sizes sizes_of(Reals values) {
    return hn::BitCast(hn::RebindToSigned<Tag>(), hn::Abs(values));
  }

  static HWY_INLINE void for_each_move(const GhostPlan& plan, const auto& move) {
    for (const GhostSlab& slab : plan.slabs) move(slab);
    for (const GhostLine& line : plan.lines)
      if (!line.is_in_slab) move(line);
  }

  // Of the field's quantum.
  static HWY_INLINE Exponent choose_exponent(Coder& coder, int field, Sizes largest) {
    const auto biased =
        hn::GetLane(hn::MaxOfLanes(hn::DFromV<Sizes>(), largest)) >> (Limits::digits - 1);
    int scale = static_cast<int>(biased) + Limits::min_exponent - 1;
    // Zeros take the coarsest quantum, which no prediction misses. A wall's first v are such.
    if (biased == 0) scale = Limits::max_exponent - kHeadroomBits;
    if (scale > Limits::max_exponent - kHeadroomBits) {
      for (const GhostLine& line : coder.plan.lines)
        if (line.field == field) std::fill_n(&coder.values[line.place], line.count(), Real{0});
      scale = 0;
    }
    return static_cast<Exponent>(
        std::max(scale - coder.plan.roundings[field].bits[0], Limits::min_exponent));
  }

  // A code may have been damaged, so this reads nothing past its end.
  static HWY_INLINE void read_bytes(Coder& coder, void* to, Index count) {
    std::uint8_t*& next = coder.streams.next_byte;
    if (std::to_address(coder.code.end()) - next < count) return;
    std::copy_n(next, count, static_cast<std::uint8_t*>(to));
    next += count;
  }

  static HWY_INLINE void set_quantum(Coder& coder, int field, Exponent exponent) {
    coder.quanta[field] = power_of_two(exponent);
    coder.scales[field] = power_of_two(-exponent);
  }

  static HWY_INLINE Real power_of_two(int exponent) {
    return std::bit_cast<Real>(static_cast<Word>(exponent + Limits::max_exponent - 1)
                               << (Limits::digits - 1));
  }

  // What the cells below a plane tell its predictors.
  struct Plane {
    Index shape;
    double in_x, in_z;  // dy / dx and dy / dz
  };

  // A predictor serves one line, a vector at a time from its start.

  // v = v below - dy (du/dx + dw/dz) below.
  class ByContinuity {
   public:
    HWY_INLINE ByContinuity(Coder& coder, const GhostLine& line, const Plane& plane)
        : v_(&coder.values_below[line.place]),
          u_(&coder.values_below[line.u]),
          u_ahead_(&coder.values_below[line.u_ahead]),
          w_(&coder.values_below[line.w]),
          w_ahead_(&coder.values_below[line.w_ahead]),
          in_x_(all(plane.in_x)),
          in_z_(all(plane.in_z)) {}

    HWY_INLINE Reals predict(Index n) const {
      return at(v_ + n) - multiply_add(in_x_, at(u_ahead_ + n) - at(u_ + n),
                                       in_z_ * (at(w_ahead_ + n) - at(w_ + n)));
    }
    HWY_INLINE void learn(Reals /*value*/) {}

   private:
    const Real *v_, *u_, *u_ahead_, *w_, *w_ahead_;
    Reals in_x_, in_z_;
  };

  // The nearer layers' part, plus the rest as the planes below extrapolate it.
  template <int Number>
  class ByDifferences {
   public:
    HWY_INLINE ByDifferences(Coder& coder, const GhostLine& line, const Plane& plane)
        : nearest_(&coder.values[line.nearer[0]]),
          next_nearest_(&coder.values[line.nearer[1]]),
          ring_(&coder.history[line.place * kHighestOrder]),
          oldest_(static_cast<unsigned>(coder.planes_done) % kOrder),
          of_nearest_(all(line.nearer_weights[0])),
          of_next_nearest_(all(line.nearer_weights[1])) {
      const auto& weights = kWeights[plane.shape][std::min<Index>(coder.planes_done, kOrder)];
#pragma GCC unroll 8
      for (int slot = 0; slot < kOrder; ++slot)
        weights_[slot] = hn::Set(kTag, weights[kOrder - oldest_ + slot]);
    }

    HWY_INLINE Reals predict(Index n) {
      Reals sum = from_nearer_ =
          multiply_add(of_nearest_, at(nearest_ + n), of_next_nearest_ * at(next_nearest_ + n));
#pragma GCC unroll 8
      for (int slot = 0; slot < kOrder; ++slot)
        sum = multiply_add(weights_[slot], at(ring_ + slot * kLanes), sum);
      return sum;
    }
    HWY_INLINE void learn(Reals value) {
      hn::Store(value - from_nearer_, kTag, ring_ + oldest_ * kLanes);
      ring_ += kOrder * kLanes;
    }

   private:
    static constexpr int kOrder = kDifferences[Number].in_y;
    // From the oldest plane's, and twice over so that they can
    // turn with the ring. A message's first planes take the lower orders.
    static constexpr auto kWeights = [] {
      std::array<std::array<std::array<Real, 2 * kOrder>, kOrder + 1>, kShapes> weights{};
      for (std::size_t shape = 0; shape < kShapes; ++shape)
        for (int order = 0; order <= kOrder; ++order) {
          const auto by_age = fading_weights<Real, kOrder>(order, kDifferences[Number].fade[shape]);
          for (int n = 0; n < 2 * kOrder; ++n)
            weights[shape][order][2 * kOrder - 1 - n] = by_age[n % kOrder];
        }
      return weights;
    }();

    const Real *nearest_, *next_nearest_;
    Real* ring_;
    Index oldest_;
    Reals of_nearest_, of_next_nearest_, from_nearer_;
    Reals weights_[kOrder];
  };

  template <bool Encodes>
  static HWY_INLINE void code_lines(Coder& coder, const Spacing& below,
                                    std::span<const GhostLine> lines, Word* misses) {
    const Plane plane{
        std::ranges::count_if(kShapeBounds,
                              [&](double bound) { return below.per_dx > bound * below.per_dy; }),
        below.per_dx / below.per_dy, below.per_dz / below.per_dy};
    static constexpr auto kLoops =
        loops_of<Encodes>(std::make_integer_sequence<int, kByContinuity>());
    for (const GhostLine& line : lines) {
      kLoops[line.predictor][plane.shape](coder, line, plane, misses);
      misses += line.count();
    }
  }

  // By predictor and shape.
  template <bool Encodes, int... Number>
  static constexpr auto loops_of(std::integer_sequence<int, Number...> /*numbers*/) {
    constexpr auto kEachShape = std::make_index_sequence<kShapes>();
    const auto by_differences = []<int N, std::size_t... Shape>(std::integral_constant<int, N>,
                                                                std::index_sequence<Shape...>) {
      return std::array{&code_line<Encodes, ByDifferences<N>, kDifferences[N].along[Shape]>...};
    };
    std::array<decltype(&code_line<Encodes, ByContinuity, 0>), kShapes> by_continuity{};
    by_continuity.fill(&code_line<Encodes, ByContinuity, 0>);
    return std::array{by_differences(std::integral_constant<int, Number>(), kEachShape)...,
                      by_continuity};
  }

  // Either way it leaves the rounded values in place. Each order along the line has a function of
  // its own, whose vectors then stay in the registers.
  template <bool Encodes, class Predictor, int Along>
  static HWY_FLATTEN void code_line(Coder& coder, const GhostLine& line, const Plane& plane,
                                    Word* misses) {
    Predictor predictor(coder, line, plane);
    const auto coarseness = static_cast<Real>(line.coarseness);
    const Reals quantum = all(coder.quanta[line.field] * coarseness);
    const Reals scale = all(coder.scales[line.field] / coarseness);
    const Reals rounder = all(kRounder<Real>);
    const auto nearest = [&](Reals value) HWY_ATTR {
      return hn::BitCast(kWordTag, multiply_add(value, scale, rounder));
    };
    RunningDifference<WordTag> first, second, third;
    static_assert(Along <= 3);
    const auto along_line = [&](Words miss) HWY_ATTR {
      if (Along > 0) miss = Encodes ? first.of(miss) : first.undo(miss);
      if (Along > 1) miss = Encodes ? second.of(miss) : second.undo(miss);
      if (Along > 2) miss = Encodes ? third.of(miss) : third.undo(miss);
      return miss;
    };
    Real* const values = &coder.values[line.place];
    for (Index n = 0, count = line.count(); n < count; n += kLanes) {
      const Words predicted = nearest(predictor.predict(n));
      Words multiple;
      if constexpr (Encodes) {
        multiple = nearest(at(values + n));
        hn::StoreU(along_line(multiple - predicted), kWordTag, misses + n);
      } else {
        multiple = along_line(hn::LoadU(kWordTag, misses + n)) + predicted;
      }
      const Reals value = (hn::BitCast(kTag, multiple) - rounder) * quantum;
      hn::Store(value, kTag, values + n);
      predictor.learn(value);
    }
  }
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {
// A vector may be read or written from any place or miss.
template <class Real>
GhostCoder<Real>::GhostCoder(const GhostPlan& given, PastMisses& past)
    : plan(given),
      values(plan.places + kVectorValues<Real>),
      values_below(plan.places + kVectorValues<Real>),
      history(kHighestOrder * plan.places),
      largest(std::ssize(plan.roundings) * kVectorValues<Real>),
      quanta(plan.roundings.size()),
      scales(plan.roundings.size()),
      recall(kCodesClosely ? GhostRecall(plan, past) : GhostRecall()),
      rice(kCodesClosely ? plan.cells : 0) {
  streams.widths.resize(streams.groups_for(plan.cells));
  misses.resize((streams.widths.size() + 1) * kVectorValues<Real>);
}

template <class Real>
Index GhostCoder<Real>::most_rows(Index planes) const {
  const Index bits = streams.kWordBits + (kCodesClosely ? 0 : streams.kWidthBits);
  return planes * std::ssize(streams.widths) * bits / streams.kWordBits + 1;
}

template <class Real>
Index GhostCoder<Real>::most_bytes(Index planes) const {
  const Index of_plane = std::ssize(quanta) * sizeof(Exponent) +
                         (kCodesClosely ? std::ssize(recall.weights) + rice.most_bytes()
                                        : std::ssize(streams.widths) / 2);
  return 2 * sizeof(Trailer) + most_rows(planes) * streams.kRowBytes + planes * of_plane;
}

template <class Real>
void GhostCoder<Real>::begin_encoding(std::span<std::uint8_t> room, Index planes) {
  begin(room, most_rows(planes));
}

template <class Real>
void GhostCoder<Real>::begin_decoding(std::span<std::uint8_t> given) {
  std::memcpy(static_cast<void*>(&trailer_), given.last(sizeof trailer_).data(), sizeof trailer_);
  given = given.first(given.size() - sizeof trailer_);
  begin(given, std::clamp<Index>(trailer_.rows, 1, std::ssize(given) / streams.kRowBytes));
}

template <class Real>
void GhostCoder<Real>::begin(std::span<std::uint8_t> given, Index rows) {
  code = given;
  streams.rows = reinterpret_cast<Word*>(code.data());
  streams.last_row = rows - 1;
  first_byte = streams.next_byte = code.data() + rows * streams.kRowBytes;
  streams.bits = planes_done = 0;
  recall.begin();
  std::ranges::fill(streams.widths, 0);
  std::ranges::fill(values_below.span(), Real{0});
  std::ranges::fill(history.span(), Real{0});
}

template <class Real>
Index GhostCoder<Real>::finish_encoding() {
  const Index rows = streams.bits / streams.kWordBits + 1;
  std::uint8_t* const to = code.data() + rows * streams.kRowBytes;
  const Index count = streams.next_byte - first_byte;
  std::memmove(to, std::exchange(first_byte, to), count);
  streams.next_byte = to + count;
  const Trailer trailer{static_cast<std::uint32_t>(rows), recall.digest};
  std::fill_n(streams.next_byte, sizeof trailer, 0);
  const Index end = round_up(streams.next_byte - code.data(), sizeof trailer);
  std::memcpy(&code[end], &trailer, sizeof trailer);
  return end + sizeof trailer;
}

template <class Real>
std::array<ByteView, 2> GhostCoder<Real>::settled() const {
  return {ByteView(code).first(streams.bits / streams.kWordBits * streams.kRowBytes),
          ByteView(first_byte, streams.next_byte)};
}

template <class Real>
void GhostCoder<Real>::encode(Fields fields, Index j, const Spacing& below) {
  MILLRACE_CHOSEN(PlaneCoder<Real>::encode)(*this, fields, j, below);
  std::swap(values, values_below);
  ++planes_done;
}

template <class Real>
void GhostCoder<Real>::decode(Fields fields, Index j, const Spacing& below) {
  MILLRACE_CHOSEN(PlaneCoder<Real>::decode)(*this, fields, j, below);
  std::swap(values, values_below);
  ++planes_done;
}

template struct GhostCoder<double>;
template struct GhostCoder<float>;

}  // namespace millrace::inline kernels
#endif
