#include "files/import/cans_input.hpp"

#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "files/import/namelist.hpp"

namespace millrace::inline files {
namespace {

constexpr std::uintmax_t kLargestInputBytes = 1 << 14;
constexpr Range kAxes{1, 4}, kSides{0, 2};

std::optional<double> number_of(std::string text) {
  std::ranges::replace_if(
      text, [](char letter) { return letter == 'd' || letter == 'D'; }, 'e');
  double number = 0;
  return std::istringstream(text) >> number ? std::optional(number) : std::nullopt;
}

// One of CaNS's arrays of conditions on the velocity, such as bcvel.
struct Boundaries {
  Boundaries(const std::string& text, const char* name)
      : values(namelist_array(text, name, {kSides, kAxes, kAxes})) {}

  // All three count from 0.
  const std::string& at(Index side, Index axis, Index component) const {
    return values.at(side + kSides.size() * (axis + kAxes.size() * component));
  }

  std::vector<std::string> values;
};

// `kinds` has P where the box is periodic, D on a no-slip wall and N on a free-slip one. A top
// wall may stand for a lid, if it moves with the wind.
void require_channel(const Boundaries& kinds, bool is_open) {
  const auto refuse = [](std::string_view found) {
    fail("its run {}, as cbcvel in input.nml says. If that is another run's input, move it away",
         found);
  };
  for (const Index axis : {0, 1})
    if (const std::string& kind = kinds.at(0, axis, 0); kind == "D" || kind == "N")
      refuse(fmt::format("is not periodic along CaNS's {}", "xy"[axis]));
  const std::string &lower = kinds.at(0, 2, 0), &upper = kinds.at(1, 2, 0);
  if (lower == "P") refuse("has no walls normal to CaNS's z");
  if (lower == "N" && upper == "D") refuse("has its only no-slip wall at the top");
  if (lower == "D" && upper == "N" && !is_open)
    refuse("is a half channel, with a free-slip lid where this case has a wall");
}

// Without its comments. Empty if there is none.
std::string input_of(const Path& folder) {
  Path path = folder / "input.nml";
  if (!std::filesystem::exists(path)) path = folder / ".." / "input.nml";
  if (!std::filesystem::is_regular_file(path) ||
      std::filesystem::file_size(path) > kLargestInputBytes)
    return "";
  return std::regex_replace(read_file(path), std::regex("!.*"), "");
}

}  // namespace

std::optional<std::string> stated_extension(const Path& folder) {
  const std::string text = input_of(folder);
  const std::regex setting(R"(\bio_backend\s*=\s*['"](?:(mpiio)|(hdf5)|adios2)['"])",
                           std::regex::icase);
  std::smatch found;
  if (!std::regex_search(text, found, setting)) return std::nullopt;
  return found[1].matched ? ".bin" : found[2].matched ? ".h5" : ".bp";
}

StatedWalls stated_walls(const Path& folder, const Grid& grid) {
  const std::string text = input_of(folder);
  if (!std::ranges::equal(namelist_array(text, "ng", {kAxes}),
                          std::array{grid.nx, grid.nz, grid.ny()},
                          [](const std::string& given, Index cells) {
                            return number_of(given) == static_cast<double>(cells);
                          }))
    return {};
  const bool is_open = grid.y_faces.back() == 0;
  const Boundaries kinds(text, "cbcvel"), values(text, "bcvel");
  require_channel(kinds, is_open);
  if (kinds.at(0, 2, 0) == "N") return {};  // its values are gradients
  const auto mean = [&](Index component) -> std::optional<double> {
    const auto lower = number_of(values.at(0, 2, component));
    const auto upper = is_open ? lower : number_of(values.at(1, 2, component));
    if (!lower || !upper) return std::nullopt;
    return (*lower + *upper) / 2;
  };
  return {mean(0), mean(1)};
}

std::optional<bool> stated_mirror(const Path& folder) {
  const Path path = folder / "z_axis.txt";
  if (!std::filesystem::exists(path)) return std::nullopt;
  const bool is_text = std::filesystem::is_regular_file(path) &&
                       std::filesystem::file_size(path) <= kLargestInputBytes;
  std::istringstream text(is_text ? read_file(path) : "");
  std::string axis, more;
  text >> axis >> more;
  if ((axis != "y" && axis != "+y" && axis != "-y") || !more.empty())
    fail("z_axis.txt must hold just y or -y, in plain ASCII");
  return axis == "-y";
}

}  // namespace millrace::inline files
