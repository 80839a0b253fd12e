#include "kernels/coding/ghost_coding.hpp"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/dispatch.hpp"
#include "base/rounder.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/ghost_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/coding/bit_streams-inl.hpp"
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
    for (const GhostLine& line : coder.plan.lines) gather(coder, line, fields[line.field], j);
    for (int field = 0; field < std::ssize(coder.quanta); ++field) {
      const Exponent exponent = choose_exponent(coder, field);
      std::memcpy(coder.streams.next_byte, &exponent, sizeof exponent);
      read_quantum(coder, field);
    }
    code_lines<true>(coder, below, coder.plan.lines, coder.misses.data(), [](const GhostLine&) {});
    std::fill_n(&coder.misses[coder.plan.cells], kLanes, 0);
    BitCursor(coder.streams).write_plane(coder.misses.data());
  }

  static HWY_FLATTEN void decode(Coder& coder, Fields fields, Index j, const Spacing& below) {
    for (int field = 0; field < std::ssize(coder.quanta); ++field) read_quantum(coder, field);
    BitCursor(coder.streams).read_plane(coder.misses.data());
    code_lines<false>(coder, below, coder.plan.lines, coder.misses.data(),
                      [&](const GhostLine& line)
                          HWY_ATTR { scatter(coder, line, fields[line.field], j); });
  }

 private:
  using Word = typename Coder::Word;
  using Exponent = typename Coder::Exponent;
  using Limits = std::numeric_limits<Real>;
  using Tag = hn::CappedTag<Real, kVectorValues<Real>>;
  using WordTag = hn::RebindToUnsigned<Tag>;
  using Reals = hn::Vec<Tag>;
  using Words = hn::Vec<WordTag>;
  static constexpr Tag kTag{};
  static constexpr WordTag kWordTag{};
  static constexpr Index kLanes = hn::MaxLanes(kTag);

  // Predictions need this much room below overflow.
  static constexpr int kHeadroomBits = 16;

  static HWY_INLINE Reals all(double value) { return hn::Set(kTag, static_cast<Real>(value)); }
  static HWY_INLINE Reals at(const Real* first) { return hn::LoadU(kTag, first); }

  static HWY_INLINE void gather(Coder& coder, const GhostLine& line, const BasicView<Real>& field,
                                Index j) {
    const Real* __restrict cells = &field(j, line.z.begin, line.x.begin);
    Real* __restrict values = coder.values.data() + line.place;
    const Index rows = line.z.size();
    const Index stride = field.stride_z;
    hn::Store(hn::Zero(kTag), kTag, values + ((line.count() - 1) & -kLanes));
    if (rows == 1 && line.x.size() >= kLanes) return copy(cells, line.x.size(), values);
    for (Index i = line.x.size(); i > 0; --i, ++cells, values += rows) {
#pragma GCC unroll 4
      for (Index k = 0; k < rows; ++k) values[k] = cells[k * stride];
    }
  }

  // Ghosts are cold when they arrive, so those of the next plane are fetched meanwhile.
  static HWY_INLINE void scatter(const Coder& coder, const GhostLine& line,
                                 const BasicView<Real>& field, Index j) {
    Real* __restrict cells = &field(j, line.z.begin, line.x.begin);
    const Real* __restrict values = coder.values.data() + line.place;
    const Index rows = line.z.size();
    const Index stride = field.stride_z;
    const Index up = field.stride_y;
    if (rows == 1 && line.x.size() >= kLanes) {
      for (Index i = 0; i < line.x.size(); i += kVectorValues<Real>)
        __builtin_prefetch(cells + up + i, 1, 2);
      return copy(values, line.x.size(), cells);
    }
    for (Index i = line.x.size(); i > 0; --i, ++cells, values += rows) {
#pragma GCC unroll 4
      for (Index k = 0; k < rows; ++k) {
        __builtin_prefetch(cells + up + k * stride, 1, 2);
        cells[k * stride] = values[k];
      }
    }
  }

  // At least a vector.
  static HWY_INLINE void copy(const Real* from, Index count, Real* to) {
    for (Index n = 0; n < count; n += kLanes) {
      const Index first = std::min(n, count - kLanes);
      hn::StoreU(at(from + first), kTag, to + first);
    }
  }

  // Of the field's quantum.
  static HWY_INLINE Exponent choose_exponent(Coder& coder, int field) {
    const Rounding& rounding = coder.plan.roundings[field];
    const auto for_each_vector = [&](const auto& visit) HWY_ATTR {
      for (const GhostLine& line : coder.plan.lines)
        if (line.field == field)
          for (Index n = 0; n < line.count(); n += kLanes) visit(&coder.values[line.place + n]);
    };
    // As integers, sizes keep their order, and what is not finite comes last.
    const hn::RebindToSigned<Tag> tag;
    auto largest = hn::BitCast(tag, all(rounding.usual_size * (1 - Limits::epsilon())));
    for_each_vector([&](const Real* values) HWY_ATTR {
      largest = hn::Max(largest, hn::BitCast(tag, hn::Abs(at(values))));
    });
    const auto biased = hn::GetLane(hn::MaxOfLanes(tag, largest)) >> (Limits::digits - 1);
    int scale = static_cast<int>(biased) + Limits::min_exponent - 1;
    if (scale > Limits::max_exponent - kHeadroomBits) {
      for_each_vector([](Real* values) HWY_ATTR { hn::Store(hn::Zero(kTag), kTag, values); });
      scale = 0;
    }
    return static_cast<Exponent>(std::max(scale - rounding.bits, Limits::min_exponent));
  }

  static HWY_INLINE void read_quantum(Coder& coder, int field) {
    Exponent exponent = 0;
    std::memcpy(&exponent, coder.streams.next_byte, sizeof exponent);
    coder.streams.next_byte += sizeof exponent;
    coder.quanta[field] = power_of_two(exponent);
    coder.scales[field] = power_of_two(-exponent);
  }

  static HWY_INLINE Real power_of_two(int exponent) {
    return std::bit_cast<Real>(static_cast<Word>(exponent + Limits::max_exponent - 1)
                               << (Limits::digits - 1));
  }

  // v = v below - dy (du/dx + dw/dz) below.
  class ByContinuity {
   public:
    static constexpr int kMostAlong = 0;

    HWY_INLINE ByContinuity(Coder& coder, const Spacing& below)
        : old_(coder.values_below.data()),
          in_x_(all(below.per_dx / below.per_dy)),
          in_z_(all(below.per_dz / below.per_dy)) {}

    HWY_INLINE Reals predict(const GhostLine& line, Index n) const {
      const Real* old = old_ + n;
      return at(old + line.place) - (in_x_ * (at(old + line.u_ahead) - at(old + line.u)) +
                                     in_z_ * (at(old + line.w_ahead) - at(old + line.w)));
    }
    HWY_INLINE void learn(Index /*place*/, Reals /*value*/) {}

   private:
    const Real* old_;
    Reals in_x_, in_z_;
  };

  // The nearer layers' part, plus the rest as the planes below extrapolate it.
  template <int Number>
  class ByDifferences {
   public:
    static constexpr int kMostAlong = std::ranges::max(kDifferences[Number].along);

    HWY_INLINE ByDifferences(Coder& coder, const Spacing& below) : values_(coder.values.data()) {
      const Index shape = std::ranges::count_if(
          kShapeBounds, [&](double bound) { return below.per_dx > bound * below.per_dy; });
      along_ = kDifferences[Number].along[shape];
      const auto& weights = kWeights[shape][std::min<Index>(coder.planes_done, kOrder)];
      Index slot = coder.planes_done % kOrder;
#pragma GCC unroll 8
      for (int n = 0; n < kOrder; ++n) {
        slot = (slot > 0 ? slot : kOrder) - 1;
        below_[n] = &coder.history[slot * coder.plan.places];
        weights_[n] = hn::Set(kTag, weights[n]);
      }
    }

    int along() const { return along_; }
    HWY_INLINE Reals predict(const GhostLine& line, Index n) {
      from_nearer_ = multiply_add(all(line.nearer_weights[0]), at(values_ + line.nearer[0] + n),
                                  all(line.nearer_weights[1]) * at(values_ + line.nearer[1] + n));
      const Index place = line.place + n;
      Reals rest = weights_[0] * at(below_[0] + place);
#pragma GCC unroll 8
      for (int m = 1; m < kOrder; ++m)
        rest = multiply_add(weights_[m], at(below_[m] + place), rest);
      return rest + from_nearer_;
    }
    HWY_INLINE void learn(Index place, Reals value) {
      hn::Store(value - from_nearer_, kTag, below_[kOrder - 1] + place);
    }

   private:
    static constexpr int kOrder = kDifferences[Number].in_y;
    // The terms of 1 - (1 - fade B)^order. A message's first planes take the lower orders.
    static constexpr auto kWeights = [] {
      std::array<std::array<std::array<Real, kOrder>, kOrder + 1>, kShapes> weights{};
      for (std::size_t shape = 0; shape < kShapes; ++shape)
        for (int order = 0; order <= kOrder; ++order) {
          double term = -1;
          for (int n = 0; n < order; ++n) {
            term *= -kDifferences[Number].fade[shape] * (order - n) / (n + 1);
            weights[shape][order][n] = static_cast<Real>(term);
          }
        }
      return weights;
    }();

    const Real* values_;
    int along_;
    std::array<Real*, kOrder> below_;  // the nearest first
    std::array<Reals, kOrder> weights_;
    Reals from_nearer_;
  };

  // Those with this predictor, and then the later ones.
  template <bool Encodes, int Number = 0, class Done>
  static HWY_INLINE void code_lines(Coder& coder, const Spacing& below,
                                    std::span<const GhostLine> lines, Word* misses,
                                    const Done& done) {
    if (!lines.empty() && lines.front().predictor == Number) {
      std::conditional_t<Number == kByContinuity, ByContinuity, ByDifferences<Number>> predictor(
          coder, below);
      for (; !lines.empty() && lines.front().predictor == Number; lines = lines.subspan(1)) {
        code_line<Encodes>(coder, predictor, lines.front(), misses);
        done(lines.front());
        misses += lines.front().count();
      }
    }
    if constexpr (Number < kByContinuity)
      code_lines<Encodes, Number + 1>(coder, below, lines, misses, done);
  }

  // Either way it leaves the rounded values in place. `line` is a copy, which no store can change.
  // Each order along the line has a loop of its own, whose vectors then fit in the registers.
  template <bool Encodes, int Along = 0, class Predictor>
  static HWY_INLINE void code_line(Coder& coder, Predictor& predictor, const GhostLine line,
                                   Word* misses) {
    if constexpr (Along < Predictor::kMostAlong)
      if (Along < predictor.along())
        return code_line<Encodes, Along + 1>(coder, predictor, line, misses);
    const auto coarseness = static_cast<Real>(line.coarseness);
    const Reals quantum = all(coder.quanta[line.field] * coarseness);
    const Reals scale = all(coder.scales[line.field] / coarseness);
    const Reals rounder = all(kRounder<Real>);
    const auto nearest = [&](Reals value) HWY_ATTR {
      return hn::BitCast(kWordTag, multiply_add(value, scale, rounder));
    };
    RunningDifference<WordTag> differences[std::max(Along, 1)];
    const auto along_line = [&](Words miss) HWY_ATTR {
#pragma GCC unroll 4
      for (int order = 0; order < Along; ++order)
        miss = Encodes ? differences[order].of(miss) : differences[order].undo(miss);
      return miss;
    };
    Real* const values = &coder.values[line.place];
    for (Index n = 0, count = line.count(); n < count; n += kLanes) {
      const Words predicted = nearest(predictor.predict(line, n));
      Words multiple;
      if constexpr (Encodes) {
        multiple = nearest(at(values + n));
        hn::StoreU(along_line(multiple - predicted), kWordTag, misses + n);
      } else {
        multiple = along_line(hn::LoadU(kWordTag, misses + n)) + predicted;
      }
      const Reals value = (hn::BitCast(kTag, multiple) - rounder) * quantum;
      hn::Store(value, kTag, values + n);
      predictor.learn(line.place + n, value);
    }
  }
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {
namespace {

template <class Coder>
Index bytes_before_rows(const Coder& coder, Index planes) {
  const Index of_plane =
      std::ssize(coder.streams.widths) / 2 + coder.quanta.size() * sizeof(typename Coder::Exponent);
  return round_up(planes * of_plane, sizeof(std::uint64_t));
}

template <class Word>
Index bytes_of_rows(Index bits) {
  return (bits / BitStreams<Word>::kWordBits + 1) * BitStreams<Word>::kRowBytes;
}

}  // namespace

// A vector may be read or written from any place or miss.
template <class Real>
GhostCoder<Real>::GhostCoder(const GhostPlan& given)
    : plan(given),
      values(plan.places + kVectorValues<Real>),
      values_below(plan.places + kVectorValues<Real>),
      history(std::ranges::max(kDifferences, {}, &Differences::in_y).in_y * plan.places),
      quanta(plan.roundings.size()),
      scales(plan.roundings.size()) {
  streams.widths.resize(streams.groups_for(plan.cells));
  misses.resize((streams.widths.size() + 1) * kVectorValues<Real>);
}

template <class Real>
Index GhostCoder<Real>::most_bytes(Index planes) const {
  const Index groups = planes * std::ssize(streams.widths);
  return bytes_before_rows(*this, planes) +
         bytes_of_rows<Word>(groups * (streams.kWordBits + streams.kWidthBits));
}

template <class Real>
void GhostCoder<Real>::begin(std::span<std::uint8_t> room, Index planes) {
  const Index before = bytes_before_rows(*this, planes);
  code = streams.next_byte = room.data();
  streams.rows = reinterpret_cast<Word*>(code + before);
  streams.last_row = (std::ssize(room) - before) / streams.kRowBytes - 1;
  streams.bits = planes_done = 0;
  std::ranges::fill(streams.widths, 0);
  std::ranges::fill(values_below.span(), Real{0});
  std::ranges::fill(history.span(), Real{0});
}

template <class Real>
Index GhostCoder<Real>::bytes() const {
  return reinterpret_cast<std::uint8_t*>(streams.rows) - code + bytes_of_rows<Word>(streams.bits);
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
