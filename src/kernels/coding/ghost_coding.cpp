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
    if (has_tunings(coder)) {
      tune(coder, coder.plan.lines);
      std::memcpy(coder.streams.next_byte, &coder.tunings, sizeof coder.tunings);
      read_tunings(coder);
    }
    code_lines<true>(coder, below, coder.plan.lines, Misses(coder), [](const GhostLine&) {});
    std::fill_n(&coder.misses[coder.plan.cells], kLanes, 0);
    BitCursor(coder.streams).write_plane(coder.misses.data());
  }

  static HWY_FLATTEN void decode(Coder& coder, Fields fields, Index j, const Spacing& below) {
    for (int field = 0; field < std::ssize(coder.quanta); ++field) read_quantum(coder, field);
    if (has_tunings(coder)) read_tunings(coder);
    BitCursor(coder.streams).read_plane(coder.misses.data());
    code_lines<false>(coder, below, coder.plan.lines, Misses(coder),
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

  static HWY_INLINE bool has_tunings(const Coder& coder) {
    return coder.planes_done % Coder::kTunedPlanes == Coder::kTunedPlanes / 2;
  }

  static HWY_INLINE void read_tunings(Coder& coder) {
    std::memcpy(&coder.tunings, coder.streams.next_byte, sizeof coder.tunings);
    coder.streams.next_byte += sizeof coder.tunings;
  }

  static HWY_INLINE Real power_of_two(int exponent) {
    return std::bit_cast<Real>(static_cast<Word>(exponent + Limits::max_exponent - 1)
                               << (Limits::digits - 1));
  }

  // v = v below - dy (du/dx + dw/dz) below.
  class ByContinuity {
   public:
    static constexpr int along() { return 0; }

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
    HWY_INLINE ByDifferences(Coder& coder, const Spacing& /*below*/)
        : ByDifferences(coder, coder.tunings[Number]) {}
    HWY_INLINE ByDifferences(Coder& coder, Tuning tuning)
        : values_(coder.values.data()), along_(tuning.along) {
      const auto& weights = kWeights[tuning.fade][std::min<Index>(coder.planes_done, kOrder)];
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
      std::array<std::array<std::array<Real, kOrder>, kOrder + 1>, 16> weights{};
      for (int fade = 0; fade <= Tuning::kFades; ++fade)
        for (int order = 0; order <= kOrder; ++order) {
          double term = -1;
          for (int n = 0; n < order; ++n) {
            term *= -1.0 * fade / Tuning::kFades * (order - n) / (n + 1);
            weights[fade][order][n] = static_cast<Real>(term);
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

  // For each order along the line, a sum that grows as the logarithms of the misses do.
  template <int Number>
  static HWY_INLINE auto costs_of(Coder& coder, const GhostLine& line, Tuning tuning) {
    ByDifferences<Number> predictor(coder, tuning);
    const Rounder rounder(coder, line);
    const hn::RebindToSigned<Tag> signed_tag;
    RunningDifference<WordTag> differences[Tuning::kMostAlong + 1];
    std::array<Words, Tuning::kMostAlong + 1> sums;
    sums.fill(hn::Zero(kWordTag));
    for (Index n = 0; n < line.count(); n += kLanes) {
      Words miss = rounder.nearest(at(&coder.values[line.place + n])) -
                   rounder.nearest(predictor.predict(line, n));
      const auto inside = hn::FirstN(kWordTag, std::min(line.count() - n, kLanes));
      for (int along = 0; along <= Tuning::kMostAlong; ++along) {
        const Reals size = hn::Abs(hn::ConvertTo(kTag, hn::BitCast(signed_tag, miss))) + all(1);
        const Words logarithm = hn::ShiftRight<Limits::digits - 5>(hn::BitCast(kWordTag, size));
        sums[along] = sums[along] + hn::IfThenElseZero(inside, logarithm);
        miss = differences[along].of(miss);
      }
    }
    std::array<Word, Tuning::kMostAlong + 1> costs;
    for (int along = 0; along <= Tuning::kMostAlong; ++along)
      costs[along] = hn::GetLane(hn::SumOfLanes(kWordTag, sums[along]));
    return costs;
  }

  // Gives this predictor, and the later ones, the best tuning for its longest line. The fade moves
  // by one part at most.
  template <int Number = 0>
  static HWY_NOINLINE void tune(Coder& coder, std::span<const GhostLine> lines) {
    const GhostLine* longest = nullptr;
    for (; !lines.empty() && lines.front().predictor == Number; lines = lines.subspan(1))
      if (longest == nullptr || lines.front().count() > longest->count()) longest = lines.data();
    const int last = coder.tunings[Number].fade;
    Word least = ~Word{0};
    for (const int fade : {last, last - 1, last + 1}) {
      if (longest == nullptr || fade < 0 || fade > Tuning::kFades) continue;
      Tuning tried{static_cast<std::uint8_t>(fade), 0};
      const auto costs = costs_of<Number>(coder, *longest, tried);
      for (; tried.along <= (Number == 0 ? 0 : Tuning::kMostAlong); ++tried.along) {
        if (costs[tried.along] < least) coder.tunings[Number] = tried;
        least = std::min(least, costs[tried.along]);
      }
    }
    if constexpr (Number + 1 < kByContinuity) tune<Number + 1>(coder, lines);
  }

  // Where the next line's head goes, and the rest of its misses.
  struct Misses {
    explicit Misses(Coder& coder)
        : head(coder.misses.data()), rest(head + Coder::kHead * coder.plan.heads) {}

    Word* head;
    Word* rest;
  };

  class Rounder {
   public:
    HWY_INLINE Rounder(const Coder& coder, const GhostLine& line)
        : quantum_(all(coder.quanta[line.field] * static_cast<Real>(line.coarseness))),
          scale_(all(coder.scales[line.field] / static_cast<Real>(line.coarseness))) {}

    // The multiple of the quantum, plus a constant.
    HWY_INLINE Words nearest(Reals value) const {
      return hn::BitCast(kWordTag, multiply_add(value, scale_, all(kRounder<Real>)));
    }
    HWY_INLINE Reals value_of(Words multiple) const {
      return (hn::BitCast(kTag, multiple) - all(kRounder<Real>)) * quantum_;
    }

   private:
    Reals quantum_, scale_;
  };

  // Those with this predictor, and then the later ones.
  template <bool Encodes, int Number = 0, class Done>
  static HWY_INLINE void code_lines(Coder& coder, const Spacing& below,
                                    std::span<const GhostLine> lines, Misses misses,
                                    const Done& done) {
    if (!lines.empty() && lines.front().predictor == Number) {
      std::conditional_t<Number == kByContinuity, ByContinuity, ByDifferences<Number>> predictor(
          coder, below);
      for (; !lines.empty() && lines.front().predictor == Number; lines = lines.subspan(1)) {
        code_with_head<Encodes>(coder, predictor, lines.front(), misses);
        done(lines.front());
      }
    }
    if constexpr (Number < kByContinuity)
      code_lines<Encodes, Number + 1>(coder, below, lines, misses, done);
  }

  // Meanwhile a head borrows the places just before the line's other misses.
  template <bool Encodes, class Predictor>
  static HWY_INLINE void code_with_head(Coder& coder, Predictor& predictor, const GhostLine& line,
                                        Misses& misses) {
    std::array<Word, Coder::kHead> displaced, head;
    const bool has_head = line.has_head();
    Word* const first = misses.rest - (has_head ? Coder::kHead : 0);
    if (has_head) std::memcpy(&displaced, first, sizeof head);
    if (has_head && !Encodes) std::memmove(first, misses.head, sizeof head);
    code_line<Encodes>(coder, predictor, line, first);
    misses.rest = first + line.count();
    if (!has_head) return;
    std::memcpy(&head, first, sizeof head);
    std::memcpy(first, &displaced, sizeof head);
    if (Encodes) std::memcpy(misses.head, &head, sizeof head);
    misses.head += Coder::kHead;
  }

  // Either way it leaves the rounded values in place. `line` is a copy, which no store can change.
  template <bool Encodes, class Predictor>
  static HWY_INLINE void code_line(Coder& coder, Predictor& predictor, const GhostLine line,
                                   Word* misses) {
    const Rounder rounder(coder, line);
    RunningDifference<WordTag> differences[Tuning::kMostAlong];
    const auto along_line = [&](Words miss) HWY_ATTR {
#pragma GCC unroll 4
      for (int order = 0; order < Tuning::kMostAlong; ++order)
        if (order < predictor.along())
          miss = Encodes ? differences[order].of(miss) : differences[order].undo(miss);
      return miss;
    };
    Real* const values = &coder.values[line.place];
    for (Index n = 0, count = line.count(); n < count; n += kLanes) {
      const Words predicted = rounder.nearest(predictor.predict(line, n));
      Words multiple;
      if constexpr (Encodes) {
        multiple = rounder.nearest(at(values + n));
        hn::StoreU(along_line(multiple - predicted), kWordTag, misses + n);
      } else {
        multiple = along_line(hn::LoadU(kWordTag, misses + n)) + predicted;
      }
      const Reals value = rounder.value_of(multiple);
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
  const Index tuned = ceil_div(planes, Coder::kTunedPlanes);
  return round_up(planes * of_plane + tuned * Index{sizeof coder.tunings}, sizeof(std::uint64_t));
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
  std::ranges::transform(kDifferences, tunings.begin(), &Differences::first);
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
