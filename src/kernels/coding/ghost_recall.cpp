#include "kernels/coding/ghost_recall.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "base/dispatch.hpp"
#include "base/rounder.hpp"
#include "base/wrong_bits.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/ghost_recall.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Word = std::uint32_t;
constexpr int kClues = GhostRecall::kClues;
constexpr Index kGroup = kVectorValues<float>;
constexpr float kUnitOfWeight = 1.0F / 32;
constexpr float kShareOfEarlierFits = 0.25;
constexpr Word kOddMixer = 0x9e3779b1;  // so that a difference in one sum always lasts

constexpr hn::CappedTag<float, kGroup> kFloats{};
constexpr hn::CappedTag<Word, kGroup> kWords{};
constexpr hn::CappedTag<std::int32_t, kGroup> kSigned{};
constexpr Index kLanes = hn::MaxLanes(kFloats);
using Floats = hn::Vec<decltype(kFloats)>;
using Words = hn::Vec<decltype(kWords)>;

HWY_INLINE Words bits_in(Floats values) { return hn::BitCast(kWords, values); }
HWY_INLINE Floats as_number(Words misses) {
  return hn::ConvertTo(kFloats, hn::BitCast(kSigned, misses));
}

HWY_INLINE Word total_of(Words sums) {
  std::array<Word, kLanes> lanes;  // SumOfLanes adds them as signed, which may overflow
  hn::StoreU(sums, kWords, lanes.data());
  Word total = 0;
  for (const Word lane : lanes) total += lane;
  return total;
}

// A word has the upper 16 bits of a value in the plane's first half, and of one in its second.
// Each of these two returns the sum of the words.
HWY_INLINE Word unpack(const float* words, Index half, float* values) {
  Words sums = hn::Zero(kWords);
  for (Index n = 0; n < half; n += kLanes) {
    __builtin_prefetch(words + half + n, 1, 2);
    const Words both = bits_in(hn::Load(kFloats, words + n));
    sums = sums + both;
    hn::Store(hn::BitCast(kFloats, both & hn::Set(kWords, 0xffff0000)), kFloats, values + n);
    hn::Store(hn::BitCast(kFloats, hn::ShiftLeft<16>(both)), kFloats, values + half + n);
  }
  return total_of(sums);
}

HWY_INLINE Word pack(const float* values, Index half, float* words) {
  Words sums = hn::Zero(kWords);
  for (Index n = 0; n < half; n += kLanes) {
    const Words both = (bits_in(hn::Load(kFloats, values + n)) & hn::Set(kWords, 0xffff0000)) |
                       hn::ShiftRight<16>(bits_in(hn::Load(kFloats, values + half + n)));
    sums = sums + both;
    hn::Store(hn::BitCast(kFloats, both), kFloats, words + n);
  }
  return total_of(sums);
}

using Clues = std::array<const float*, kClues>;

// Adds this plane's products to the run's, in units of the plane's own mean miss. So no plane
// outweighs the others. Only the sender does this, so its bits may depend on the vectors' width.
HWY_INLINE void add_products(const Clues& clues, const Word* misses, float scale,
                             GhostRecall::Run& run) {
  std::array<Floats, std::tuple_size_v<decltype(run.products)>> sums;
  sums.fill(hn::Zero(kFloats));
  Floats of_misses = hn::Set(kFloats, 1);
  for (Index n = run.cells.begin; n < run.cells.end; n += kLanes) {
    // A line's first misses are larger, having nothing before them.
    const auto inside = hn::Not(hn::FirstN(kFloats, std::max<Index>(run.first + 3 - n, 0)));
    std::array<Floats, kClues + 1> values;
#pragma GCC unroll 8
    for (int clue = 0; clue < kClues; ++clue)
      values[clue] =
          hn::IfThenElseZero(inside, hn::LoadU(kFloats, clues[clue] + n) * hn::Set(kFloats, scale));
    values[kClues] = hn::IfThenElseZero(inside, as_number(hn::LoadU(kWords, misses + n)));
    of_misses = multiply_add(values[kClues], values[kClues], of_misses);
    int at = 0;
#pragma GCC unroll 8
    for (int a = 0; a < kClues; ++a)
#pragma GCC unroll 8
      for (int b = a; b <= kClues; ++b, ++at)
        sums[at] = multiply_add(values[a], values[b], sums[at]);
  }
  const float share = 1 / hn::GetLane(hn::SumOfLanes(kFloats, of_misses));
#pragma GCC unroll 32
  for (std::size_t at = 0; at < sums.size(); ++at)
    run.products[at] = kShareOfEarlierFits * run.products[at] +
                       share * hn::GetLane(hn::SumOfLanes(kFloats, sums[at]));
}

// By least squares, with a slight pull towards zero.
HWY_INLINE void fit(const GhostRecall::Run& run, std::int8_t* weights) {
  std::array<std::array<float, kClues + 1>, kClues> rows;
  std::array<float, kClues> per_pivot, found;
  int at = 0;
#pragma GCC unroll 8
  for (int a = 0; a < kClues; ++a) {
#pragma GCC unroll 8
    for (int b = a; b <= kClues; ++b) rows[a][b] = run.products[at++];
    rows[a][a] = 1.002F * rows[a][a] + 1e-3F;
#pragma GCC unroll 8
    for (int above = 0; above < a; ++above)
#pragma GCC unroll 8
      for (int b = a; b <= kClues; ++b)
        rows[a][b] -= rows[above][a] * per_pivot[above] * rows[above][b];
    per_pivot[a] = 1 / rows[a][a];
  }
#pragma GCC unroll 8
  for (int a = kClues - 1; a >= 0; --a) {
#pragma GCC unroll 8
    for (int b = a + 1; b < kClues; ++b) rows[a][kClues] -= rows[a][b] * found[b];
    found[a] = rows[a][kClues] * per_pivot[a];
    const float units = found[a] / kUnitOfWeight;
    weights[a] = static_cast<std::int8_t>(std::abs(units) < 127 ? std::nearbyint(units) : 0);
  }
}

template <bool Encodes>
HWY_FLATTEN void recall_plane(GhostRecall& recall, Word* misses, Index j,
                              std::span<const float> quanta) {
  if (recall.runs.empty()) return;
  PastMisses& past = *recall.past;
  float* const now = &recall.now[kGroup];
  float* const last = &recall.last[kGroup];
  require_same_sum(unpack(past.of_plane(j), past.pitch(), last), past.sum(j),
                   "what the ghosts' coder had kept");
  const Clues clues{last, last - 1, last + 1, &recall.last_below[kGroup], now};
  const Floats rounder = hn::Set(kFloats, kRounder<float>);
  const bool is_due = recall.is_due();
  std::int8_t* sent = recall.weights.data();
  for (GhostRecall::Run& run : recall.runs) {
    // Within these bounds every product is finite, and none is subnormal.
    const float quantum = std::max(0x1p-45F, std::min(0x1p45F, quanta[run.field] * run.coarseness));
    const float scale = 1 / quantum;
    if (is_due) [[unlikely]] {
      if constexpr (Encodes) {
        add_products(clues, misses, scale, run);
        fit(run, sent);
      }
      for (float& weight : run.weights) weight = kUnitOfWeight * static_cast<float>(*sent++);
    }
    std::array<Floats, kClues> of;
#pragma GCC unroll 8
    for (int clue = 0; clue < kClues; ++clue) of[clue] = hn::Set(kFloats, run.weights[clue]);
    for (Index n = run.cells.begin, end = run.cells.end; n < end; n += kLanes) {
      Floats sum = of[0] * hn::Load(kFloats, clues[0] + n);
#pragma GCC unroll 8
      for (int clue = 1; clue < kClues; ++clue)
        sum = multiply_add(of[clue], hn::LoadU(kFloats, clues[clue] + n), sum);
      const Words foretold =
          bits_in(multiply_add(sum, hn::Set(kFloats, scale), rounder)) - bits_in(rounder);
      const Words given = hn::LoadU(kWords, misses + n);
      const Words made = Encodes ? given - foretold : given + foretold;
      hn::StoreU(made, kWords, misses + n);
      hn::Store(as_number(Encodes ? given : made) * hn::Set(kFloats, quantum), kFloats, now + n);
    }
  }
  // The last group may end in lanes that are no cell's, and that do not travel.
  const Index cells = recall.cells, end = recall.runs.back().cells.end;
  if (end > cells) {
    std::fill(misses + cells, misses + end, 0);
    std::fill(now + cells, now + end, 0);
  }
  const Word before = std::exchange(past.sum(j), pack(now, past.pitch(), past.of_plane(j)));
  for (const Word sum : {before, past.sum(j)})
    recall.digest = std::rotl(recall.digest + sum, 13) * kOddMixer;
  std::swap(recall.last, recall.last_below);
  ++recall.planes_done;
}

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {
namespace {

constexpr Index kInGroup = kVectorValues<float>;

// Continuity misses only the rounding's noise, which nothing foretells. Its lines come last.
std::vector<GhostRecall::Run> runs_of(const GhostPlan& plan) {
  std::vector<GhostRecall::Run> runs;
  Index first = 0, begin = 0;
  for (const GhostLine& line : plan.lines) {
    if (line.predictor == kByContinuity) break;
    const Index next = first + line.count();
    const Index end = (next + kInGroup / 2) / kInGroup * kInGroup;
    if (end > begin)
      runs.push_back({{std::exchange(begin, end), end},
                      first,
                      line.field,
                      static_cast<float>(line.coarseness)});
    first = next;
  }
  return runs;
}

}  // namespace

// The last plane is followed by room for one more, which is fetched but never read.
PastMisses::PastMisses(const GhostPlan& plan, Index planes) : sums_(planes) {
  const std::vector<GhostRecall::Run> runs = runs_of(plan);
  pitch_ = round_up(runs.empty() ? 0 : runs.back().cells.end / 2, kInGroup);
  words_ = BufferOf<float>((planes + 1) * pitch_);
}

void PastMisses::forget() {
  std::ranges::fill(words_.span(), 0);
  std::ranges::fill(sums_, 0);
}

GhostRecall::GhostRecall(const GhostPlan& given, PastMisses& kept)
    : cells(given.cells), past(&kept), runs(runs_of(given)), weights(runs.size() * kClues) {
  for (BufferOf<float>* values : {&now, &last, &last_below})
    *values = BufferOf<float>(2 * (kept.pitch() + kInGroup));
}

void GhostRecall::begin() {
  planes_done = digest = 0;
  for (Run& run : runs) run.products = {};
  std::ranges::fill(now.span(), 0);
  std::ranges::fill(last_below.span(), 0);
}

// A message's first planes are unlike the others, since less lies below them.
bool GhostRecall::is_due() const {
  return planes_done == 0 || planes_done == 6 || planes_done % 16 == 12;
}

void GhostRecall::encode(std::uint32_t* misses, Index j, std::span<const float> quanta) {
  MILLRACE_CHOSEN(recall_plane<true>)(*this, misses, j, quanta);
}

void GhostRecall::decode(std::uint32_t* misses, Index j, std::span<const float> quanta) {
  MILLRACE_CHOSEN(recall_plane<false>)(*this, misses, j, quanta);
}

}  // namespace millrace::inline kernels
#endif
