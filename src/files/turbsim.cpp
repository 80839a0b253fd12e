// TurbSim's axes are downwind, to the left and up. So its components are u, -w and v, and its
// columns run against z. Its grid is even, so rows are interpolated between the plane's heights.
#include "files/turbsim.hpp"

#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "case/relief.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

constexpr std::int16_t kNotPeriodicInTime = 7;
constexpr double kWidestCount = 32'000;  // of a 16-bit value, with room for rounding
constexpr double kMostUnevenness = 1e-6;
constexpr std::string_view kRemedy =
    "record u, v and w on one of [[output.planes]] with normal = \"x\" and every_time";

using Wind = std::array<double, 3>;

struct Plane {
  explicit Plane(const Path& path) try
      : name(path.filename()),
        file(path),
        heights(need("y").read_all()),
        times(need("time").read_all()),
        columns(need("z").shape().at(0)),
        span(file.number("lz").value()),
        velocity{need("u"), need("v"), need("w")},
        aligned(file.number("aligned").value_or(0) != 0) {
    for (const char* cut : {"y_from", "y_stride", "z_from", "z_stride"})
      if (file.number(cut)) fail("it has a range or a stride");
    if (times.size() < 2) fail("it has fewer than two records");
    for (std::size_t n = 1; n < times.size(); ++n)
      if (!(std::abs(times[n] - times[n - 1] - interval()) < kMostUnevenness * interval()))
        fail("its records are not evenly spaced, as from time {:g} to {:g}", times[n - 1],
             times[n]);
  } catch (const std::exception& error) {
    fail<BadInput>("{} cannot serve as inflow: {}; {}", path.string(), error.what(), kRemedy);
  }

  double interval() const {
    return (times.back() - times.front()) / static_cast<double>(times.size() - 1);
  }

  bool ends_before(double time) const { return times.back() + interval() < time; }

  // In TurbSim's components and order, at heights that lie among the cells' centres.
  std::vector<Wind> read(Index record, std::span<const double> rows) const {
    const Index ny = std::ssize(heights);
    std::array<std::vector<double>, 3> stored;
    for (std::size_t c = 0; c < stored.size(); ++c) {
      stored[c].resize((ny + 1) * columns);  // which leaves v at the top 0
      velocity[c].read({{record, record + 1}, {0, ny}, {0, columns}}, stored[c].data());
    }
    const Index face = aligned ? 0 : 1;
    const auto at_centre = [&](Index j, Index k) {
      const auto& [u, v, w] = stored;
      const Index n = j * columns + k;
      return Wind{u[n], -(w[n] + w[j * columns + (k + face) % columns]) / 2,
                  (v[n] + v[n + face * columns]) / 2};
    };
    std::vector<Wind> winds;
    for (const double y : rows) {
      const Index j = std::upper_bound(heights.begin() + 1, heights.end() - 1, y) - heights.begin();
      const double share = (y - heights[j - 1]) / (heights[j] - heights[j - 1]);
      for (Index k = columns - 1; k >= 0; --k)
        std::ranges::transform(at_centre(j - 1, k), at_centre(j, k), winds.emplace_back().begin(),
                               [&](double a, double b) { return std::lerp(a, b, share); });
    }
    return winds;
  }

  hdf5::Dataset need(const std::string& name) const {
    if (auto dataset = file.find(name)) return std::move(*dataset);
    fail("it has no {}", name);
  }

  const std::string name;
  const hdf5::Reader file;
  const std::vector<double> heights, times;
  const Index columns;
  const double span;
  const std::array<hdf5::Dataset, 3> velocity;
  const bool aligned;
};

// Of any plane across x.
double latest_record(const Path& results) {
  double latest = 0;
  for (const Path& path : plane_files(results, "x")) {
    try {
      if (const auto time = hdf5::Reader(path).find("time"))
        for (const double at : time->read_all()) latest = std::max(latest, at);
    } catch (const std::runtime_error&) {
      // It is refused with its cause if it is chosen.
    }
  }
  return latest;
}

Plane chosen_plane(const Path& results, std::optional<Index> number, double latest) {
  std::vector<Path> paths = plane_files(results, "x");
  if (number)
    std::erase_if(paths,
                  [&](const Path& path) { return path != plane_path(results, "x", *number); });
  if (paths.empty())
    fail<BadInput>("there is no {}; {}, and give the folder of results",
                   plane_path(results, "x", number.value_or(1)).string(), kRemedy);
  std::exception_ptr refusal;
  for (const Path& path : paths) {
    try {
      if (Plane plane(path); number || !plane.ends_before(latest)) return plane;
    } catch (const BadInput&) {
      refusal = std::current_exception();
    }
  }
  if (refusal) std::rethrow_exception(refusal);
  fail<BadInput>("every plane across x ended early; choose one with --plane");
}

// The y of the ground along a plane, or of the lower wall.
struct Floor {
  explicit Floor(const Plane& plane) {
    const std::string text = plane.file.text("case").value_or("");
    if (text.empty()) return;
    const Case settings = parse_begun_case(text, plane.name + "'s attribute \"case\"");
    const double x = plane.file.number("position").value();
    for (const double z : plane.need("z").read_all()) {
      const double height =
          relief_of(settings).exists() ? relief_of(settings).height_at(settings.grid, x, z) : 0;
      mean += height / static_cast<double>(plane.columns);
      crest = std::max(crest, height - 1);
    }
  }

  double mean = -1, crest = -1;
};

// Heights y above all the ground, with the hub among them. They are as far apart as the cells below
// y = 0 are on average.
struct Rows {
  Rows(const Plane& plane, const Floor& floor, const InflowScales& scales) {
    const double y = scales.hub / scales.height + floor.mean;
    const auto clear = std::ranges::upper_bound(plane.heights, floor.crest);
    const double highest = std::min(plane.heights.back(), 0.0);
    const double lowest = clear != plane.heights.end() ? *clear : highest;
    if (lowest >= highest)
      fail<BadInput>("the ground along {} leaves under two cells below y = 0", plane.name);
    if (y < lowest || y > highest)
      fail<BadInput>(
          "--hub must lie among the cells' centres, from {:.4g} to {:.4g} m above the ground at "
          "this --height",
          (lowest - floor.mean) * scales.height, (highest - floor.mean) * scales.height);
    const auto cells = std::ranges::count_if(plane.heights, [](double at) { return at < 0; });
    spacing = std::min(1 / static_cast<double>(cells), (highest - lowest) / 2);
    hub = static_cast<Index>((y - lowest) / spacing);
    heights = evenly_spaced(y, spacing, {-hub, static_cast<Index>((highest - y) / spacing) + 1});
  }

  double spacing;
  Index hub;
  std::vector<double> heights;
};

struct Survey {
  Wind least{INFINITY, INFINITY, INFINITY}, greatest{-INFINITY, -INFINITY, -INFINITY};
  Wind at_hub{};  // the mean
};

Survey survey_of(const Plane& plane, const Rows& rows) {
  Survey survey;
  const auto at_hub = static_cast<double>(plane.columns * std::ssize(plane.times));
  for (Index record = 0; record < std::ssize(plane.times); ++record)
    for (Index n = 0; const Wind& wind : plane.read(record, rows.heights)) {
      const bool is_hub = n++ / plane.columns == rows.hub;
      for (std::size_t c = 0; c < wind.size(); ++c) {
        if (!std::isfinite(wind[c]))
          fail<BadInput>("the plane is not finite at time {:g}", plane.times[record]);
        survey.least[c] = std::min(survey.least[c], wind[c]);
        survey.greatest[c] = std::max(survey.greatest[c], wind[c]);
        if (is_hub) survey.at_hub[c] += wind[c] / at_hub;
      }
    }
  return survey;
}

template <class Stored>
void append(Bytes& bytes, const auto&... values) {
  static_assert(std::endian::native == std::endian::little);
  const std::array stored{static_cast<Stored>(values)...};
  const ByteView more = bytes_of(std::span<const Stored>(stored));
  bytes.insert(bytes.end(), more.begin(), more.end());
}

}  // namespace

InflowFigures write_turbsim(const Path& results, std::optional<Index> number,
                            const InflowScales& scales, const Path& path) {
  const double latest = latest_record(results);
  const Plane plane = chosen_plane(results, number, latest);
  const Floor floor(plane);
  const Rows rows(plane, floor, scales);
  const Survey survey = survey_of(plane, rows);
  if (!(survey.at_hub[0] > 0))
    fail<BadInput>("the mean of u at the hub is {:g}, and inflow must blow along x",
                   survey.at_hub[0]);
  const double metres = scales.height, speed = scales.speed / survey.at_hub[0];
  const double across = metres * plane.span / static_cast<double>(plane.columns);
  InflowFigures figures{
      .columns = plane.columns,
      .rows = std::ssize(rows.heights),
      .records = std::ssize(plane.times),
      .width = across * static_cast<double>(plane.columns - 1),
      .bottom = metres * (rows.heights.front() - floor.mean),
      .top = metres * (rows.heights.back() - floor.mean),
      .interval = plane.interval() * metres / speed,
      .direction = 180 / std::numbers::pi * std::atan2(survey.at_hub[1], survey.at_hub[0]),
      .ground = metres * (1 + floor.mean),
      .crest = metres * (1 + floor.crest),
      .plane = plane.name,
      .has_ended_early = plane.ends_before(latest)};

  Bytes bytes;
  append<std::int16_t>(bytes, kNotPeriodicInTime);
  append<std::int32_t>(bytes, figures.rows, figures.columns, 0, figures.records);
  append<float>(bytes, metres * rows.spacing, across, figures.interval, scales.speed, scales.hub,
                figures.bottom);
  // A count is slope times metres a second, plus offset.
  std::array<float, 3> slope{}, offset{};
  for (std::size_t c = 0; c < slope.size(); ++c) {
    const double middle = speed * (survey.greatest[c] + survey.least[c]) / 2;
    const double reach = speed * survey.greatest[c] - middle;
    slope[c] = static_cast<float>(kWidestCount /
                                  std::max({reach, 1e-3 * std::abs(middle), 1e-6 * scales.speed}));
    offset[c] = static_cast<float>(-slope[c] * middle);
    append<float>(bytes, slope[c], offset[c]);
  }
  const std::string description = fmt::format("Simulated by millrace, from its time {:g} to {:g}.",
                                              plane.times.front(), plane.times.back());
  append<std::int32_t>(bytes, description.size());
  bytes.insert(bytes.end(), description.begin(), description.end());

  PendingFile pending(path);
  File file(pending.temporary(), O_WRONLY | O_CREAT | O_TRUNC);
  for (Index record = 0, written = 0; record < figures.records; ++record) {
    for (const Wind& wind : plane.read(record, rows.heights))
      for (std::size_t c = 0; c < wind.size(); ++c)
        append<std::int16_t>(bytes, std::lround(slope[c] * (speed * wind[c]) + offset[c]));
    file.write_at(written, bytes);
    written += std::ssize(bytes);
    bytes.clear();
  }
  pending.commit();
  return figures;
}

}  // namespace millrace::inline files
