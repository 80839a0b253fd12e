#include "analysis/sampling/local_sampler.hpp"

#include <numbers>
#include <numeric>

#include "analysis/sampling/height_sums.hpp"
#include "analysis/statistics/flow_sums.hpp"
#include "case/terms/term.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline analysis {
namespace {

// A sample goes through its heights in rounds, in which a rank handles about this many values.
constexpr Index kValuesInRound = Index{1} << 20;

void add_scaled(double* __restrict to, double factor, const double* __restrict from, Index count) {
  for (Index n = 0; n < count; ++n) to[n] += factor * from[n];
}

// The stretches of one row that go into another. A range of columns that is shifted round the
// periodic box meets another in two at the most.
class Runs {
 public:
  void append(Index to, Index from, Index count) {
    const auto goes_on = [&](const Run& run) {
      return run.to + run.count == to && run.from + run.count == from;
    };
    if (size_ == 0 || !goes_on(runs_.at(size_ - 1))) runs_.at(size_++) = {to, from, 0};
    runs_.at(size_ - 1).count += count;
  }
  void add(double* to, double factor, const double* from) const {
    for (const Run& run : runs_) add_scaled(to + run.to, factor, from + run.from, run.count);
  }

 private:
  struct Run {
    Index to, from, count;
  };
  std::array<Run, 2> runs_{};
  std::size_t size_ = 0;
};

// Neighbouring places' records lie too far apart for the processor to foresee them.
constexpr Index kPlacesAhead = 6;
void fetch(const double* values, Index count) {
  constexpr Index kValuesInCacheLine = 8;
  for (Index n = 0; n < count; n += kValuesInCacheLine) __builtin_prefetch(values + n, 1);
  __builtin_prefetch(values + count - 1, 1);
}

Box at_heights(Box box, Range heights) {
  box.y = box.y.intersect(heights);
  return box;
}

}  // namespace

LocalSampler::LocalSampler(const Case& settings, Index number, Team& team)
    : settings_(settings),
      team_(team),
      shape_(settings, number),
      heights_in_round_(
          ceil_div(kValuesInRound, values_ * ceil_div(columns_, team.layout.in_x()) *
                                       ceil_div(shape_.places.z.size(), team.layout.in_z()))),
      along_x_(team, team.layout.along_x(team.rank()), kValuesInRound),
      along_z_(team, team.layout.along_z(team.rank()), kValuesInRound),
      sums_(kept_.size() * shape_.width),
      bits_(kept_.y.size()) {}

// Products are interpolated, and not the signals before them, so no small eddy is smoothed away.
// Lagrange's six nodes keep the mean's own slope and curvature out of the variances.
LocalSampler::Shift LocalSampler::shift_at(double time) const {
  if (!shape_.wanted.keeps_x) return {};
  const double position = -terms::distance_travelled(settings_, time) / settings_.grid.dx();
  Shift shift{static_cast<Index>(std::floor(position)) - (kMostNodes / 2 - 1), kMostNodes};
  for (Index node = 0; node < kMostNodes; ++node) {
    shift.weights.at(node) = 1;
    for (Index other = 0; other < kMostNodes; ++other)
      if (other != node)
        shift.weights.at(node) *= (position - static_cast<double>(shift.first + other)) /
                                  static_cast<double>(node - other);
  }
  return shift;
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

bool LocalSampler::reaches(Range columns, const Shift& shift, Index m) const {
  const Index more = shift.nodes - 1;
  return wrap(m + shift.first + more - columns.begin, columns_) < columns.size() + more;
}

View LocalSampler::view_of(std::vector<double>& values, const Box& places) const {
  values.assign(places.size() * values_, 0);
  return View::packed(values.data(),
                      {places.y, places.z, {places.x.begin * values_, places.x.end * values_}});
}

void LocalSampler::add(const Flow& flow, double mean_pressure, const Windows& windows,
                       double weight) {
  const Shift shift = shift_at(flow.time);
  const Index slot = (windows.count() - 1) / shape_.windows_in_slot;
  for (Index first = shape_.places.y.begin; first < shape_.places.y.end;
       first += heights_in_round_) {
    const Range heights = shape_.places.y.intersect({first, first + heights_in_round_});
    const View cells = view_of(cells_, {heights, kept_.z, columns_at(team_.x_place())});
    team_.threads.for_each(heights.size(), [&](Index n, int) {
      if (flow.u.form().is_float)
        read_plane<float>(flow, mean_pressure, first + n, cells);
      else
        read_plane<double>(flow, mean_pressure, first + n, cells);
    });
    send_along_x(cells, shift);
    const Box places = at_heights(lines_of(team_.rank()), heights);
    const View lines = view_of(lines_, places);
    receive_along_x(places, lines, shift);
    if (!shape_.wanted.keeps_z) sum_along_z(lines);
    const Range own = kept_.y.intersect(heights);
    team_.threads.for_each(
        own.size(), [&](Index n, int) { keep(lines, own.begin + n, flow.time, slot, weight); });
  }
}

template <class Real>
void LocalSampler::read_plane(const Flow& flow, double mean_pressure, Index j,
                              const View& cells) const {
  const Box& block = flow.u.box();
  const Index scalars = std::ssize(settings_.scalars);
  const std::array profiles{flow.u.profile_at(j) + settings_.flow.frame_velocity, 0.0,
                            flow.w.profile_at(j), flow.p.profile_at(j) - mean_pressure};
  std::array<double, kMostScalars> levels{};
  for (Index n = 0; n < scalars; ++n)
    levels[n] = flow.scalars[n].profile_at(j) - origin_of(settings_.scalars[n]);

  for (Index k = block.z.begin; k < block.z.end; ++k) {
    const auto line = [&](const SplitView& field, Index up = 0, Index aside = 0) {
      return std::get<BasicView<const Real>>(field.fluctuation).line(j + up, k + aside);
    };
    const std::array behind{line(flow.u), line(flow.v), line(flow.w)};
    const std::array ahead{line(flow.u) + 1, line(flow.v, 1), line(flow.w, 0, 1)};
    const Real *p = line(flow.p), *p_before = line(flow.p_before);
    std::array<const Real*, kMostScalars> of_scalar{};
    for (Index n = 0; n < scalars; ++n) of_scalar[n] = line(flow.scalars[n]);

    double* to = cells.line(j, shape_.wanted.keeps_z ? k : 0);
    for (Index i = 0; i < block.x.size(); ++i, to += by_x_ ? values_ : 0) {
      std::array<double, kSignalsOfFlow> signals;
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        const double lower = behind[c][i], upper = ahead[c][i];
        signals[kOfU + c] = profiles[c] + (upper + lower) / 2;
        signals[kRiseOfU + c] = (upper - lower) / 2;
      }
      const double newer = p[i];
      signals[kOfP] = profiles[kOfP] + newer + flow.p_weight * (newer - p_before[i]);
#pragma GCC unroll 7
      for (Index n = 0; n < kSignalsOfFlow; ++n) to[n] += signals[n];
      double* product = to + shape_.signals;
#pragma GCC unroll 7
      for (const auto [a, b] : kProductsOfFlow) {
        const double rise = a == b && a < kOfP ? signals[kRiseOfU + a] : 0;
        *product++ += signals[a] * signals[b] + rise * rise;
      }
      for (Index n = 0; n < scalars; ++n) {
        const double scalar = levels[n] + of_scalar[n][i];
        to[kSignalsOfFlow + n] += scalar;
        for (const double other : {signals[kOfU], signals[kOfV], signals[kOfW], scalar})
          *product++ += scalar * other;
      }
    }
  }
}

// A message runs over the heights, the rows, and the columns that the sender reaches.
void LocalSampler::send_along_x(const View& cells, const Shift& shift) {
  const Range own = columns_at(team_.x_place());
  send_to_each(along_x_, [&](Index member) {
    const Box wanted =
        at_heights(lines_of(team_.layout.rank(member, team_.z_place())), cells.box.y);
    std::array<Runs, kMostNodes> of_nodes;
    Index in_row = 0;
    for (Index m = wanted.x.begin; m < wanted.x.end; ++m) {
      if (!reaches(own, shift, m)) continue;
      for (Index node = 0; node < shift.nodes; ++node)
        if (const Index i = wrap(m + shift.first + node, columns_); own.contains(i))
          of_nodes.at(node).append(in_row, (i - own.begin) * values_, values_);
      in_row += values_;
    }
    const Index in_plane = wanted.z.size() * in_row;
    Message message = team_.mesh.allocate_doubles(wanted.y.size() * in_plane);
    team_.threads.for_each(in_plane > 0 ? wanted.y.size() : 0, [&](Index n, int) {
      double* to = message.doubles().data() + n * in_plane;
      for (Index k = wanted.z.begin; k < wanted.z.end; ++k, to += in_row) {
        std::fill_n(to, in_row, 0.0);
        for (Index node = 0; node < shift.nodes; ++node)
          of_nodes.at(node).add(to, shift.weights.at(node), cells.line(wanted.y.begin + n, k));
      }
    });
    return message;
  });
}

void LocalSampler::receive_along_x(const Box& places, const View& lines, const Shift& shift) {
  receive_from_each(along_x_, received_);
  team_.threads.for_each(places.y.size(), [&](Index n, int) {
    for (Index member = 0; member < along_x_.size(); ++member) {
      const std::span<const double> message = received_[member].doubles();
      if (message.empty()) continue;
      Runs runs;
      Index in_row = 0;
      for (Index m = places.x.begin; m < places.x.end; ++m)
        if (reaches(columns_at(member), shift, m))
          runs.append((m - places.x.begin) * values_, std::exchange(in_row, in_row + values_),
                      values_);
      const double* from = message.data() + n * places.z.size() * in_row;
      for (Index k = places.z.begin; k < places.z.end; ++k, from += in_row)
        runs.add(lines.line(places.y.begin + n, k), 1, from);
    }
  });
  received_.clear();
}

// Leaves the whole sums in the lines at this rank's kept heights.
void LocalSampler::sum_along_z(const View& lines) {
  const auto part_of = [&](Rank rank) {
    const Range heights = shape_.places_of(team_.layout, rank).y.intersect(lines.box.y);
    return heights.empty()
               ? std::span<double>()
               : std::span(lines.line(heights.begin, 0), heights.size() * lines.stride_y);
  };
  send_to_each(along_z_, [&](Index member) {
    return team_.mesh.copy_of(part_of(team_.layout.rank(team_.x_place(), member)));
  });
  receive_from_each(along_z_, received_);
  const std::span<double> own = part_of(team_.rank());
  std::ranges::fill(own, 0);
  for (const Message& message : received_)
    add_scaled(own.data(), 1, message.doubles().data(), std::ssize(own));
  received_.clear();
}

// A flip from before stays a difference between `bits_` and the values' sum, whatever is added.
void LocalSampler::change(Index j, std::span<const double> values, const auto& body) {
  BitSum<double> gain = 0;
  for (const double value : values) gain -= bits_of(value);
  body();
  for (const double value : values) gain += bits_of(value);
  bits_[j - kept_.y.begin] += gain;
}

void LocalSampler::keep(const View& lines, Index j, double time, Index slot, double weight) {
  const AverageSettings& wanted = shape_.wanted;
  const View all = sums();
  const Grid& grid = settings_.grid;
  const double cells =
      static_cast<double>(grid.nx * grid.nz) /
      static_cast<double>(columns_ * shape_.places.z.size());  // in each of `lines`
  const double first_x = wanted.keeps_x ? 0 : terms::distance_travelled(settings_, time);
  const double of_time = std::fmod(time, wanted.period) / wanted.period;
  struct Entry {
    Index first;  // of its record, in a place's sums
    std::array<double, 2 * kTermsOfParabola - 1> powers;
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
          add_scaled(record + n * shape_.signals, entry.powers[n], from, shape_.signals);
        add_scaled(record + shape_.first_product, weight, from + shape_.signals, shape_.products);
        add_scaled(record + shape_.first_power, cells, entry.powers.data(), 2 * shape_.terms - 1);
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

void LocalSampler::restore(ArraySource& arrays) {
  if (kept_.empty()) return;
  arrays.read(shape_.array, sums());
  for (Index j = kept_.y.begin; j < kept_.y.end; ++j)
    bits_[j - kept_.y.begin] = bit_sum(sums(), {j, j + 1});
}

NamedArray LocalSampler::array() { return {shape_.array, ConstView(sums())}; }

void LocalSampler::verify() const {
  require_same_sum(bit_sum(sums_.span()), std::reduce(bits_.begin(), bits_.end()),
                   "the sums of an average");
}

}  // namespace millrace::inline analysis
