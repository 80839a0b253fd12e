// In units of a cell, let a block have m cells and period M, with g = M - m + 1, in a ring of n.
// Let r be a channel's decay, and let F and B be the values at the block's last and first cell that
// its sources would give on an endless line: the amplitudes that it emits. Then
//
//   B + F = (even trace) (1 + r^M) / (1 - r^g),     B - F = (odd trace) (1 + r^M) / (1 + r^g).
//
// The charges must bring in what the other blocks emit, round the ring any number of times, and
// take away the images of the block that its closure implies. If S is the ring's sum forwards, the
// first cell needs the source
//
//   (1 - r^2) (S + r^(n-m) F) / (1 - r^n) + (1 - r^2) r^(g-1) F / (1 + r^M),
//
// and the last cell its mirror image. Charges have images too, which the same two factors undo.
#include "pressure/surface/ring_join.hpp"

#include "base/wrong_bits.hpp"

namespace millrace::inline pressure {
namespace {

Index gap_of(const Closure& closure) { return closure.period - closure.cells + 1; }

// The same response, with amplitudes that are `factor` times as large.
template <class T>
BlockResponse<ComplexOf<T>> rescaled(const BlockResponse<ComplexOf<T>>& response, T factor) {
  const T undo = 1 / (factor * factor);
  return {factor * response.even, factor * response.odd, undo * response.others,
          undo * response.own};
}

// One problem along a ring.
struct Channel {
  Decay decay;
  BlockResponse<WideComplex> response;  // in the kernels' units
  Wide ring_gain;                       // from going round any number of times
  Wide charge_gain;                     // from an even charge to its amplitude

  Channel(const Axis& axis, WideComplex shift)
      : decay(Decay::of_shift(Wide{axis.spacing()} * axis.spacing() * shift)) {
    const Closure& closure = axis.closure();
    const WideComplex one{1};
    const Decay padding = decay.over(closure.period - closure.cells),
                gap = decay.over(gap_of(closure));
    const WideComplex images = one + decay.over(closure.period).ratio;
    const WideComplex source = (Wide{0.5} / axis.charge_unit()) * decay.over(2).loss;
    const WideComplex round_trip = decay.over(axis.cuts().back()).loss;
    const WideComplex rest = decay.over(axis.cuts().back() - closure.cells).ratio;
    response = {images / gap.loss, images / (one + gap.ratio), source / round_trip,
                source * (rest / round_trip + padding.ratio / images)};
    ring_gain = 1 / magnitude(round_trip);
    charge_gain = 1 / (2 * magnitude(source * response.even));
  }

  // With amplitudes that are `importance` times the true ones, and charges `weight` times.
  BlockResponse<Amplitude> scaled(Wide importance, Wide weight) const {
    const auto [even, odd, others, own] = rescaled(response, importance);
    return {rounded(even), rounded(odd), rounded(weight * others), rounded(weight * own)};
  }
};

// A complex value whose two parts may lie apart.
struct Place {
  double &re, &im;

  Amplitude get() const { return {re, im}; }
  void set(Amplitude value) const {
    re = value.re;
    im = value.im;
  }
};

}  // namespace

RingJoin::RingJoin(Team& team, Along along, const Axis& axis, const Axis& other,
                   std::span<const double> eigenvalues, const CornerTerms& corners,
                   const Tolerance& tolerance)
    : threads_(team.threads),
      profile_(team.profile),
      along_(along),
      axis_(axis),
      modes_(std::ssize(eigenvalues)),
      wavenumbers_(other.closure().wavenumbers()),
      sum_(team.mesh,
           along == Along::x ? team.layout.along_x(team.rank()) : team.layout.along_z(team.rank()),
           axis, make_channels(other, eigenvalues, corners), tolerance) {}

std::vector<Decay> RingJoin::make_channels(const Axis& other, std::span<const double> eigenvalues,
                                           const CornerTerms& corners) {
  std::vector<BlockResponse<double>> on_faces(modes_ * wavenumbers_);
  std::vector<CornerResponse> at_corners(corners.size());
  first_singular_ = std::ssize(on_faces) + 2 * corners.size();
  std::vector<Decay> decays(first_singular_, {{0}, {1}});
  decays.resize(first_singular_ + axis_.blocks());
  threads_.for_each(wavenumbers_, [&](Index l, int) {
    const Index first = l - l % kLaneCount, lanes = std::min(kLaneCount, wavenumbers_ - first);
    for (Index mode = 0; mode < modes_; ++mode) {
      const Index channel = first * modes_ + mode * lanes + l - first;
      const Wide shift = Wide{eigenvalues[mode]} + other.shift(l);
      if (shift == 0) continue;
      const Channel own(axis_, {shift});
      decays[channel] = own.decay;
      const auto found = own.scaled(1, 1);
      on_faces[channel] = {found.even.re, found.odd.re, found.others.re, found.own.re};
    }
  });
  // A corner's values are still traces in z during the join along x, and already charges in x
  // during that along z. Their effect on p has the other direction's factors, and the weight.
  for (Index n = 1; n < corners.size(); ++n) {
    const CornerShifts& shifts = corners.shifts[n];
    const bool along_x = along_ == Along::x;
    const Channel x(along_x ? axis_ : other, {shifts.x, shifts.imaginary});
    const Channel z(along_x ? other : axis_, {shifts.z, -shifts.imaginary});
    const Wide weight = corners.weights[n];
    const Wide odd_over_even =
        magnitude(along_x ? z.response.odd / z.response.even : x.response.even / x.response.odd);
    at_corners[n] = {along_x ? x.scaled(weight * z.ring_gain * magnitude(z.response.even), 1)
                             : z.scaled(weight * x.charge_gain, weight),
                     static_cast<double>(odd_over_even)};
    std::fill_n(&decays[on_faces.size() + 2 * n], 2, along_x ? x.decay : z.decay);
  }
  on_faces_ = std::move(on_faces);
  at_corners_ = std::move(at_corners);
  return decays;
}

// A face's cosine and sine have the same real factors, and travel as one complex amplitude.
template <class Body>
void RingJoin::for_each_channel(Faces& faces, std::span<CornerValues> corners, const Body& body) {
  constexpr Index kCornerTasks = 8;
  threads_.for_each(faces.groups() + kCornerTasks, [&](Index task, int) {
    if (task < faces.groups()) {
      const Index lanes = std::min(kLaneCount, wavenumbers_ - task * kLaneCount);
      Index channel = task * kLaneCount * modes_;
      double* quad = faces.quad(task);
      for (Index mode = 0; mode < modes_; ++mode, quad += kQuad)
        for (double* at = quad; at < quad + lanes; ++at, ++channel)
          body(on_faces_[channel], sum_.slot(channel), Place{at[0], at[kLaneCount]},
               Place{at[2 * kLaneCount], at[3 * kLaneCount]});
      return;
    }
    const Range part = Range{0, std::ssize(corners)}.part(task - faces.groups(), kCornerTasks);
    for (Index n = part.begin; n < part.end; ++n)
      for (const Index other : {0, 1}) {
        auto &even = corners[n].parts[corner_part(along_ == Along::x, 0, other)],
             &odd = corners[n].parts[corner_part(along_ == Along::x, 1, other)];
        body(other == 0 ? at_corners_[n].of_even
                        : rescaled(at_corners_[n].of_even, at_corners_[n].odd_importance),
             sum_.slot(std::ssize(on_faces_) + 2 * n + other), Place{even[0], even[1]},
             Place{odd[0], odd[1]});
      }
  });
}

void RingJoin::join(Faces& faces, std::span<CornerValues> corners) {
  const RingSum::BothWays emitted = sum_.amplitudes();
  const auto [first, second] = singular_values(faces, corners);
  // A line's total source is 2 / g times its even trace.
  const double to_total = 2 / static_cast<double>(gap_of(axis_.closure()));
  const Amplitude own{to_total * *first, takes_mean(corners) ? to_total * *second : -*second};
  for (Index place = 0; place < axis_.blocks(); ++place) {
    emitted[0][singular_slot(place)] = place == axis_.place() ? own : Amplitude{};
    emitted[1][singular_slot(place)] = {};
  }
  // Meanwhile the block keeps what it emitted in the places of the traces.
  for_each_channel(faces, corners, [&](const auto& response, Index slot, Place even, Place odd) {
    const Amplitude sum = response.even * even.get(), difference = response.odd * odd.get();
    even.set(emitted[0][slot] = sum - difference);
    odd.set(emitted[1][slot] = sum + difference);
  });

  const auto bits_kept = [&] { return faces.bits() + checksum(bytes_of(corners)); };
  const std::uint64_t kept = bits_kept();
  {
    const Profile::Phase phase(profile_, "pressure: exchange");
    sum_.exchange();
  }
  require_same_sum(bits_kept(), kept, kWaitingFaces);

  const RingSum::BothWays arrived = sum_.amplitudes();
  for_each_channel(faces, corners, [&](const auto& response, Index slot, Place even, Place odd) {
    const Amplitude at_first = response.others * arrived[0][slot] + response.own * even.get();
    const Amplitude at_last = response.others * arrived[1][slot] + response.own * odd.get();
    even.set(response.even * (at_first + at_last));
    odd.set(response.odd * (at_first - at_last));
  });
  arrived[0][singular_slot(axis_.place())] = own;
  const auto charges = takes_mean(corners) ? mean_charges(arrived[0]) : laplace_charges(arrived[0]);
  *first = charges[0];
  *second = charges[1];
}

// The mean in x takes the even traces of two lines. Laplace's equation takes both traces of one.
std::array<double*, 2> RingJoin::singular_values(Faces& faces,
                                                 std::span<CornerValues> corners) const {
  if (corners.empty()) return {faces.quad(0), faces.quad(0) + kBundle};
  return {corners[0].parts[0].data(), corners[0].parts[1].data()};
}

// A constant c in the block comes from the even charge 4 c / g.
std::array<double, 2> RingJoin::mean_charges(const Amplitude* told) const {
  WideComplex total;
  for (Index place = 0; place < axis_.blocks(); ++place)
    total = total + WideComplex{told[singular_slot(place)].re, told[singular_slot(place)].im};
  const Wide length = axis_.cuts().back() * Wide{axis_.spacing()} * axis_.spacing();
  const Amplitude charges =
      rounded(4 / (length * gap_of(axis_.closure()) * axis_.charge_unit()) * total);
  return {charges.re, charges.im};
}

// Each block has told its total source, and that source's first moment about its centre. With no
// net source, the ring's Green function -d (n - d) / (2 n) adds a straight line to the block.
std::array<double, 2> RingJoin::laplace_charges(const Amplitude* told) const {
  const std::vector<Index>& cuts = axis_.cuts();
  const Index own = axis_.place();
  const Wide n = cuts.back();
  Wide level = 0, slope = 0;
  for (Index place = 0; place < axis_.blocks(); ++place) {
    const auto [total, moment] = told[singular_slot(place)];
    slope -= moment / n;
    if (place == own) {
      level -= Wide{total} * axis_.closure().period / 4;
      continue;
    }
    const Wide d =
        0.5L * wrap(cuts[own] + cuts[own + 1] - cuts[place] - cuts[place + 1], 2 * cuts.back());
    level += (total * d * (d - n) - moment * (2 * d - n)) / (2 * n);
    slope += total * (2 * d - n) / (2 * n);
  }
  return {static_cast<double>(4 * level / gap_of(axis_.closure()) / axis_.charge_unit()),
          static_cast<double>(-2 * slope / axis_.charge_unit())};
}

}  // namespace millrace::inline pressure
