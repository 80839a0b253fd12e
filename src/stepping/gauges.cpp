#include "stepping/gauges.hpp"

#include "base/error.hpp"

namespace millrace::inline stepping {

Gauges::Gauges(const Case& settings, Team& team, terms::Terms& terms)
    : settings_(settings),
      threads_(team.threads),
      terms_(terms),
      readings_(terms.gauges()),
      by_plane_(terms.gauges() * settings.grid.ny()),
      sums_(terms.gauges()) {
  constexpr std::size_t kUsualRowsNoted = 8;
  if (readings_.empty()) return;
  terms.attach(readings_);
  reduction_.emplace(team, Reduction::Over::job, Reduction::To::all, terms.gauges(), 0);
  noted_.reserve(kUsualRowsNoted * readings_.size());
}

void Gauges::read(const Flow& flow, const std::function<void()>& meanwhile) {
  if (!reduction_) return;
  const Grid& grid = settings_.grid;
  const Box& box = flow.u.box();
  const Index count = std::ssize(readings_);
  threads_.for_each(grid.ny(), [&](Index j, int) {
    std::fill_n(&by_plane_[j * count], count, 0.0);
    const double volume = grid.dx() * grid.dy(j) * grid.dz();
    terms_.in_gauges({grid, j, flow.time}, [&](Index gauge, const auto& plane) {
      for (int c = 0; c < kComponents; ++c) {
        const SplitView& field = c == kU ? flow.u : c == kV ? flow.v : flow.w;
        const double mean = field.profile_at(j) + (c == kU ? settings_.flow.frame_velocity : 0);
        const auto sum_of = [&](const auto& cells) {
          double sum = 0;
          terms::for_each_force(plane, grid, c, box.z, box.x, [&](Index k, Index i, double weight) {
            __builtin_prefetch(&cells(j + 1, k, i));  // each row is a miss of the cache
            sum += weight * (mean + cells(j, k, i));
          });
          return sum;
        };
        by_plane_[j * count + gauge] += volume * std::visit(sum_of, field.fluctuation);
      }
    });
  });
  std::ranges::fill(sums_, 0);
  for (Index j = 0; j < grid.ny(); ++j)
    for (Index n = 0; n < count; ++n) sums_[n] += by_plane_[j * count + n];
  reduction_->start(sums_);
  meanwhile();
  reduction_->finish(sums_);
  for (Index n = 0; n < count; ++n)
    readings_[n] = {flow.time, sums_[n],
                    flow.dt > 0 ? (sums_[n] - readings_[n].value) / flow.dt : 0};
}

void Gauges::move_to(double time) {
  for (terms::Reading& reading : readings_) reading.time = time;
}

void Gauges::note_row() {
  for (const terms::Reading& reading : readings_) noted_.push_back(reading.value);
}

void Gauges::add_columns(Row& row) {
  terms_.add_columns(std::span(noted_).subspan(given_, readings_.size()), row);
  given_ += readings_.size();
  if (given_ < noted_.size()) return;
  noted_.clear();
  given_ = 0;
}

void Gauges::append_to(Bytes& scalars) const {
  const ByteView own = bytes_of(std::span(readings_));
  scalars.insert(scalars.end(), own.begin(), own.end());
}

ByteView Gauges::restore(ByteView scalars) {
  const auto own = writable_bytes_of(std::span(readings_));
  if (scalars.size() < own.size()) fail("the save's stepping state lacks its gauges' readings");
  std::ranges::copy(scalars.last(own.size()), own.begin());
  return scalars.first(scalars.size() - own.size());
}

std::uint64_t Gauges::digest(std::uint64_t seed) const {
  if (readings_.empty()) return seed;
  return checksum(bytes_of(std::span(noted_)), checksum(bytes_of(std::span(readings_)), seed));
}

}  // namespace millrace::inline stepping
