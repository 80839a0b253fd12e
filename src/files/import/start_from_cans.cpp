// Reading a checkpoint of CaNS, whose y is spanwise and whose z is wall-normal. A velocity sits on
// its cell's upper face. The scalars have numbers in place of names.
#include <map>
#include <numeric>

#include "base/error.hpp"
#include "case/scales.hpp"
#include "case/start_frame.hpp"
#include "case/unused_start.hpp"
#include "files/import/cans_arrays.hpp"
#include "files/import/cans_evidence.hpp"
#include "files/import/cans_grid.hpp"
#include "files/import/cans_input.hpp"
#include "files/import/start_formats.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostValuesCompared = Index{1} << 20;

std::string name_of_scalar(Index number) { return fmt::format("s_{:03}", number); }

class CansRestart : public StoredVelocity {
 public:
  CansRestart(CansCheckpoint checkpoint, const Case& settings)
      : checkpoint_(std::move(checkpoint)),
        stored_(grid_of(checkpoint_, settings.grid)),
        grid_(stored_.grid),
        line_(grid_.nx) {
    grid_.nx = std::max<Index>(grid_.nx, 2);
    grid_.nz = std::max<Index>(grid_.nz, 2);
    open("u", "u");
    open("w", "v");
    open("v", "w");
    for (Index number = 1; const ScalarSettings& scalar : settings.scalars) {
      const std::string array = name_of_scalar(number++);
      if (!std::filesystem::exists(checkpoint_.file_of(array))) continue;
      open(scalar.array_name(), array);
      scalars_.push_back(scalar.array_name());
    }
  }

  // Brings the field into the case's frame, and to its hand. Says what it is, and what that took.
  std::vector<std::string> adapt_to(const Case& settings) {
    std::vector<std::optional<InPlane>> means(grid_.ny());
    const MeanOfPlane mean = [&](Index j) {
      if (!means[j]) means[j] = {mean_of("u", j), mean_of("w", j)};
      return *means[j];
    };
    const Path& folder = checkpoint_.folder;
    const StatedWalls walls = stated_walls(folder, stored_.grid);
    const std::optional<double> given_along_y = given_wall_velocity(settings)[1];
    walls_along_y_ = given_along_y.value_or(walls.v.value_or(0));
    has_settled_frame_ = {walls.u || !settings.flow.bulk_velocity, walls.v.has_value()};
    const Frame frame = frame_of(grid_, mean, walls.u, settings);
    const std::optional<bool> mirror = stated_mirror(folder);
    if (!mirror && has_a_hand(grid_, mean, settings))
      fail(
          "it has a mean flow along CaNS's y, and under the case's rotation it matters which way "
          "that axis points. Add a file z_axis.txt that holds y to take z as CaNS's y, or -y to "
          "take it as CaNS's -y, which keeps the sense of a rotation about the walls' normal");
    is_mirrored_ = mirror.value_or(false);
    frame_ = frame.velocity;
    if (walls_along_y_ != 0 || given_along_y)
      walls_along_z_ = mean_wall_velocity(settings)[1] / settings.initial.scale.value_or(1);
    const Part& u = parts_.at("u");
    std::vector<std::string> changes{
        fmt::format("It is CaNS's {:.40} of step {}, with CaNS's {} as z", u.file_name,
                    u.array->moment().step, is_mirrored_ ? "-y" : "y")};
    if (frame_ != 0 && !settings.flow.bulk_velocity)
      changes.push_back(fmt::format("It is in a moving frame{}, so {:.4g} is added to u",
                                    frame.is_stated ? "" : ", as its mean profile shows", -frame_));
    else if (frame_ != 0)
      changes.emplace_back("It is in a moving frame, which the flow rate makes up for");
    if (added_to_w() != 0)
      changes.push_back(
          fmt::format("Its walls moved along CaNS's y, so {:.4g} is added to w", added_to_w()));
    std::vector<std::string> unused;
    for (Index number = std::ssize(settings.scalars) + 1;
         std::filesystem::exists(checkpoint_.file_of(name_of_scalar(number))); ++number)
      unused.push_back(checkpoint_.file_of(name_of_scalar(number)).filename());
    std::ranges::move(unused_arrays(unused), std::back_inserter(changes));
    return changes;
  }

  bool has_left_its_frame() const { return frame_ != 0 || added_to_w() != 0; }
  std::array<bool, 2> has_settled_frame() const { return has_settled_frame_; }
  const Grid& grid() const { return grid_; }
  const std::vector<std::string>& scalars() const { return scalars_; }

  // A cell's lower face is the upper face of the cell before it. The wall before the first cell has
  // the same zeros as the wall after the last.
  void read(std::string_view name, const View& into) override {
    CansArray& from = *parts_.at(std::string(name)).array;
    const Index nx = stored_.grid.nx, nz = stored_.grid.nz;
    const auto before = [&](std::string_view own, Index cell, Index cells) {
      return wrap(name == own ? cell - 1 : cell, cells);
    };
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k) {
        // In a mirror, a cell's lower face is the upper face of its image.
        const Index across = is_mirrored_ ? wrap(-1 - k, nz) : before("w", k, nz);
        from.read_line(before("v", j, grid_.ny()), across, line_);
        if (name == "u") {
          std::rotate(line_.rbegin(), line_.rbegin() + 1, line_.rend());
          for (double& u : line_) u -= frame_;
        }
        if (name == "w" && is_mirrored_)
          for (double& w : line_) w = -w;
        if (const double added = added_to_w(); name == "w" && added != 0)
          for (double& w : line_) w += added;
        if (nx == 1)
          std::fill_n(into.line(j, k), into.box.x.size(), line_.front());
        else
          std::copy_n(line_.begin() + into.box.x.begin, into.box.x.size(), into.line(j, k));
      }
  }

  void require_whole() const override {
    const Part& u = parts_.at("u");
    const Moment of_u = u.array->moment();
    for (const auto& [name, other] : parts_) {
      other.array->require_written();
      if (const Moment own = other.array->moment(); own != of_u)
        fail("{} is of step {} at time {}, but {} is of step {} at time {}", u.file_name, of_u.step,
             of_u.time, other.file_name, own.step, own.time);
    }
    if (!stored_.has_assumed_cells) return;
    if (const auto nx = other_cells_along_x(grid_, flat_plane(std::max<Index>(grid_.ny() / 4, 1))))
      fail(
          "it is free of divergence only on {} x {} cells along the walls, and the case has {} x "
          "{}; add its geometry.out",
          *nx, grid_.nx * grid_.nz / *nx, grid_.nx, grid_.nz);
  }

 private:
  struct Part {
    std::string file_name;
    std::unique_ptr<CansArray> array;
  };

  double added_to_w() const {
    return walls_along_z_ + (is_mirrored_ ? walls_along_y_ : -walls_along_y_);
  }

  // `array` is CaNS's name for it.
  void open(const std::string& name, const std::string& array) {
    const Path path = checkpoint_.file_of(array);
    const bool is_joined = checkpoint_.is_joined && array.size() == 1;
    parts_[name] = {path.filename(), checkpoint_.extension == ".h5"
                                         ? open_hdf5_array(path, stored_.grid, array)
                                         : open_raw_array(path, stored_.grid, stored_.width,
                                                          is_joined ? array[0] - 'u' : 0,
                                                          is_joined ? kJoinedArrays : 1)};
  }

  double mean_of(const char* name, Index j) {
    std::vector<double> line(grid_.nx);
    double sum = 0;
    for (Index k = 0; k < grid_.nz; ++k) {
      read(name, View::packed(line.data(), {{j, j + 1}, {k, k + 1}, {0, grid_.nx}}));
      sum = std::accumulate(line.begin(), line.end(), sum);
    }
    return sum / static_cast<double>(grid_.nx * grid_.nz);
  }

  FlatPlane flat_plane(Index j) const {
    const auto values = [&](const char* name, Index plane) {
      const Index nx = grid_.nx, lines = std::min(grid_.nz, kMostValuesCompared / nx);
      std::vector<double> first(lines * nx);
      for (Index k = 0; k < lines; ++k)
        parts_.at(name).array->read_line(plane, k, std::span(first).subspan(k * nx, nx));
      return first;
    };
    return {values("u", j), values("v", j), values("v", j - 1), values("w", j)};
  }

  CansCheckpoint checkpoint_;
  CansGrid stored_;
  Grid grid_;                          // with a second cell along an axis that has just one
  std::map<std::string, Part> parts_;  // by millrace's names
  std::vector<std::string> scalars_;
  std::vector<double> line_;  // as it is stored
  double frame_ = 0;
  double walls_along_y_ = 0;  // their mean velocity in CaNS
  double walls_along_z_ = 0;  // and in the case, if that is not 0
  std::array<bool, 2> has_settled_frame_{};
  bool is_mirrored_ = false;
};

}  // namespace

FoundField open_cans_restart(const CansCheckpoint& checkpoint, const Case& settings) {
  if (settings.initial.field_time)
    fail("initial.field_time has an effect only on a field that millrace wrote; remove it");
  const auto restart = std::make_shared<CansRestart>(checkpoint, settings);
  return {.grid = restart->grid(),
          .arrays = restart,
          .scalars = restart->scalars(),
          .changes = restart->adapt_to(settings),
          .has_left_its_frame = restart->has_left_its_frame(),
          .has_settled_frame = restart->has_settled_frame()};
}

}  // namespace millrace::inline files
