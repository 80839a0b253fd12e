#include "analysis/sampling/line_shifter.hpp"

#include <numbers>

#include "base/portable_math.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline analysis {

LineShifter::LineShifter(const Case& settings, Team& team, Index values, Index typical_bytes)
    : settings_(settings),
      team_(team),
      values_(values),
      fft_(settings.grid.nx),
      exchange_(team, team.layout.along_x(team.rank()), typical_bytes),
      turns_(settings.grid.nx),
      work_(team.threads.size()) {
  for (Buffer& work : work_) work = Buffer(fft_.size() * kBundle + fft_.scratch_size());
}

Range LineShifter::lines_of(Index member, Index count) const {
  return Range{0, count}.part(member, exchange_.size());
}

// The shortest wave, of two cells, cannot be shifted, and is weakened.
void LineShifter::set_turns(double time) {
  const Index size = fft_.size();
  const double turn =
      -2 * std::numbers::pi * terms::distance_travelled(settings_, time) / settings_.grid.lx;
  for (Index mode = 0; mode < size; ++mode) {
    const double angle = turn * static_cast<double>(2 * mode > size ? mode - size : mode);
    turns_[fft_.place(mode)] = {
        portable::cos(angle) / static_cast<double>(size),
        2 * mode == size ? 0 : portable::sin(angle) / static_cast<double>(size)};
  }
}

void LineShifter::shift(std::span<double> lines, double time) {
  const Index width = team_.layout.x_range(team_.x_place()).size() * values_;
  const Index count = std::ssize(lines) / width, own = lines_of(exchange_.place(), count).size();
  const auto part_of = [&](Index member) {
    const Range part = lines_of(member, count);
    return lines.subspan(part.begin * width, part.size() * width);
  };
  send_to_each(exchange_, [&](Index member) { return team_.mesh.copy_of(part_of(member)); });
  set_turns(time);
  for (Index member = 0; member < exchange_.size(); ++member)
    shifted_.push_back(
        team_.mesh.allocate_doubles(own * team_.layout.x_range(member).size() * values_));
  received_.receive(exchange_);
  team_.threads.for_each(own, [&](Index line, int thread) { shift_line(line, work_[thread]); });
  received_.release();
  send_to_each(exchange_, [&](Index member) { return std::move(shifted_[member]); });
  shifted_.clear();
  received_.receive(exchange_);
  for (Index member = 0; member < exchange_.size(); ++member)
    std::ranges::copy(received_[member].doubles(), part_of(member).begin());
  received_.release();
}

// A cell's values fill one bundle. A shift keeps a real line real, so its real and imaginary parts
// can hold different values.
void LineShifter::shift_line(Index line, Buffer& work) {
  const Bundles cells{work.data()};
  double* const scratch = cells[fft_.size()];
  const auto for_each_cell = [&](const auto& messages, const auto& visit) {
    for (Index member = 0; member < exchange_.size(); ++member) {
      const Range columns = team_.layout.x_range(member);
      double* values = messages[member].doubles().data() + line * columns.size() * values_;
      for (Index i = columns.begin; i < columns.end; ++i, values += values_) visit(values, i);
    }
  };
  std::fill(cells.first, scratch, 0.0);
  for_each_cell(received_,
                [&](double* values, Index i) { std::copy_n(values, values_, cells[i]); });
  fft_.forward(cells, cells, scratch);
  for (Index place = 0; place < fft_.size(); ++place) {
    const auto [cosine, sine] = turns_[place];
    double *const real = cells[place], *const imaginary = real + kLaneCount;
    for (Index lane = 0; lane < kLaneCount; ++lane) {
      const double before = real[lane];
      real[lane] = cosine * before - sine * imaginary[lane];
      imaginary[lane] = sine * before + cosine * imaginary[lane];
    }
  }
  fft_.inverse(cells, cells, scratch);
  for_each_cell(shifted_, [&](double* values, Index i) { std::copy_n(cells[i], values_, values); });
}

}  // namespace millrace::inline analysis
