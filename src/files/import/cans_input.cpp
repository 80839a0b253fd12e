#include "files/import/cans_input.hpp"

#include <regex>
#include <sstream>

#include "base/error.hpp"

namespace millrace::inline files {
namespace {

constexpr std::uintmax_t kLargestInputBytes = 1 << 14;

// Those that a Fortran namelist gives to a whole array. None if it sets that array more than once.
std::vector<double> numbers_of(const std::string& text, const char* array, const char* part) {
  const std::regex setting(fmt::format(R"(\b{}\s*{}\s*=([-+.,\ded\s]*))", array, part),
                           std::regex::icase);
  const std::sregex_iterator found(text.begin(), text.end(), setting), end;
  if (std::distance(found, end) != 1) return {};
  std::string list = found->str(1);
  std::ranges::replace(list, ',', ' ');
  std::ranges::replace_if(
      list, [](char letter) { return letter == 'd' || letter == 'D'; }, 'e');
  std::istringstream numbers(list);
  return {std::istream_iterator<double>(numbers), {}};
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

std::optional<double> stated_wall_velocity(const Path& folder, const Grid& grid) {
  const std::string text = input_of(folder);
  const std::vector<double> cells = numbers_of(text, "ng", R"((?:\([^()]*\))?)");
  // On the lower and upper boundary of each axis in turn.
  const std::vector<double> u = numbers_of(text, "bcvel", R"(\([^()]*,\s*1\s*\))");
  if (u.size() != 6 ||
      !std::ranges::equal(cells, std::array{grid.nx, grid.nz, grid.ny()},
                          [](double a, Index b) { return a == static_cast<double>(b); }))
    return std::nullopt;
  return grid.y_faces.back() == 0 ? u[4] : (u[4] + u[5]) / 2;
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
