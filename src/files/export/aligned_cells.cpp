#include "files/export/aligned_cells.hpp"

#include <cmath>
#include <numbers>
#include <span>
#include <unsupported/Eigen/FFT>

#include "base/wrong_bits.hpp"
#include "case/phases.hpp"

namespace millrace::inline files {
namespace {

// Moves the values of each line of `count` cells by `cells` towards higher x.
void shift_lines(std::span<double> lines, Index count, double cells) {
  const auto length = static_cast<double>(count);
  std::vector<std::complex<double>> turns(count / 2 + 1), modes(turns.size());
  for (Index mode = 0; mode < std::ssize(turns); ++mode) {
    const double angle = -2 * std::numbers::pi * static_cast<double>(mode) * cells / length;
    turns[mode] = {std::cos(angle) / length, 2 * mode == count ? 0 : std::sin(angle) / length};
  }
  using Transform = Eigen::FFT<double>;
  Transform transform({}, Transform::Flag(Transform::Unscaled | Transform::HalfSpectrum));
  for (Index first = 0; first < std::ssize(lines); first += count) {
    transform.fwd(modes.data(), &lines[first], count);
    for (Index mode = 0; mode < std::ssize(modes); ++mode) modes[mode] *= turns[mode];
    transform.inv(&lines[first], modes.data(), count);
  }
}

}  // namespace

void shift_to_walls(std::span<double> lines, const Case& settings, double time) {
  const Grid& grid = settings.grid;
  if (const double moved = std::fmod(first_x_at(settings, time), grid.lx); moved != 0)
    shift_lines(lines, grid.nx, moved / grid.dx());
}

AlignedCells::AlignedCells(ArraySource& stored, const FieldInfo& field, const Case& settings,
                           const Box& cells)
    : stored_(stored),
      field_(field),
      settings_(settings),
      cells_{cells.y, cells.z, field.grid.cells().x} {}

const View& AlignedCells::values_of(Variable variable) {
  View& view = views_[index_of(variable)];
  if (view.first != nullptr) return view;
  const Grid& grid = field_.grid;
  Box box = cells_;
  if (variable == Variable::v) box.y.end = std::min(box.y.end, grid.ny()) + 1;
  if (variable == Variable::w) ++box.z.end;
  const std::string name = array_of(variable, settings_);
  std::vector<double> fetched(box.size());
  const View all = View::packed(fetched.data(), box);
  WordSum sum = stored_.read_summed(name, all.sub({box.y, box.z.intersect({0, grid.nz}), box.x}));
  if (box.z.end > grid.nz) {
    View first_lines = all.sub({box.y, {grid.nz, grid.nz + 1}, box.x});
    first_lines.box.z = {0, 1};
    sum += stored_.read_summed(name, first_lines);
  }
  std::vector<double>& values = storage_[index_of(variable)];
  values = fetched;
  shift_to_walls(values, settings_, field_.time);
  require_as_read(word_sum(fetched), sum, name);
  // No sum outlasts a shift, so it is made twice.
  shift_to_walls(fetched, settings_, field_.time);
  sum_ += word_sum(fetched);
  return view = View::packed(values.data(), box);
}

void AlignedCells::verify() const {
  WordSum found = 0;
  for (const std::vector<double>& values : storage_) found += word_sum(values);
  require_same_sum(found, sum_, "a field that was being aligned");
}

void AlignedCells::read(std::string_view name, const View& into) {
  for (const Variable variable : variables_of(settings_))
    if (name == array_of(variable, settings_)) copy_overlap(values_of(variable), into);
}

double AlignedCells::at_centre(Variable variable, Index j, Index k, Index i) {
  const View& values = values_of(variable);
  const Index next_i = i + 1 == cells_.x.end ? 0 : i + 1;
  return (values(j, k, i) + values(variable == Variable::v ? j + 1 : j,
                                   variable == Variable::w ? k + 1 : k,
                                   variable == Variable::u ? next_i : i)) /
         2;
}

}  // namespace millrace::inline files
