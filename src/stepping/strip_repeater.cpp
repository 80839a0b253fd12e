#include "stepping/strip_repeater.hpp"

#include <bit>

#include "grid/view_sums.hpp"

namespace millrace::inline stepping {
namespace {

// The most of its time that a rank spends on strips in place of waiting. More finds more of the
// rare faults. But an idle core is not free: it leaves its twin, the memory and a quota to others.
constexpr double kShareWhileWaiting = 0.1;
// What it spends on them even if it never waits.
constexpr double kLeastShare = 0.003;

constexpr double kSliceSeconds = 1e-4;
constexpr double kLongestCarriedSeconds = 2;  // an allowance is not saved up for longer

std::vector<Tile> strips_of(const Tiling& tiling) {
  std::vector<Tile> strips;
  for (const Tile& tile : tiling.tiles) {
    const Index count = ceil_div(tile.z.size(), kMostRowsOfStrip);
    for (Index n = 0; n < count; ++n)
      strips.push_back({tile.z.part(n, count),
                        {tile.x.begin + 1, tile.x.end},
                        tiling.groups,
                        tile.needs,
                        tile.number});
  }
  return strips;
}

// Of one thread's strip, in steps.
double cost_of_a_strip(const Team& team, const Grid& grid) {
  const Index rows = grid.nz / team.layout.in_z();
  return static_cast<double>(team.threads.size() * (std::min(rows, kMostRowsOfStrip) + kMargin)) /
         static_cast<double>(rows + kMargin);
}

}  // namespace

Index period_for(double cost, double share) {
  return static_cast<Index>(std::bit_ceil(static_cast<std::uint64_t>(std::ceil(cost / share))));
}

template <class Real>
StripRepeater<Real>::StripRepeater(Team& team, const Tiling& tiling, const SweepTables& tables,
                                   TileSweep<Real>& sweep, const SweepCheck<Real>& check)
    : team_(team),
      tables_(tables),
      sweep_(sweep),
      check_(check),
      strips_(strips_of(tiling)),
      period_(period_for(cost_of_a_strip(team, tables.grid), kLeastShare)),
      line_((kLongestRow + 1) * kVectorValues<Real>) {}

template <class Real>
StripRepeater<Real>::Offer::Offer(StripRepeater& repeater, const SweepFields<Real>& fields)
    : mesh_(repeater.team_.mesh) {
  repeater.fields_ = fields;
  repeater.delivered_ = fields.next;
  repeater.has_differed_ = false;
  repeater.finished_ = 0;
  repeater.strip_ = nullptr;
  mesh_.while_waiting(&repeater);
}

// The mesh counts the work, so the repeaters of two flows share one allowance.
template <class Real>
bool StripRepeater<Real>::has_time() {
  const double now = monotonic_seconds(), worked = team_.mesh.seconds_of_idle_work();
  allowance_ += kShareWhileWaiting * (now - std::exchange(allowed_at_, now)) -
                (worked - std::exchange(worked_, worked));
  allowance_ = std::min(allowance_, kShareWhileWaiting * kLongestCarriedSeconds);
  return allowance_ > 0;
}

// A strip that has begun may overdraw the allowance, or the upper planes would never have a turn.
template <class Real>
bool StripRepeater<Real>::do_some() {
  if (strip_ == nullptr) {
    if (finished_ == std::ssize(strips_) || !has_time()) return false;
    begin_strip();
  }
  const double until = monotonic_seconds() + kSliceSeconds;
  while (strip_ != nullptr && monotonic_seconds() < until) advance_strip();
  return true;
}

// All ranks do it at the same steps. Otherwise each step would wait for one of them.
template <class Real>
void StripRepeater<Real>::repeat_what_is_due() {
  const bool is_due = (tables_.plan.step.value + 1) % period_ == 0;
  const Index wanted = team_.repeats_all ? std::ssize(strips_) : is_due ? 1 : 0;
  if (finished_ >= wanted) return;
  const Profile::Phase phase(team_.profile, "checks");
  while (finished_ < wanted) strip_ == nullptr ? begin_strip() : advance_strip();
}

// The strip does not end the views that it delivers to, so it leaves out the far faces.
template <class Real>
void StripRepeater<Real>::begin_strip() {
  strip_ = &strips_[begun_++ % std::ssize(strips_)];
  const BasicView<Real> line{line_.data(),
                             {{0, tables_.grid.ny()},
                              {strip_->z.begin, strip_->z.end + 1},
                              {strip_->x.begin, strip_->x.end + 1}}};
  fields_.next.fill(line);
  fields_.delivery.velocity.fill(line);
  fields_.delivery.divergence = line;
  sweep_.begin(fields_, *strip_);
  compared_ = 0;
  expected_ = bits_delivered();
}

template <class Real>
void StripRepeater<Real>::advance_strip() {
  // As in the sweep itself, subnormal numbers must count as zero.
  team_.threads.for_each(1, [&](Index, int) { sweep_.advance(); });
  const Range planes{compared_, sweep_.planes_delivered()};
  if (planes.empty()) return;
  for (Index field = 0; field < tables_.means[0].fields(); ++field)
    expected_ += bit_sum(delivered_[field].sub({planes, strip_->z, strip_->x}), planes);
  // The top bit is left out, since the sign of a zero may depend on the other cells of a vector.
  if (static_cast<BitSum<Real>>((bits_delivered() - expected_) << 1) != 0) has_differed_ = true;
  compared_ = planes.end;
  if (compared_ < tables_.grid.ny()) return;
  strip_ = nullptr;
  ++finished_;
}

template <class Real>
void StripRepeater<Real>::verify() const {
  if (has_ever_differed_)
    throw WrongBits("its arithmetic: a part of a step was made twice, and differed");
}

template class StripRepeater<double>;
template class StripRepeater<float>;

}  // namespace millrace::inline stepping
