#include "stepping/stage_sweep.hpp"

namespace millrace::inline stepping {
namespace {

// So many threads keep memory busy by themselves, and fetching ahead only crowds their cache.
constexpr int kTooManyToFetch = 16;

int stages_in(const Sweep& sweep) { return static_cast<int>(sweep.stages.size()); }
const Velocity& input_of(const Sweep& sweep, int level) { return sweep.velocities[level % 2]; }
const Velocity& output_of(const Sweep& sweep, int level) { return input_of(sweep, level + 1); }

int first_level(const Wave& wave) {
  int level = 0;
  while (level + 1 < kMostLevels && wave[level].empty()) ++level;
  return level;
}

}  // namespace

StageSweep::StageSweep(const Block& block, const Band& band, const FlowSettings& flow,
                       double longest_step, Projector& projector)
    : block_(block),
      band_(band),
      wall_u_(-flow.frame_velocity),
      projector_(projector),
      for_one_stage_(block, &band, 2),
      for_all_stages_(block, &band, kStages.size() + 1),
      segments_(block.grid.nx),
      joints_(block, band, longest_step),
      flux_halo_(block, kFluxGhosts, joints_.crossings()),
      stencil_halo_(block, kStencilGhosts, joints_.crossings()),
      weights_(kStages.size(), StageWeights(block, band, flow)) {
  constexpr Index kArrays = 2 * kComponents + 2;
  for (int thread = 0; thread < block.team.threads.size(); ++thread) {
    workspaces_.push_back({Lines({{0, kComponents}, {0, for_all_stages_.widest()}, block.box.x})});
    workspaces_.back().upcoming.reserve(kArrays * (for_all_stages_.widest() + kMostLevels + 1));
  }
}

void StageSweep::run(const Sweep& sweep, const PlaneMeans& means) {
  const Profile::Phase phase(block_.team.profile, "stages");
  for (int level = 0; level < stages_in(sweep); ++level)
    weights_[level].prepare(sweep.stages[level], means);
  const Schedule& schedule = stages_in(sweep) == 1 ? for_one_stage_ : for_all_stages_;
  schedule.sweep(
      [&](const Wave& wave, int thread) {
        for (Index turn = 0; turn < segments_.turns(); ++turn)
          advance_turn(sweep, wave, turn, workspaces_[thread]);
      },
      [&](int level, Moment moment) {
        if (level < stages_in(sweep)) exchange(sweep, level, moment);
      });
}

// Gives a stage's result its ghosts, and joins the band's systems across the blocks.
void StageSweep::exchange(const Sweep& sweep, int level, Moment moment) {
  const Velocity& velocity = output_of(sweep, level);
  const bool last = level + 1 == stages_in(sweep);
  const Halo& halo = last ? flux_halo_ : stencil_halo_;
  const Range z = block_.box.z;
  const auto mirror = [&](Range lines) {
    if (!last) mirror_at_walls(block_, velocity, wall_u_, lines);
  };
  switch (moment) {
    case Moment::sides_done:
      return halo.send_sides(velocity);
    case Moment::ends_done:
      joints_.send(velocity, 0);
      return halo.send_ends(velocity);
    case Moment::rim_done:
      return joints_.send(velocity, 1);
    case Moment::all_done:
      joints_.join(velocity, sweep.stages[level].band_factor());
      halo.pass_on(velocity);
      return mirror(z);
    case Moment::sides_needed:
      halo.finish(velocity);
      mirror({z.begin - 1, z.begin});
      return mirror({z.end, z.end + 1});
  }
}

// Each level goes as far as the last allows: a plane behind it, or a whole system of the band.
void StageSweep::advance_turn(const Sweep& sweep, const Wave& wave, Index turn, Workspace& work) {
  const int first = first_level(wave);
  Wave left = wave;
  work.upcoming.clear();
  work.fetched = 0;
  while (!left[first].empty()) {
    for (int level = first; level <= stages_in(sweep); ++level) {
      for (Range& y = left[level].y; !left[level].empty();) {
        const Range planes = level < stages_in(sweep) ? band_.system_around(y.begin, y)
                                                      : Range{y.begin, y.begin + 1};
        if (level > first && !left[level - 1].empty() && planes.end >= left[level - 1].y.begin)
          break;
        advance_planes(sweep, wave, {level, turn, planes}, work);
        y.begin = planes.end;
        if (level == first) break;
      }
    }
  }
}

void StageSweep::advance_planes(const Sweep& sweep, const Wave& wave, Move move, Workspace& work) {
  const auto [level, turn, planes] = move;
  const Range z = wave[level].z;
  const std::span<const Segment> segments = segments_.of(turn, level);
  if (level == stages_in(sweep)) {
    for (const Segment x : segments) projector_.survey(sweep.projection, {planes.begin, z, x});
    return;
  }
  // Outside the band the stages share out the fetching, so that memory is never idle.
  const bool in_band = band_.contains(planes.begin);
  const Index fetchers = in_band ? 1
                                 : std::count_if(wave.begin(), wave.begin() + stages_in(sweep),
                                                 [](Tile tile) { return !tile.empty(); });
  const bool leads = level == first_level(wave) && block_.team.threads.size() < kTooManyToFetch;
  for (Index j = planes.begin; j < planes.end; ++j) {
    if (leads && j + 1 < wave[level].y.end)
      list_upcoming(sweep, wave, {j + 1, z, segments.front()}, work);
    Upcoming upcoming = work.take_upcoming(fetchers);
    for (const Segment x : segments) {
      if (in_band && j == planes.begin) begin_elimination(sweep, level, {j, z, x}, work);
      advance_strip(sweep, level, {j, z, x}, std::exchange(upcoming, {}), work);
    }
  }
  if (band_.leaves(planes, block_.box.y)) return;  // the rest waits for the joints

  const Velocity& next = output_of(sweep, level);
  for (const Segment x : segments) {
    for (Index j = planes.end - 2; j >= planes.begin; --j)
      add_planes(next, {j, z, x}, {&weights_[level].at(j).above, 1});
    if (level + 1 < stages_in(sweep)) mirror_cells(block_, next, wall_u_, {planes, z, x.cells});
  }
}

Upcoming StageSweep::Workspace::take_upcoming(Index shares) {
  const Index count =
      std::min(ceil_div(std::ssize(upcoming), shares), std::ssize(upcoming) - fetched);
  return Upcoming(upcoming).subspan(std::exchange(fetched, fetched + count), count);
}

// What the wave will first touch when its front is at `strip`.
void StageSweep::list_upcoming(const Sweep& sweep, const Wave& wave, Strip strip,
                               Workspace& work) const {
  work.upcoming.clear();
  work.fetched = 0;
  Index rear = strip.z.begin;
  for (const Tile tile : wave)
    if (!tile.empty()) rear = std::min(rear, tile.z.begin);
  const auto list = [&](const ConstView& field, Index j, Range z) {
    for (Index k = z.begin; k < z.end; ++k)
      work.upcoming.push_back(&field(j, k, strip.x.cells.begin));
  };
  const int level = first_level(wave);
  for (const View& field : input_of(sweep, level))
    list(field, strip.j + 1, {rear - 1, strip.z.end + 1});
  for (const View& field : output_of(sweep, level))
    list(field, strip.j + (band_.joins(strip.j + 1) ? 1 : 0), {rear, strip.z.end});
  for (const ConstView& field : {sweep.p, sweep.p_before})
    list(field, strip.j, {rear - 1, strip.z.end});
}

void StageSweep::advance_strip(const Sweep& sweep, int level, Strip strip, Upcoming upcoming,
                               const Workspace& work) {
  MomentumFields fields{input_of(sweep, level), output_of(sweep, level), sweep.p, sweep.p_before};
  if (band_.contains(strip.j))
    for (int c = 0; c < kComponents; ++c) fields.handed[c] = work.handed.view().line(c, 0);
  fields.joined_above = band_.joins(strip.j + 1);
  fields.upcoming = upcoming;
  fields.drift = projector_.drift(strip);
  const StageWeights& weights = weights_[level];
  advance_momentum(fields, weights.at(strip.j).momentum, weights.task().form(), strip);
  if (const std::optional<PlaneTerm>& share = weights.at(strip.j).share)
    add_planes(fields.next, {block_.box.y.begin, strip.z, strip.x}, {&*share, 1});
  if (level == 0 && sweep.diagnostics != nullptr) sweep.diagnostics->measure(fields.now, strip);
}

// A system's lowest plane is handed the part of `older` below it, if it has an implicit link there.
void StageSweep::begin_elimination(const Sweep& sweep, int level, Strip strip,
                                   const Workspace& work) const {
  const Range x = strip.x.cells;
  for (int c = 0; c < kComponents; ++c) {
    for (Index k = strip.z.begin; k < strip.z.end; ++k) {
      const Term older{weights_[level].at(strip.j).older_below[c],
                       &output_of(sweep, level)[c](strip.j - 1, k, x.begin)};
      combine_lines(&work.handed.view()(c, k - strip.z.begin, x.begin), x.size(),
                    {&older, older.weight != 0 ? 1U : 0U});
    }
  }
}

}  // namespace millrace::inline stepping
