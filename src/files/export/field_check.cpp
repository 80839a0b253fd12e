#include "files/export/field_check.hpp"

#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "files/export/field_arrays.hpp"
#include "files/export/field_parts.hpp"

namespace millrace::inline files {
namespace {

class BoxCheck {
 public:
  BoxCheck(const hdf5::Reader& file, std::string group, FieldCheck& sums)
      : file_(file), group_(std::move(group)), sums_(sums) {}

  void run() {
    const hdf5::Dataset u = open("u"), v = open("v"), w = open("w");
    const std::vector<double> y = open("y").read_all(), y_face = open("y_face").read_all();
    nz_ = u.shape().at(1);
    nx_ = u.shape().at(2);
    for (const hdf5::Shape& shape : {u.shape(), v.shape(), w.shape()})
      if (shape != hdf5::Shape{shape.at(0), nz_, nx_}) fail("its u, v and w differ in shape");
    dx_ = file_.number("lx").value() / static_cast<double>(nx_);
    dz_ = 2 * (open("z").read_all().at(0) - open("z_face").read_all().at(0));
    is_whole_in_z_ = (static_cast<double>(nz_) + 0.5) * dz_ > file_.number("lz").value();
    note_speed(file_.number("expected_bulk_velocity").value_or(0));
    for (const FieldArray& array : arrays_in_a_field(file_))
      if (array.is_centred || array.variables.front() >= Variable::p)
        read_through(open(array.name));
    read(v, 0, above_);
    for (Index j = 0; j < std::ssize(y); ++j) {
      const double dy = 2 * (y[j] - y_face.at(j));
      below_.swap(above_);
      read(w, j, w_);
      sums_.u_integral += read(u, j, u_) * dx_ * dy * dz_;
      sums_.volume += static_cast<double>(nz_ * nx_) * dx_ * dy * dz_;
      sums_.cells += nz_ * nx_;
      if (j + 1 == std::ssize(y_face)) break;
      read(v, j + 1, above_);
      add_divergence(dy);
    }
  }

 private:
  hdf5::Dataset open(const std::string& name) const {
    if (auto dataset = file_.find(group_ + name)) return std::move(*dataset);
    fail("it has no dataset {}", group_ + name);
  }

  void read_through(const hdf5::Dataset& array) {
    const Index layers = array.shape().at(0);
    for (Index layer = 0; layer < layers; ++layer) read(array, layer, u_);
  }

  // Reads one place along the first axis, and returns its sum.
  double read(const hdf5::Dataset& array, Index place, std::vector<double>& plane) {
    std::vector<Range> part;
    for (const Index size : array.shape()) part.push_back({0, size});
    part.at(0) = {place, place + 1};
    Index count = 1;
    for (const Range& range : part) count *= range.size();
    plane.resize(count);
    array.read(part, plane.data());
    const double sum = std::reduce(plane.begin(), plane.end());
    sums_.is_finite = sums_.is_finite && std::isfinite(sum);
    return sum;
  }

  void note_speed(double speed) {
    sums_.crossing_rate = std::max(sums_.crossing_rate, std::abs(speed) / std::min(dx_, dz_));
  }

  void add_divergence(double dy) {
    double speed = 0;
    double divergence = sums_.max_divergence;
    double gradient = sums_.max_gradient;
    const double per_x = 1 / dx_, per_y = 1 / dy, per_z = 1 / dz_;
    for (Index line = 0; line < (is_whole_in_z_ ? nz_ : nz_ - 1) * nx_; line += nx_) {
      const Index to_next = line + nx_ < nz_ * nx_ ? nx_ : -line;
      for (Index at = line; at < line + nx_; ++at) {
        const double along_x = (u_[at + 1 < line + nx_ ? at + 1 : line] - u_[at]) * per_x;
        const double across =
            (above_[at] - below_[at]) * per_y + (w_[at + to_next] - w_[at]) * per_z;
        divergence = std::max(divergence, std::abs(along_x + across));
        gradient = std::max(gradient, std::abs(along_x));
        speed = std::max({speed, std::abs(u_[at]), std::abs(above_[at]), std::abs(w_[at])});
      }
    }
    note_speed(speed);
    sums_.max_divergence = divergence;
    sums_.max_gradient = gradient;
  }

  const hdf5::Reader& file_;
  std::string group_;
  FieldCheck& sums_;
  Index nz_ = 0, nx_ = 0;
  double dx_ = 0, dz_ = 0;
  bool is_whole_in_z_ = false;                 // so that its last cells end at its first faces
  std::vector<double> u_, w_, below_, above_;  // planes; the last two are of v
};

void require_parts(const hdf5::Reader& index, const Path& path) {
  const auto count = static_cast<Index>(index.number("parts").value_or(0));
  for (Index number = 1; number <= count; ++number) {
    const Path own = FieldParts(path, count, "").path_of(number);
    try {
      if (!std::filesystem::exists(own)) fail("it is missing");
      const hdf5::Reader part(own);
      if (part.number("identity") != index.number("identity") || part.number("part") != number)
        fail("it is of another step or another export");
    } catch (const std::runtime_error& error) {
      fail("export part {}/{} again, for {} cannot be used: {}", number, count, own.string(),
           error.what());
    }
  }
}

}  // namespace

// Floats leave a divergence in proportion to the values, however smooth those are.
bool FieldCheck::is_sound() const {
  return is_finite &&
         max_divergence <= (is_mixed ? 1e-4 * crossing_rate : 1e-7 * max_gradient + 1e-9);
}

FieldCheck check_field(const Path& path) {
  try {
    const hdf5::Reader file(path);
    if (file.number("whole_field") != 1.0)
      fail("it is not a field that millrace exported without --box or --stride");
    if (!(file.text("chosen_variables").value_or("u v w") + " ").starts_with("u v w "))
      fail("it was exported without all of u, v and w");
    FieldCheck sums{.is_mixed =
                        file.text("precision") == "mixed" || file.number("single_precision")};
    if (!file.number("part")) {
      require_parts(file, path);
      BoxCheck(file, "", sums).run();
    }
    for (Index region = 0; file.find(FieldParts::group_of(region) + "u"); ++region)
      BoxCheck(file, FieldParts::group_of(region), sums).run();
    return sums;
  } catch (const std::runtime_error& error) {
    fail<BadInput>("cannot check {}: {}", path.string(), error.what());
  }
}

}  // namespace millrace::inline files
