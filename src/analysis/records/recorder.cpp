#include "analysis/records/recorder.hpp"

#include <cmath>

#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kInstantsInSum = 512;

// A plane at an even time is interpolated between two steps. It is read at the earlier if the next
// step can reach that time. A step may turn out shorter than planned, but never longer.
constexpr double kStepsAhead = 1.001;

double centre_in_z(const Grid& grid, double z) {
  return (static_cast<double>(cell_in_z(grid, z)) + 0.5) * grid.dz();
}
double centre_in_y(const Grid& grid, double y) { return grid.y(cell_at_height(grid, y)); }

RecordsIndex index_for(const Case& settings) {
  const Grid& grid = settings.grid;
  RecordsIndex index{.planes = settings.output.planes,
                     .probe_every_steps = settings.output.probe_every_steps};
  for (PlaneSettings& plane : index.planes) plane = as_recorded(plane, grid);
  for (const auto& [x, y, z] : settings.output.probes)
    index.probes.push_back({x, centre_in_y(grid, y), centre_in_z(grid, z)});
  return index;
}

void add_to(const View& sums, const ConstView& part) {
  const Box& box = part.box;
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k) {
      double* const sum = &sums(j, k, box.x.begin);
      std::transform(sum, sum + box.x.size(), part.line(j, k), sum, std::plus());
    }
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
  return {first_after(from),
          first_after(plane.has_ended_by(to) ? with_rounding(*plane.end_time) : to)};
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

// A series that has ended gives its memory back, for the others may now need it.
void Recorder::Series::clear() {
  if (values.empty()) values.shrink_to_fit();
  values.clear();
  count = 0;
  bits = 0;
}

Recorder::Recorder(const Case& settings, Team& team)
    : settings_(settings),
      team_(team),
      index_(index_for(settings)),
      pressure_mean_(settings.grid, team),
      pressure_sum_(team, Reduction::Over::job, Reduction::To::first, kInstantsInSum, 0) {
  instants_ = {
      kInstantsArray, 1, {0, team.rank() == Rank(0) ? 1 : 0}, {0, index_.values_in_instant}};
  pressure_parts_ = {kPressurePartsArray, 1, {0, 1}, {0, 1}};
  for (const PlaneSettings& plane : index_.planes)
    plane.is_on_lattice() ? add_lattice(plane) : add_plane(plane);
  if (!index_.probes.empty()) add_probes();
  for (Track& track : tracks_) track.most_kept_at_x = std::ranges::max(track.kept_at_x);
  for (Track& track : tracks_) track.series.capacity = capacity_for(track);
  planned_ = sum_of_plan();
}

// It shares the buffer with those that are sure to be recorded beside it, at a known ratio.
Index Recorder::capacity_for(const Track& track) const {
  const PlaneSettings of_probes{.every_steps = index_.probe_every_steps};
  const auto interval = [](const PlaneSettings& plane) {
    return plane.every_time.value_or(static_cast<double>(plane.every_steps));
  };
  const PlaneSettings& own = track.plane != nullptr ? *track.plane : of_probes;
  const Index in_last_step = own.every_time ? 5 : 2;
  double values = 0;  // with each of its records
  for (const Track& other : tracks_)
    if (const PlaneSettings& plane = other.plane != nullptr ? *other.plane : of_probes;
        plane.every_time.has_value() == own.every_time.has_value() &&
        plane.start_time <= own.start_time &&
        (!plane.end_time || (own.end_time && plane.end_time >= own.end_time)))
      values += static_cast<double>(other.kept_at_z[team_.z_place()] * other.most_kept_at_x) *
                interval(own) / interval(plane);
  return std::min(static_cast<Index>(kMostValues / std::max(values, 1.0)), kMostInstants) +
         in_last_step;
}

void Recorder::add_plane(const PlaneSettings& plane) {
  const Layout& layout = team_.layout;
  const Grid& grid = settings_.grid;
  Track track{&plane, variables_of(plane, settings_)};
  const auto block_at = [&](Index x_place, Index z_place) {
    const Box block = layout.block(layout.rank(x_place, z_place), grid);
    return plane.normal == "z" && !block.z.contains(cell_in_z(grid, plane.position)) ? Box{}
                                                                                     : block;
  };
  Box block = block_at(team_.x_place(), team_.z_place());
  const auto read = axes_of(plane, block);
  track.block = {{0, std::ssize(track.variables)}, read[0], read[1]};
  for (Index place = 0; place < layout.in_z(); ++place) {
    const Box cells = block_at(0, place);
    track.kept_at_z.push_back(plane.layers() * (plane.normal == "z" ? cells.y : cells.z).size());
  }
  for (Index place = 0; place < layout.in_x(); ++place) {
    if (plane.normal == "x")
      track.shares.push_back(
          {track.block.y, heights_at_x_place(layout, place, grid.ny()), track.block.x});
    track.kept_at_x.push_back(
        (plane.normal == "x" ? track.shares.back().z : layout.x_range(place)).size());
  }
  if (plane.normal == "x") {
    track.still = {plane.position};
    block.y = track.shares[team_.x_place()].z;
  }
  const auto kept = axes_of(plane, block);
  track.series = {plane_array(std::ssize(tracks_)), plane.layers(), kept[0], kept[1],
                  plane.single_precision};
  tracks_.push_back(std::move(track));
}

// The ranks in line along x share it evenly, or fewer of them if it is small.
void Recorder::add_lattice(const PlaneSettings& plane) {
  constexpr Index kLeastShare = 64;
  const Layout& layout = team_.layout;
  Track track{.plane = &plane, .lattice = LatticeReadings(settings_, plane)};
  track.block = track.lattice->record_in(layout.z_range(team_.z_place()));
  for (Index place = 0; place < layout.in_z(); ++place)
    track.kept_at_z.push_back(plane.layers() *
                              track.lattice->record_in(layout.z_range(place)).z.size());
  const Index keepers = std::min(layout.in_x(), ceil_div(track.block.x.size(), kLeastShare));
  for (Index place = 0; place < layout.in_x(); ++place) {
    const Range share = place < keepers ? track.block.x.part(place, keepers) : Range{};
    track.shares.push_back({track.block.y, track.block.z, share});
    track.kept_at_x.push_back(share.size());
  }
  track.series = {plane_array(std::ssize(tracks_)), plane.layers(), track.block.z,
                  track.shares[team_.x_place()].x, plane.single_precision};
  tracks_.push_back(std::move(track));
}

// The first rank of each line along x keeps that line's.
void Recorder::add_probes() {
  const Layout& layout = team_.layout;
  const Index count = std::ssize(variables_of(settings_));
  Track track{.variables = variables_of(settings_),
              .shares = std::vector<Box>(layout.in_x()),
              .kept_at_z = std::vector<Index>(layout.in_z()),
              .kept_at_x = std::vector<Index>(layout.in_x())};
  Index before = 0;
  const auto arrays = index_.probe_arrays();
  for (const Index number : arrays.at(kProbesArray)) {
    const RecordedProbe& probe = index_.probes[number];
    const Index place =
        std::ranges::upper_bound(layout.z_cuts, cell_in_z(settings_.grid, probe.z)) -
        layout.z_cuts.begin() - 1;
    track.kept_at_z[place] += count;
    if (place < team_.z_place()) ++before;
    if (place != team_.z_place()) continue;
    probes_.push_back(probe);
    track.still.push_back(probe.x);
  }
  track.block = {{0, count}, {0, 1}, {before, before + std::ssize(probes_)}};
  track.shares[0] = track.block;
  track.kept_at_x[0] = 1;
  track.series = {kProbesArray, count, track.shares[team_.x_place()].z, track.block.x};
  tracks_.push_back(std::move(track));
}

RecordParts Recorder::parts_of(const Track& track, Index x_place, double time) const {
  if (track.block.empty()) return {};
  const Box cells = team_.layout.block(team_.layout.rank(x_place, team_.z_place()), settings_.grid);
  if (track.lattice) return track.lattice->parts_of(cells, time);
  const Readings readings(settings_, time);
  const auto is_near = [&](double x) { return readings.has_part(cells.x, x); };
  return {track.still.empty() || std::ranges::any_of(track.still, is_near) ? track.block : Box{}};
}

BitSum<double> Recorder::read(const Track& track, const Flow& flow, double time,
                              std::vector<double>& into) const {
  into.reserve(track.lattice ? track.lattice->most_values_of(flow.u.box()) : track.block.size());
  Index size = 0;
  for (const Box& part : parts_of(track, team_.x_place(), time)) size += part.size();
  into.resize(size);
  if (into.empty()) return 0;
  if (track.lattice) return track.lattice->read(flow, time, team_.threads, into);
  const Readings readings(settings_, time);
  if (track.plane == nullptr)
    readings.of_probes(flow, probes_, track.variables, into);
  else
    readings.of_plane(flow, *track.plane, track.variables, team_.threads, into);
  return bit_sum(into);
}

void Recorder::record(Track& track, double time, std::span<const double> values) {
  ++track.series.count;
  if (track.shares.empty()) return track.series.append(values);
  if (!track.shares[team_.x_place()].empty()) in_flight_.push_back({&track, time});
  for (const Box& part : parts_of(track, team_.x_place(), time)) {
    for (Index place = 0; place < team_.layout.in_x() && !part.empty(); ++place) {
      const Box share = part.intersect(track.shares[place]);
      if (share.empty()) continue;
      Message message = team_.mesh.allocate_doubles(share.size());
      copy_overlap(ConstView::packed(values.data(), part),
                   View::packed(message.doubles().data(), share));
      team_.mesh.send(team_.layout.rank(place, team_.z_place()), tag_, std::move(message));
    }
    values = values.subspan(part.size());
  }
}

void Recorder::collect() {
  for (const auto& [track, time] : in_flight_) {
    const Box& own = track->shares[team_.x_place()];
    values_.assign(own.size(), 0);
    for (Index place = 0; place < team_.layout.in_x(); ++place)
      for (const Box& part : parts_of(*track, place, time)) {
        if (part.intersect(own).empty()) continue;
        const Message sent = team_.mesh.receive(team_.layout.rank(place, team_.z_place()), tag_);
        add_to(View::packed(values_.data(), own),
               ConstView::packed(sent.doubles().data(), part.intersect(own)));
      }
    track->series.append(values_);
  }
  in_flight_.clear();
}

double Recorder::pressure_part(const Flow& flow) {
  if (!pressure_part_) pressure_part_ = pressure_mean_.later_part(flow);
  return *pressure_part_;
}

void Recorder::add_instant(Step step, double time, Index plane, double pressure_part) {
  instants_.count = pressure_parts_.count = ++index_.instants;
  if (!instants_.z.empty())
    instants_.append(
        std::array{static_cast<double>(step.value), time, static_cast<double>(plane), 0.0});
  pressure_parts_.append(std::array{pressure_part});
}

void Recorder::begin(const Flow& flow, double recorded_until) {
  pressure_mean_.forget();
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
      const double share = (flow.time - time) / (flow.time - earlier->time);
      const auto blend = [&](double now, double before) { return now + share * (before - now); };
      std::ranges::transform(values_, earlier->values, values_.begin(), blend);
      pressure = blend(pressure, earlier->pressure_part);
      require_same_sum(earlier->sum(bit_sum(earlier->values)), earlier->written,
                       "a plane or box that was read ahead");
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
      const BitSum<double> bits =
          read(track, flow, even_time(*track.plane, earlier.number), earlier.values);
      earlier.pressure_part = pressure_part(flow);
      earlier.time = flow.time;
      earlier.written = earlier.sum(bits);
    }
  }
  pressure_part_.reset();
}

bool Recorder::full() const {
  for (Index place = 0; place < team_.layout.in_z(); ++place) {
    Index values = 0;
    for (const Track& track : tracks_)
      values += track.series.count * track.kept_at_z[place] * track.most_kept_at_x;
    if (values >= kMostValues) return true;
  }
  return instants_.count >= kMostInstants;
}

std::vector<Range> Recorder::ranks_without_records() const {
  const Layout& layout = team_.layout;
  std::vector<Range> runs;
  for (Rank rank(1); rank.value < layout.ranks(); ++rank) {
    const auto has_some = [&](const Track& track) {
      return track.series.count > 0 && track.kept_at_z[layout.z_place(rank)] > 0 &&
             track.kept_at_x[layout.x_place(rank)] > 0;
    };
    if (std::ranges::any_of(tracks_, has_some)) continue;
    if (runs.empty() || runs.back().end != rank.value) runs.push_back({rank.value, rank.value});
    ++runs.back().end;
  }
  return runs;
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

// The sums take the place of the zeros that the instants were recorded with.
void Recorder::sum_pressure() {
  const std::span parts(pressure_parts_.values);
  const Index count = std::ssize(parts), width = index_.values_in_instant;
  std::array<double, kInstantsInSum> sums{};
  for (Index first = 0; first < count; first += kInstantsInSum) {
    std::ranges::copy(parts.subspan(first, std::min(kInstantsInSum, count - first)), sums.begin());
    pressure_sum_.start(sums);
  }
  for (Index instant = 0; instant < count; ++instant) {
    if (instant % kInstantsInSum == 0) pressure_sum_.finish(sums);
    if (instants_.values.empty()) continue;
    instants_.values[width * instant + width - 1] = sums[instant % kInstantsInSum];
    instants_.bits += bits_of(sums[instant % kInstantsInSum]);
  }
}

std::vector<NamedArray> Recorder::finish() {
  sum_pressure();
  std::vector<NamedArray> named = arrays();
  std::erase_if(named, [](const NamedArray& array) { return array.name == kPressurePartsArray; });
  return named;
}

void Recorder::clear() {
  index_.instants = 0;
  for (Series* series : all_series()) series->clear();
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
  return checksum_of(name, layers, z, x, single_precision, capacity, count);
}

std::uint64_t Recorder::Earlier::sum(BitSum<double> of_values) const {
  return checksum_of(number, of_values, time, pressure_part);
}

std::uint64_t Recorder::Track::checksum() const { return checksum_of(series, earlier); }

std::uint64_t Recorder::checksum() const {
  return checksum_of(index_.instants, tracks_, instants_, pressure_parts_, in_flight_,
                     recorded_until_);
}

std::uint64_t Recorder::sum_of_plan() const {
  std::uint64_t sum = checksum_of(index_.probes, index_.probe_every_steps, probes_);
  for (const PlaneSettings& it : index_.planes)
    sum = checksum_of(it.normal, it.position, it.every_steps, it.every_time, it.start_time,
                      it.variables, it.single_precision, it.aligned, it.derived, it.ranges,
                      it.stride, it.end_time, sum);
  for (const Track& it : tracks_)
    sum = checksum_of(it.variables, it.lattice ? it.lattice->checksum() : 0, it.block, it.still,
                      it.shares, it.kept_at_z, it.kept_at_x, it.most_kept_at_x, sum);
  return sum;
}

void Recorder::verify_records() {
  require_same_sum(sum_of_plan(), planned_, "the settings of the planes and probes");
  for (const Series* series : all_series())
    require_same_sum(bit_sum(series->values), series->bits,
                     "the planes and probes since the last save");
}

}  // namespace millrace::inline analysis
