#include "analysis/sampling/local_sampler.hpp"

#include <atomic>
#include <numbers>
#include <numeric>

#include "analysis/sampling/height_sums.hpp"
#include "analysis/statistics/flow_sums.hpp"
#include "analysis/variables.hpp"
#include "base/checksum_of.hpp"
#include "base/portable_math.hpp"
#include "case/drives.hpp"
#include "case/terms/term.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline analysis {
namespace {

// A sample goes through its heights in rounds, in which a rank handles about this many values.
constexpr Index kValuesInRound = Index{1} << 20;

void add_scaled(double* __restrict to, double factor, const double* __restrict from, Index count) {
  for (Index n = 0; n < count; ++n) to[n] += factor * from[n];
}

// Neighbouring places' records lie too far apart for the processor to foresee them.
constexpr Index kPlacesAhead = 6;
void fetch(const double* values, Index count) {
  constexpr Index kValuesInCacheLine = 8;
  for (Index n = 0; n < count; n += kValuesInCacheLine) __builtin_prefetch(values + n, 1);
  __builtin_prefetch(values + count - 1, 1);
}

template <class Real>
const Real* line_in(const SplitView& field, Index j, Index k) {
  return std::get<BasicView<const Real>>(field.fluctuation).line(j, k);
}

// The pressure at the velocity's time, up to the end of a widest vector.
template <class Real>
void extrapolate(const Real* p, const Real* p_before, double weight, Index count, Real* to) {
  for (Index first = 0; first < count; first += kVectorValues<Real>)
#pragma GCC ivdep
    for (Index n = 0; n < kVectorValues<Real>; ++n)
      to[first + n] =
          p[first + n] + static_cast<Real>(weight) * (p[first + n] - p_before[first + n]);
}

Box at_heights(Box box, Range heights) {
  box.y = box.y.intersect(heights);
  return box;
}

// The first `count` of them, and then zeros.
std::array<double, 2 * kTonesOfPulsation - 1> tones_at(const Case& settings, double time,
                                                       Index count) {
  std::array<double, 2 * kTonesOfPulsation - 1> tones{1};
  for (Index order = 1; 2 * order < count; ++order) {
    const double angle =
        static_cast<double>(order) * drives_of(settings).pulsation.value().frequency() * time;
    tones.at(2 * order - 1) = portable::cos(angle);
    tones.at(2 * order) = portable::sin(angle);
  }
  return tones;
}

}  // namespace

LocalSampler::LocalSampler(const Case& settings, Index number, Team& team)
    : settings_(settings),
      team_(team),
      number_(number),
      shape_(settings, number),
      heights_in_round_(ceil_div(
          kValuesInRound,
          values_ * ceil_div(columns_, team.layout.in_x()) *
              ceil_div(shifts_ ? settings.grid.nz : shape_.places.z.size(), team.layout.in_z()))),
      along_x_(team, team.layout.along_x(team.rank()), kValuesInRound),
      along_z_(team, team.layout.along_z(team.rank()), kValuesInRound),
      sums_(kept_.size() * shape_.width),
      bits_(kept_.y.size()) {
  if (shifts_) shifter_.emplace(settings, team, kValuesInRound);
  const Index cells = round_up(team.layout.x_range(team.x_place()).size(), kVectorDoubles);
  while (std::ssize(of_line_) < team.threads.size()) of_line_.emplace_back(cells * values_);
}

Range LocalSampler::columns_at(Index x_place) const {
  return by_x_ ? team_.layout.x_range(x_place) : Range{0, 1};
}

Box LocalSampler::lines_of(Rank rank) const {
  const Layout& layout = team_.layout;
  Box lines = shape_.places_of(layout, rank);
  lines.y = {shape_.places_of(layout, layout.rank(layout.x_place(rank), 0)).y.begin,
             shape_.places_of(layout, layout.rank(layout.x_place(rank), -1)).y.end};
  if (!shape_.wanted.keeps_x) lines.x = {0, columns_};
  return lines;
}

void LocalSampler::add(const Flow& flow, double mean_pressure, const ScalarLevels& levels,
                       const Windows& windows, double weight) {
  const Index slot = (windows.count() - 1) / shape_.windows_in_slot;
  if (shifter_) shifter_->set_time(flow.time);
  for (Index first = shape_.places.y.begin; first < shape_.places.y.end;
       first += heights_in_round_) {
    const Range heights = shape_.places.y.intersect({first, first + heights_in_round_});
    cells_.reshape({heights, kept_.z, columns_at(team_.x_place())}, values_);
    flow.u.form().is_float ? read_cells<float>(flow, mean_pressure)
                           : read_cells<double>(flow, mean_pressure);
    send_along_x();
    lines_.reshape(at_heights(lines_of(team_.rank()), heights), values_);
    receive_along_x();
    if (!shape_.wanted.keeps_z) sum_along_z();
    const Range own = kept_.y.intersect(heights);
    team_.threads.for_each(own.size(), [&](Index n, int) {
      keep(own.begin + n, flow.time, levels, slot, weight);
      lines_.release(own.begin + n);
    });
  }
}

template <class Real>
void LocalSampler::read_cells(const Flow& flow, double mean_pressure) {
  const Box block = at_heights(flow.u.box(), cells_.view().box.y);
  const Flow still = shifter_ ? shifted<Real>(flow, block) : flow;
  team_.threads.for_each(block.y.size(), [&](Index n, int thread) {
    const Index j = block.y.begin + n;
    Buffer& sums = of_line_[thread];
    std::ranges::fill(sums.span(), 0.0);
    const auto take = [&](double* columns) { take_sums(sums, block.x.size(), columns); };
    for (Index k = block.z.begin; k < block.z.end; ++k) {
      add_cells(line_of<Real>(still, mean_pressure, j, k), sums.data());
      if (shape_.wanted.keeps_z) cells_.write(j, k, take);
    }
    if (!shape_.wanted.keeps_z) cells_.write(j, 0, take);
  });
  if (shifter_) shifter_->verify<Real>();
}

// A shift is linear, and alike at every x, so the signals may as well be formed after it.
template <class Real>
Flow LocalSampler::shifted(const Flow& flow, const Box& block) {
  const Index fields = kVariableCount + std::ssize(settings_.scalars);
  const auto box_of = [&](Index field) {
    Box box = block;
    box.y.end += field == kV ? 1 : 0;
    box.z.end += field == kW ? 1 : 0;
    return box;
  };
  const auto count_of = [&](Index field) {
    return box_of(field).y.size() * box_of(field).z.size();
  };
  // Of each field's lines. Fields may be of very different sizes, so they share no batch.
  std::array<Index, kMostVariables + 1> firsts{};
  for (Index field = 0; field < fields; ++field)
    firsts[field + 1] = firsts[field] + round_up(count_of(field), kBundleOf<Real>);
  const BasicView<Real> lines = shifter_->room_for<Real>(firsts[fields]);
  for (Index field = 0; field < fields; ++field)
    std::fill(lines.line(0, firsts[field] + count_of(field)), lines.line(0, firsts[field + 1]),
              Real{0});
  const auto copy_of = [&](Index field) -> BasicView<Real> {
    const Box box = box_of(field);
    return {lines.line(0, firsts[field]), box, box.z.size() * lines.stride_z, lines.stride_z};
  };

  std::atomic<BitSum<Real>> written = 0;
  team_.threads.for_each(fields * (block.y.size() + 1), [&](Index task, int) {
    const Index field = task % fields, j = block.y.begin + task / fields;
    const BasicView<Real> to = copy_of(field);
    const auto variable = static_cast<Variable>(field);
    if (j == to.box.y.end) return;
    for (Index k = to.box.z.begin; k < to.box.z.end; ++k) {
      const Real* const from = line_in<Real>(field_of(flow, variable), j, k);
      if (variable == Variable::p)
        extrapolate(from, line_in<Real>(flow.p_before, j, k), flow.p_weight, block.x.size(),
                    to.line(j, k));
      else
        std::copy_n(from, block.x.size(), to.line(j, k));
    }
    written += bit_sum(to, {j, j + 1});
  });
  shifter_->shift<Real>(lines, written);

  Flow still = flow;
  for (Index field = 0; SplitView * view : {&still.u, &still.v, &still.w, &still.p})
    view->fluctuation = BasicView<const Real>(copy_of(field++));
  for (Index field = kVariableCount; field < fields; ++field)
    still.scalars[field - kVariableCount].fluctuation = BasicView<const Real>(copy_of(field));
  still.p_before = still.p;
  return still;
}

template <class Real>
CellLine<Real> LocalSampler::line_of(const Flow& flow, double mean_pressure, Index j,
                                     Index k) const {
  const Real* const u = line_in<Real>(flow.u, j, k);
  CellLine<Real> line{flow.u.box().x.size(),
                      shape_.signals,
                      {u, line_in<Real>(flow.v, j, k), line_in<Real>(flow.w, j, k)},
                      {u + 1, line_in<Real>(flow.v, j + 1, k), line_in<Real>(flow.w, j, k + 1)},
                      line_in<Real>(flow.p, j, k),
                      line_in<Real>(flow.p_before, j, k),
                      flow.p_weight,
                      {},
                      {flow.u.profile_at(j) + settings_.flow.frame_velocity, 0.0,
                       flow.w.profile_at(j), flow.p.profile_at(j) - mean_pressure}};
  for (Index n = 0; n < std::ssize(settings_.scalars); ++n) {
    line.scalars[n] = line_in<Real>(flow.scalars[n], j, k);
    line.profiles[kSignalsOfFlow + n] =
        flow.scalars[n].profile_at(j) - origin_of(settings_.scalars[n]);
  }
  return line;
}

void LocalSampler::take_sums(Buffer& sums, Index cells, double* columns) const {
  const Index values = values_;
  for (Index i = 0; i < cells; ++i, columns += by_x_ ? values : 0) {
    const double* const of_cell = &sums[place_of_sum(i, values)];
#pragma GCC unroll 7
    for (Index n = 0; n < values; ++n) columns[n] += of_cell[n * kVectorDoubles];
  }
  std::ranges::fill(sums.span(), 0.0);
}

// A message runs over the heights, the rows, and the sender's columns.
void LocalSampler::send_along_x() {
  send_to_each(along_x_, [&](Index member) {
    const Box wanted =
        at_heights(lines_of(team_.layout.rank(member, team_.z_place())), cells_.view().box.y);
    const bool has_any = !wanted.empty() && wanted.x.contains(columns_at(team_.x_place()).begin);
    return cells_.message_of(has_any ? wanted.y : Range{}, team_.mesh);
  });
  release(cells_);
}

void LocalSampler::release(SummedRows& rows) {
  const Range heights = rows.view().box.y;
  team_.threads.for_each(heights.size(), [&](Index n, int) { rows.release(heights.begin + n); });
}

void LocalSampler::receive_along_x() {
  const Box box = lines_.view().box;
  received_.receive<double>(along_x_);
  team_.threads.for_each(box.y.size(), [&](Index n, int) {
    for (Index row = 0; row < box.z.size(); ++row)
      lines_.write(box.y.begin + n, box.z.begin + row, [&](double* line) {
        for (Index member = 0; member < along_x_.size(); ++member) {
          const std::span<const double> message = values_in<double>(received_[member]);
          if (message.empty()) continue;
          const Range columns = columns_at(member);
          const Index in_row = columns.size() * values_;
          add_scaled(line + (columns.begin * values_ - box.x.begin), 1,
                     &message[(n * box.z.size() + row) * in_row], in_row);
        }
      });
  });
  received_.release<double>();
}

// Leaves the whole sums in the lines at this rank's kept heights.
void LocalSampler::sum_along_z() {
  const ConstView lines = lines_.view();
  const auto heights_of = [&](Index member) {
    const Rank rank = team_.layout.rank(team_.x_place(), member);
    return shape_.places_of(team_.layout, rank).y.intersect(lines.box.y);
  };
  send_to_each(along_z_,
               [&](Index member) { return lines_.message_of(heights_of(member), team_.mesh); });
  release(lines_);
  received_.receive<double>(along_z_);
  const Range own = heights_of(along_z_.place());
  for (Index n = 0; n < own.size(); ++n)
    lines_.write(own.begin + n, 0, [&](double* line) {
      for (Index member = 0; member < along_z_.size(); ++member)
        add_scaled(line, 1, &received_[member].doubles()[n * lines.stride_y], lines.stride_y);
    });
  received_.release<double>();
}

// A flip from before stays a difference between `bits_` and the values' sum, whatever is added.
void LocalSampler::change(Index j, std::span<const double> values, const auto& body) {
  BitSum<double> gain = 0;
  for (const double value : values) gain -= bits_of(value);
  body();
  for (const double value : values) gain += bits_of(value);
  bits_[j - kept_.y.begin] += gain;
}

void LocalSampler::keep(Index j, double time, const ScalarLevels& levels, Index slot,
                        double weight) {
  const ConstView lines = lines_.view();
  const AverageSettings& wanted = shape_.wanted;
  const View all = sums();
  const Grid& grid = settings_.grid;
  const double cells =
      static_cast<double>(grid.nx * grid.nz) /
      static_cast<double>(columns_ * shape_.places.z.size());  // in each of `lines`
  const double first_x = wanted.keeps_x ? 0 : terms::distance_travelled(settings_, time);
  const double of_time = std::fmod(time, wanted.period) / wanted.period +
                         first_phase_of(wanted, settings_) / (2 * std::numbers::pi);
  const Index all_tones = 2 * shape_.tones - 1, all_powers = 2 * shape_.powers - 1;
  const auto tones = tones_at(settings_, time, all_tones);
  struct Entry {
    Index first;  // of its record, in a place's sums
    std::array<double, 2 * kTermsOfParabola - 1> powers;
    std::array<double, kTonesOfPulsation * kTermsOfParabola> terms;
  };
  const auto entry_at = [&](Index m) {
    const double x = first_x + (static_cast<double>(m) + 0.5) * grid.dx();
    const double exact = static_cast<double>(wanted.phases) *
                         (of_time - wanted.wavenumber * x / (2 * std::numbers::pi));
    const double nearest = std::round(exact);
    const Index phase = wrap(static_cast<Index>(nearest), wanted.phases);
    Entry entry{(slot * wanted.phases + phase) * shape_.record, {weight}};
    for (std::size_t n = 1; n < entry.powers.size(); ++n)
      entry.powers[n] = entry.powers[n - 1] * 2 * (exact - nearest);
    for (Index tone = 0; tone < shape_.tones; ++tone)
      add_scaled(&entry.terms[tone * shape_.powers], tones[tone], entry.powers.data(),
                 shape_.powers);
    return entry;
  };
  const Range columns{lines.box.x.begin / values_, lines.box.x.end / values_};
  const Index stride = wanted.keeps_x ? shape_.width : 0;
  Entry entry = entry_at(0);
  for (Index k = kept_.z.begin; k < kept_.z.end; ++k)
    for (Index m = columns.begin; m < columns.end; ++m) {
      if (wanted.wavenumber != 0) entry = entry_at(m);
      const double* from = &lines(j, k, m * values_);
      double* record = &all(j, k, m * stride + entry.first);
      if (m + kPlacesAhead < columns.end) fetch(record + kPlacesAhead * stride, shape_.record);
      change(j, std::span(record, shape_.record), [&] {
        for (Index n = 0; n < shape_.terms; ++n)
          add_scaled(record + n * shape_.signals, entry.terms[n], from, shape_.signals);
        add_scaled(record + shape_.first_product, weight, from + shape_.signals, shape_.products);
        for (Index n = 0; n < all_tones; ++n)
          add_scaled(record + shape_.first_power + n * all_powers, cells * tones[n],
                     entry.powers.data(), all_powers);
        shape_.for_each_level(record, [&](Index n, double* to) {
          const double level = levels.at(n);
          const std::array others{from[kOfU], from[kOfV], from[kOfW], from[kSignalsOfFlow + n],
                                  cells * level};
          add_scaled(to, weight * level, others.data(), kLevelAlone);
          add_scaled(to + kLevelAlone, cells * level, entry.terms.data(), shape_.terms);
        });
      });
    }
}

void LocalSampler::join_pairs() {
  const View all = sums();
  const Index in_slot = shape_.width / shape_.slots;
  team_.threads.for_each(kept_.y.size(), [&](Index n, int) {
    const std::span plane(all.line(kept_.y.begin + n, kept_.z.begin), all.stride_y);
    change(kept_.y.begin + n, plane, [&] {
      for (Index place = 0; place < all.stride_y; place += shape_.width)
        for (Index slot = 1; slot < shape_.slots; ++slot) {
          double* const later = &plane[place + slot * in_slot];
          add_scaled(&plane[place + slot / 2 * in_slot], 1, later, in_slot);
          std::fill_n(later, in_slot, 0.0);
        }
    });
  });
}

void LocalSampler::restore(const Windows& windows, ArraySource& arrays) {
  if (LocalShape stored(settings_, number_, windows.has_levels); stored.width != shape_.width) {
    shape_ = std::move(stored);
    planned_ = sum_of_plan();
    sums_ = {};  // so that both are never held at once
    sums_ = Buffer(kept_.size() * shape_.width);
  }
  if (kept_.empty() || windows.count() == 0) return;
  arrays.read(shape_.array, sums());
  for (Index j = kept_.y.begin; j < kept_.y.end; ++j)
    bits_[j - kept_.y.begin] = bit_sum(sums(), {j, j + 1});
}

NamedArray LocalSampler::array() { return {shape_.array, ConstView(sums())}; }

std::uint64_t LocalSampler::sum_of_plan() const {
  return checksum_of(shape_.wanted, shape_.places, shape_.has_level, shape_.tones, shape_.powers,
                     shape_.windows_in_slot, kept_, by_x_, shifts_);
}

void LocalSampler::verify() const {
  require_same_sum(sum_of_plan(), planned_, "the settings of an average");
  require_same_sum(bit_sum(sums_.span()), std::reduce(bits_.begin(), bits_.end()),
                   "the sums of an average");
}

}  // namespace millrace::inline analysis
