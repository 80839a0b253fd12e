#include "analysis/laws/draft.hpp"

#include <cmath>
#include <numbers>

#include "case/case_file.hpp"

namespace millrace::laws {
namespace {

constexpr double kEndOfRamp = 0.5;
constexpr double kGustFrom = 0.3, kGustTo = 0.44;

}  // namespace

Draft::Draft(Variation variation)
    : variation_(variation),
      defaults_{{"grid.cells", fmt::format("[{}, {}, {}]", kNx, kNy, kNz)},
                {"grid.stretch", "0.3"},
                {"flow.viscosity", "0.01"},
                {"flow.frame_velocity", fmt::format("{}", kFrameVelocity)},
                {"initial.kind", "'laminar'"},
                {"time.steps", fmt::format("{}", kSteps)},
                {"time.dt", fmt::format("{}", kStep)},
                {"statistics.start_time", "0.0"},
                {"statistics.every_steps", "3"},
                {"statistics.averages", "[{keep = ['x', 'z']}]"}} {}

void Draft::set_text(const std::string& key, std::string value) {
  if (strength == 1 || !keys_.contains(key)) keys_[key] = std::move(value);
}

void Draft::drive_by(const std::string& key, double value) {
  drive_key_ = key;
  drive_ = value;
}

void Draft::limit_gradient(double most) {
  if (drive_key_.ends_with("gradient")) drive_ = std::min(drive_, most);
}

void Draft::add_gust(double share) { gust_ = share; }

std::string Draft::place(double x, double y, double z) const {
  if (variation_.is_image) std::tie(x, z) = std::pair(std::fmod(x + 0.5, 1), 1 - z);
  return fmt::format("[{}, {}, {}]", 2 * height * x, height * y - 1, height * z);
}

std::string Draft::span_in_x(double from, double to) const {
  const double move = !variation_.is_image ? 0 : from < 0.5 ? 0.5 : -0.5;
  return fmt::format("[{}, {}]", 2 * height * (from + move), 2 * height * (to + move));
}

std::string Draft::span_in_z(double from, double to) const {
  if (variation_.is_image) std::tie(from, to) = std::pair(1 - to, 1 - from);
  return fmt::format("[{}, {}]", height * from, height * to);
}

std::string Draft::steady(double value) const {
  return variation_.is_ramped ? fmt::format("[[0, 0], [{}, {}]]", kEndOfRamp, value)
                              : fmt::format("{}", value);
}

std::string Draft::steady(double u, double w) const {
  return variation_.is_ramped ? fmt::format("[[0, [0, 0]], [{}, [{}, {}]]]", kEndOfRamp, u, w)
                              : fmt::format("[{}, {}]", u, w);
}

std::string Draft::hill(const std::string& name, double peak) {
  const auto wave = [](Index cell, Index count, double top) {
    return std::cos(2 * std::numbers::pi *
                    ((static_cast<double>(cell) + 0.5) / static_cast<double>(count) - top));
  };
  std::vector<float> values;
  for (Index k = 0; k < kNz; ++k)
    for (Index i = 0; i < kNx; ++i) {
      const Index own_i = variation_.is_image ? (i + kNx / 2) % kNx : i;
      const Index own_k = variation_.is_image ? kNz - 1 - k : k;
      values.push_back(
          static_cast<float>(peak * std::exp(wave(own_i, kNx, 0.3) + wave(own_k, kNz, 0.2) - 2)));
    }
  files_[name] = {{name, CellMap({{0, 1}, {0, kNz}, {0, kNx}}, values)}};
  return "'" + name + "'";
}

Case Draft::read() const {
  std::map<std::string, std::string> all = keys_;
  all.insert(defaults_.begin(), defaults_.end());
  all.emplace("grid.size", fmt::format("[{}, {}, {}]", 2 * height, height, height));
  const auto as_drive = [&](double value) {
    return drive_key_.ends_with("wind") ? fmt::format("[{}, 0]", value) : fmt::format("{}", value);
  };
  std::string drive = drive_key_.ends_with("wind") ? steady(drive_, 0) : steady(drive_);
  if (gust_ != 0)
    drive = fmt::format("[[{}, {}], [{}, {}]]", kGustFrom - variation_.first_time, as_drive(drive_),
                        kGustTo - variation_.first_time, as_drive(drive_ * (1 + gust_)));
  all.emplace(drive_key_, drive);
  for (const auto& [key, tables] : lists_) all.emplace(key, "[" + tables + "]");
  std::string text;
  for (const auto& [key, value] : all) text += fmt::format("{} = {}\n", key, value);
  const auto read_maps = [&](const std::string& path, auto /*names*/) { return files_.at(path); };
  return parse_case(with_maps(text, "laws.toml", read_maps), "laws.toml");
}

}  // namespace millrace::laws
