#include "analysis/records/recorder.hpp"

#include <cmath>

#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

// What a rank may hold before the records force a save.
constexpr Index kMostValues = Index{8} << 20;
constexpr Index kMostInstants = Index{1} << 17;

// A plane at an even time is interpolated between two steps. It is read at the earlier if the next
// step can reach that time. A step may turn out shorter than planned, but never longer.
constexpr double kStepsAhead = 1.001;

double centre_in_z(const Grid& grid, double z) {
  return (static_cast<double>(cell_in_z(grid, z)) + 0.5) * grid.dz();
}
double centre_in_y(const Grid& grid, double y) { return grid.y(cell_at_height(grid, y)); }

Rank keeper_of_probes(const Layout& layout, Index z_place) { return layout.rank(0, z_place); }

RecordsIndex index_for(const Case& settings, const Layout& layout) {
  const Grid& grid = settings.grid;
  RecordsIndex index{.ranks = layout.ranks(),
                     .planes = settings.output.planes,
                     .probe_every_steps = settings.output.probe_every_steps};
  for (PlaneSettings& plane : index.planes) plane = as_recorded(plane, grid);
  for (const auto& [x, y, z] : settings.output.probes) {
    const Index z_place =
        std::ranges::upper_bound(layout.z_cuts, cell_in_z(grid, z)) - layout.z_cuts.begin() - 1;
    index.probes.push_back(
        {x, centre_in_y(grid, y), centre_in_z(grid, z), keeper_of_probes(layout, z_place)});
  }
  return index;
}

// No block is larger along any axis.
Box largest_block(const Layout& layout, Index ny) {
  Box largest{.y = {0, ny}};
  for (Index place = 0; place < layout.in_x(); ++place)
    largest.x.end = std::max(largest.x.end, layout.x_range(place).size());
  for (Index place = 0; place < layout.in_z(); ++place)
    largest.z.end = std::max(largest.z.end, layout.z_range(place).size());
  return largest;
}

double even_time(const PlaneSettings& plane, Index number) {
  return plane.start_time + static_cast<double>(number) * plane.every_time.value();
}

// The numbers of the even times that lie after `from`, up to and including `to`.
Range even_times(const PlaneSettings& plane, double from, double to) {
  const auto first_after = [&](double time) {
    auto number = static_cast<Index>(std::max((time - plane.start_time) / *plane.every_time, 0.0));
    while (even_time(plane, number) <= time) ++number;
    return number;
  };
  return {first_after(from), first_after(to)};
}

}  // namespace

PlaneSettings as_recorded(PlaneSettings plane, const Grid& grid) {
  if (plane.aligned) return plane;
  if (plane.normal == "y") plane.position = centre_in_y(grid, plane.position);
  if (plane.normal == "z") plane.position = centre_in_z(grid, plane.position);
  return plane;
}

void Recorder::Series::append(std::span<const double> record) {
  values.reserve(capacity * layers * z.size() * x.size());
  if (!single_precision) {
    bits += bit_sum(record);
    values.insert(values.end(), record.begin(), record.end());
    return;
  }
  const Index size = z.size() * x.size();
  for (Index layer = 0; layer < layers; ++layer)
    for (Index n = 2 * layer * size; n < (2 * layer + 1) * size; ++n) {
      const double second = n + size < std::ssize(record) ? record[n + size] : 0;
      values.push_back(std::bit_cast<double>(
          SinglePair{static_cast<float>(record[n]), static_cast<float>(second)}));
      bits += bits_of(values.back());
    }
}

Recorder::Recorder(const Case& settings, Team& team)
    : settings_(settings),
      team_(team),
      index_(index_for(settings, team.layout)),
      pressure_mean_(settings.grid, team) {
  const Index rank = team.rank().value;
  instants_ = {
      kInstantsArray, 1, {0, rank == 0 ? 1 : 0}, {0, index_.values_in_instant}, kMostInstants};
  pressure_parts_ = {kPressurePartsArray, 1, {rank, rank + 1}, {0, 1}, kMostInstants};
  for (const PlaneSettings& plane : index_.planes) add_plane(plane);
  if (!index_.probes.empty()) add_probes();
}

Index Recorder::capacity_for(Index largest_record) const {
  const Index share = kMostValues / (std::ssize(index_.planes) + 1);
  return std::clamp<Index>(share / largest_record, 1, kMostInstants);
}

void Recorder::add_plane(const PlaneSettings& plane) {
  const Layout& layout = team_.layout;
  const Grid& grid = settings_.grid;
  Box block = layout.block(team_.rank(), grid), largest = largest_block(layout, grid.ny());
  if (plane.normal == "z" && !block.z.contains(cell_in_z(grid, plane.position))) block = {};
  Track track{&plane, variables_of(plane, settings_)};
  const auto read = axes_of(plane, block);
  track.block = {{0, std::ssize(track.variables)}, read[0], read[1]};
  if (plane.normal == "x") {
    track.still = {plane.position};
    for (Index place = 0; place < layout.in_x(); ++place)
      track.shares.push_back(heights_at_x_place(layout, place, grid.ny()));
    block.y = track.shares[team_.x_place()];
    largest.y.end = ceil_div(grid.ny(), layout.in_x());
  }
  const auto kept = axes_of(plane, block), most = axes_of(plane, largest);
  track.series = {plane_array(std::ssize(tracks_)),
                  plane.layers(),
                  kept[0],
                  kept[1],
                  capacity_for(plane.layers() * most[0].size() * most[1].size()),
                  plane.single_precision};
  tracks_.push_back(std::move(track));
}

void Recorder::add_probes() {
  const Rank keeper = keeper_of_probes(team_.layout, team_.z_place());
  const Index count = std::ssize(variables_of(settings_));
  Track track{.variables = variables_of(settings_),
              .shares = std::vector<Range>(team_.layout.in_x())};
  for (const RecordedProbe& probe : index_.probes) {
    if (probe.owner != keeper) continue;
    probes_.push_back(probe);
    track.still.push_back(probe.x);
  }
  track.block = {{0, count}, {0, 1}, {0, std::ssize(probes_)}};
  track.shares[team_.layout.x_place(keeper)] = track.block.z;
  track.series = {probes_array(keeper), count, track.shares[team_.x_place()], track.block.x,
                  capacity_for(count * std::ssize(index_.probes))};
  tracks_.push_back(std::move(track));
}

bool Recorder::has_part(const Track& track, Index x_place, double time) const {
  if (track.block.empty()) return false;
  const Readings readings(settings_, time);
  return track.still.empty() || std::ranges::any_of(track.still, [&](double x) {
           return readings.has_part(team_.layout.x_range(x_place), x);
         });
}

void Recorder::read(const Track& track, const Flow& flow, double time,
                    std::vector<double>& into) const {
  into.reserve(track.block.size());
  into.resize(has_part(track, team_.x_place(), time) ? track.block.size() : 0);
  if (into.empty()) return;
  const Readings readings(settings_, time);
  if (track.plane == nullptr) return readings.of_probes(flow, probes_, track.variables, into);
  readings.of_plane(flow, *track.plane, track.variables, into);
}

void Recorder::record(Track& track, double time, std::span<const double> values) {
  ++track.series.count;
  if (track.still.empty()) return track.series.append(values);
  if (!track.shares[team_.x_place()].empty()) in_flight_.push_back({&track, time});
  for (Index place = 0; place < team_.layout.in_x() && !values.empty(); ++place) {
    const Box share{track.block.y, track.shares[place], track.block.x};
    if (share.empty()) continue;
    Message message = team_.mesh.allocate_doubles(share.size());
    copy_overlap(ConstView::packed(values.data(), track.block),
                 View::packed(message.doubles().data(), share));
    team_.mesh.send(team_.layout.rank(place, team_.z_place()), tag_, std::move(message));
  }
}

void Recorder::collect() {
  for (const auto& [track, time] : in_flight_) {
    values_.assign(track->block.y.size() * track->series.z.size() * track->series.x.size(), 0);
    for (Index place = 0; place < team_.layout.in_x(); ++place) {
      if (!has_part(*track, place, time)) continue;
      const Message part = team_.mesh.receive(team_.layout.rank(place, team_.z_place()), tag_);
      std::ranges::transform(values_, part.doubles(), values_.begin(), std::plus());
    }
    track->series.append(values_);
  }
  in_flight_.clear();
}

double Recorder::pressure_part(const Flow& flow) {
  if (!pressure_part_) pressure_part_ = pressure_mean_.own_part(flow.p);
  return *pressure_part_;
}

void Recorder::add_instant(Step step, double time, Index plane, double pressure_part) {
  instants_.count = pressure_parts_.count = ++index_.instants;
  if (!instants_.z.empty())
    instants_.append(std::array{static_cast<double>(step.value), time, static_cast<double>(plane)});
  pressure_parts_.append(std::array{pressure_part});
}

void Recorder::begin(const Flow& flow, double recorded_until) {
  for (Index number = 0; number < std::ssize(index_.planes); ++number) {
    const PlaneSettings& plane = index_.planes[number];
    if (!plane.aligned || flow.step > Step(0) || plane.start_time > 0) continue;
    read(tracks_[number], flow, flow.time, values_);
    record(tracks_[number], flow.time, values_);
    add_instant(flow.step, flow.time, number, pressure_part(flow));
  }
  recorded_until_ = recorded_until;
  read_ahead(flow);
}

void Recorder::observe(const Flow& flow) {
  collect();
  bool recorded = false;
  for (Track& track : tracks_) {
    if (track.plane != nullptr ? !is_recorded_at(*track.plane, flow.step, flow.time)
                               : flow.step.value % index_.probe_every_steps != 0)
      continue;
    read(track, flow, flow.time, values_);
    record(track, flow.time, values_);
    recorded = true;
  }
  if (recorded) add_instant(flow.step, flow.time, kAtAStep, pressure_part(flow));
  for (Index number = 0; number < std::ssize(index_.planes); ++number)
    if (index_.planes[number].every_time) record_even_times(number, flow);
  recorded_until_ = with_rounding(flow.time);
  read_ahead(flow);
}

// Both steps are read where the plane lies in the frame at the even time. The flow changes far more
// slowly there than at a fixed place.
void Recorder::record_even_times(Index number, const Flow& flow) {
  Track& track = tracks_[number];
  const Range times = even_times(*track.plane, recorded_until_, with_rounding(flow.time));
  for (Index even = times.begin; even < times.end; ++even) {
    const double time = even_time(*track.plane, even);
    double pressure = pressure_part(flow);
    read(track, flow, time, values_);
    const auto earlier = std::ranges::find(track.earlier, even, &Earlier::number);
    if (earlier != track.earlier.end()) {
      const double share = (flow.time - time) / (flow.time - earlier_time_);
      const auto blend = [&](double now, double before) { return now + share * (before - now); };
      std::ranges::transform(values_, earlier->values, values_.begin(), blend);
      pressure = blend(pressure, earlier_pressure_part_.value());
    }
    record(track, time, values_);
    add_instant(flow.step, time, number, pressure);
  }
}

void Recorder::read_ahead(const Flow& flow) {
  for (Track& track : tracks_) {
    if (track.plane == nullptr || !track.plane->every_time) continue;
    const Range times = even_times(*track.plane, recorded_until_,
                                   with_rounding(flow.time + kStepsAhead * flow.next_dt));
    if (std::ssize(track.earlier) < times.size()) track.earlier.resize(times.size());
    Index even = times.begin;
    for (Earlier& earlier : track.earlier) {
      earlier.number = even < times.end ? even++ : -1;
      if (earlier.number < 0) continue;
      read(track, flow, even_time(*track.plane, earlier.number), earlier.values);
      pressure_part(flow);
    }
  }
  earlier_time_ = flow.time;
  earlier_pressure_part_ = std::exchange(pressure_part_, std::nullopt);
}

bool Recorder::full() const {
  const auto is_full = [](const Series& series) { return series.count >= series.capacity; };
  return is_full(instants_) || std::ranges::any_of(tracks_, is_full, &Track::series);
}

std::vector<Recorder::Series*> Recorder::all_series() {
  std::vector<Series*> all{&instants_, &pressure_parts_};
  for (Track& track : tracks_) all.push_back(&track.series);
  return all;
}

std::vector<NamedArray> Recorder::arrays() {
  collect();
  std::vector<NamedArray> named;
  for (const Series* series : all_series())
    if (!series->box().empty())
      named.push_back({series->name, ConstView::packed(series->values.data(), series->box())});
  return named;
}

void Recorder::clear() {
  index_.instants = 0;
  for (Series* series : all_series()) {
    series->count = 0;
    series->values.clear();
    series->bits = 0;
  }
}

std::vector<Index> Recorder::counts() {
  std::vector<Index> counts;
  for (const Series* series : all_series()) counts.push_back(series->count);
  return counts;
}

void Recorder::restore(std::span<const Index> counts, ArraySource& arrays) {
  for (auto count = counts.begin(); Series * series : all_series()) {
    series->count = *count++;
    if (series->box().empty()) continue;
    series->values.resize(series->box().size());
    arrays.read(series->name, View::packed(series->values.data(), series->box()));
    series->bits = bit_sum(series->values);
  }
  index_.instants = instants_.count;
}

std::uint64_t Recorder::Series::checksum() const {
  return checksum_of(name, layers, z, x, capacity, single_precision, count);
}

std::uint64_t Recorder::Earlier::checksum() const {
  return number < 0 ? checksum_of(number) : checksum_of(number, values);
}

std::uint64_t Recorder::Track::checksum() const {
  return checksum_of(variables, block, still, shares, series, earlier);
}

std::uint64_t Recorder::checksum() const {
  return checksum_of(index_.instants, index_.probes, probes_, tracks_, instants_, pressure_parts_,
                     in_flight_, recorded_until_, earlier_time_, earlier_pressure_part_);
}

void Recorder::verify_records() {
  for (const Series* series : all_series())
    require_same_sum(bit_sum(series->values), series->bits,
                     "the planes and probes since the last save");
}

}  // namespace millrace::inline analysis
