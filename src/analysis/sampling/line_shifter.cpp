// A message has its batches one after another, each as a bundle for each cell.
#include "analysis/sampling/line_shifter.hpp"

#include <atomic>
#include <cstring>
#include <numbers>

#include "base/checksum_of.hpp"
#include "base/portable_math.hpp"
#include "case/terms/term.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/sampling/line_shifter.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "base/dispatch.hpp"
#include "kernels/lanes/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {

namespace lanes = kernels::HWY_NAMESPACE::lanes;

// Between a batch's lines and its bundles, for at least `cells`.
template <class Real>
void transpose_batch(Real* lines, Index stride, Real* bundles, Index cells, bool to_lines) {
  constexpr Index kLanes = kVectorValues<Real>;
  for (Index part = 0; part < kBundleOf<Real>; part += kLanes)
    for (Index i = 0; i < cells; i += kLanes) {
      const auto line = [&](Index n) { return lines + (part + n) * stride + i; };
      const auto bundle = [&](Index n) { return bundles + (i + n) * kBundleOf<Real> + part; };
      to_lines ? lanes::transpose_square(bundle, line) : lanes::transpose_square(line, bundle);
    }
}

template <class Real>
void turn_bundles(std::span<const InPlane> turns, Real* bundles) {
  for (const auto [cosine, sine] : turns) {
    const Real turn[]{static_cast<Real>(cosine), static_cast<Real>(sine)};
    for (Index lane = 0; lane < kVectorValues<Real>; lane += lanes::kWidth<Real>)
      lanes::store(lanes::times(lanes::load(bundles + lane), turn), bundles + lane);
    bundles += kBundleOf<Real>;
  }
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline analysis {
namespace {

constexpr Index kBundleBytes = kBundle * sizeof(double);  // in either precision

// Bundles for a whole line, the cell after it, and the rest of that cell's square.
Index room_for_line(const Grid& grid) { return round_up(grid.nx + 1, kVectorValues<float>); }

}  // namespace

LineShifter::LineShifter(const Case& settings, Team& team, Index typical_bytes)
    : settings_(settings),
      team_(team),
      ffts_(settings.grid.nx, settings.grid.nx),
      exchange_(team, team.layout.along_x(team.rank()), typical_bytes),
      messages_(exchange_.size()),
      turns_(settings.grid.nx),
      work_(team.threads.size()) {
  for (Buffer& work : work_)
    work = Buffer(room_for_line(settings.grid) * kBundle + std::get<Fft>(ffts_).scratch_size());
}

Range LineShifter::batches_of(Index member, Index count) const {
  return Range{0, count}.part(member, exchange_.size());
}

// The shortest wave, of two cells, cannot be shifted, and is weakened.
void LineShifter::set_time(double time) {
  const Fft& fft = std::get<Fft>(ffts_);
  const Index size = fft.size();
  const double turn =
      -2 * std::numbers::pi * terms::distance_travelled(settings_, time) / settings_.grid.lx;
  team_.threads.for_each(size / 2 + 1, [&](Index mode, int) {
    const double angle = turn * static_cast<double>(mode);
    const double cosine = portable::cos(angle) / static_cast<double>(size);
    const double sine = 2 * mode == size ? 0 : portable::sin(angle) / static_cast<double>(size);
    turns_[fft.place(wrap(-mode, size))] = {cosine, -sine};
    turns_[fft.place(mode)] = {cosine, sine};
  });
  of_turns_ = checksum_of(turns_);
}

template <class Real>
BasicView<Real> LineShifter::view_of(Index lines) const {
  const Range x = team_.layout.x_range(team_.x_place());
  const Index stride = round_up(x.size() + 1, kVectorValues<Real>) | kVectorValues<Real>;
  return {reinterpret_cast<Real*>(const_cast<double*>(lines_.data())),
          {{0, 1}, {0, lines}, x},
          0,
          stride};
}

template <class Real>
BasicView<Real> LineShifter::room_for(Index lines) {
  const Index values = lines * view_of<Real>(lines).stride_z + kVectorValues<Real>;
  if (const Index size = values * sizeof(Real) / sizeof(double); lines_.size() < size)
    lines_ = Buffer(size);
  return view_of<Real>(lines);
}

// Moving values keeps their sum. So each message is compared, as it leaves, with their source.
template <class Real>
void LineShifter::shift(const BasicView<Real>& lines, BitSum<Real> written) {
  const Index count = lines.box.z.size() / kBundleOf<Real>, width = lines.box.x.size();
  const Index own = batches_of(exchange_.place(), count).size();
  const auto work_of = [&](int thread) { return reinterpret_cast<Real*>(work_[thread].data()); };
  std::atomic<BitSum<Real>> made = written;  // and not yet sent
  const auto move_batches = [&](const auto& messages, bool to_lines) {
    const Index cells = width + (to_lines ? 1 : 0), bytes = cells * kBundleBytes;
    team_.threads.for_each(count, [&](Index batch, int thread) {
      Index member = 0;
      while (!batches_of(member, count).contains(batch)) ++member;
      void* const sent =
          &messages[member].bytes()[(batch - batches_of(member, count).begin) * bytes];
      if (to_lines) {
        std::memcpy(work_of(thread), sent, bytes);
        made += bit_sum(work_of(thread), cells * kBundleOf<Real>);
      }
      MILLRACE_CHOSEN(transpose_batch<Real>)
      (lines.line(0, batch * kBundleOf<Real>), lines.stride_z, work_of(thread), cells, to_lines);
      if (!to_lines) std::memcpy(sent, work_of(thread), bytes);
    });
  };
  const auto allocate = [&](const auto& bundles_for) {
    for (Index member = 0; member < exchange_.size(); ++member)
      messages_[member] = team_.mesh.allocate(bundles_for(member) * kBundleBytes + kBytesOfSum);
  };
  const auto send = [&] {
    send_to_each(exchange_, [&](Index member) {
      const BitSum<Real> sum = bit_sum(values_in<Real>(messages_[member]));
      made -= sum;
      return with_sum(std::move(messages_[member]), sum);
    });
    require_same_sum(made, 0, kWaitingSample);
  };

  allocate([&](Index member) { return batches_of(member, count).size() * width; });
  move_batches(messages_, false);
  send();
  allocate([&](Index member) { return own * (width_of(member) + 1); });
  received_.receive<Real>(exchange_);
  team_.threads.for_each(
      own, [&](Index batch, int thread) { made += shift_batch(batch, work_of(thread)); });
  received_.release<Real>();
  send();
  received_.receive<Real>(exchange_);
  move_batches(received_, true);
  received_.release<Real>();
  shifted_ = lines.box.z.size();
  of_shifted_ = made;
}

template <class Real>
void LineShifter::verify() const {
  const BasicView<Real> lines = view_of<Real>(shifted_);
  require_same_sum(bit_sum(lines.first, lines.box.x.size() + 1, shifted_, lines.stride_z),
                   of_shifted_, kWaitingSample);
  require_same_sum(checksum_of(turns_), of_turns_, kWaitingSample);
}

// A shift keeps a real line real, so a bundle's real and imaginary parts can hold different lines.
template <class Real>
BitSum<Real> LineShifter::shift_batch(Index batch, Real* work) {
  const FftOf<Real>& fft = std::get<FftOf<Real>>(ffts_);
  const BundlesOf<Real> cells{work};
  Real* const scratch = cells[room_for_line(settings_.grid)];
  const auto first_of = [&](Index member) { return cells[team_.layout.x_range(member).begin]; };
  for (Index member = 0; member < exchange_.size(); ++member) {
    const Index bytes = width_of(member) * kBundleBytes;
    std::memcpy(first_of(member), &received_[member].bytes()[batch * bytes], bytes);
  }
  fft.forward(cells, cells, scratch);
  MILLRACE_CHOSEN(turn_bundles<Real>)(turns_, work);
  fft.inverse(cells, cells, scratch);
  std::copy_n(cells[0], kBundleOf<Real>, cells[fft.size()]);
  BitSum<Real> sum = 0;
  for (Index member = 0; member < exchange_.size(); ++member) {
    const Index bytes = (width_of(member) + 1) * kBundleBytes;
    std::memcpy(&messages_[member].bytes()[batch * bytes], first_of(member), bytes);
    sum += bit_sum(first_of(member), (width_of(member) + 1) * kBundleOf<Real>);
  }
  return sum;
}

template BasicView<double> LineShifter::room_for(Index);
template BasicView<float> LineShifter::room_for(Index);
template void LineShifter::shift(const BasicView<double>&, BitSum<double>);
template void LineShifter::shift(const BasicView<float>&, BitSum<float>);
template void LineShifter::verify<double>() const;
template void LineShifter::verify<float>() const;

}  // namespace millrace::inline analysis
#endif
