#include "files/import/cans_checkpoint.hpp"

#include <hdf5.h>

#include <regex>

#include "base/error.hpp"
#include "files/import/cans_arrays.hpp"
#include "files/import/cans_input.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

bool is_numbered(const CansCheckpoint& checkpoint) { return checkpoint.stem != "fld"; }

std::string name_of(const CansCheckpoint& checkpoint) {
  return checkpoint.file_of("u").filename().string();
}

// Nothing if it cannot be read.
std::optional<Moment> moment_of(const CansCheckpoint& checkpoint) {
  try {
    if (checkpoint.extension != ".bp") return moment_in(checkpoint.file_of("u"));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  return std::nullopt;
}

std::string title_of(const CansCheckpoint& checkpoint) {
  const auto moment = moment_of(checkpoint);
  return name_of(checkpoint) +
         (moment ? fmt::format(" of step {}", moment->step) : ", which cannot be read,");
}

// First comes the one that CaNS would restart from.
std::vector<CansCheckpoint> checkpoints_in(const Path& folder,
                                           const std::optional<std::string>& extension) {
  static const std::regex form(R"((fld(?:_\d+)?)(?:(\.bin)|_u(\.bin|\.h5|\.bp)))");
  std::vector<CansCheckpoint> all;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (std::smatch parts; std::regex_match(name, parts, form))
      all.push_back({folder, parts[1], parts[parts[2].matched ? 2 : 3], parts[2].matched});
  }
  std::ranges::sort(all, {}, [&](const CansCheckpoint& each) {
    return std::tuple(is_numbered(each), each.extension != extension, each.extension == ".bp",
                      each.is_joined, name_of(each));
  });
  return all;
}

// The files' names and their steps must agree on it.
CansCheckpoint only_choice_in(const Path& folder) {
  const std::optional<std::string> extension = stated_extension(folder);
  const std::vector<CansCheckpoint> all = checkpoints_in(folder, extension);
  if (all.empty())
    fail("a folder is read as a checkpoint of CaNS, but it has no fld_u.bin, fld_u.h5 or fld.bin");
  const CansCheckpoint& first = all.front();
  const std::optional<Moment> own = moment_of(first);
  for (const CansCheckpoint& other : std::span(all).subspan(1)) {
    const std::optional<Moment> its = moment_of(other);
    const bool is_set_aside =
        !is_numbered(first) && (is_numbered(other) || first.extension == extension);
    if (own && its && (its == own || (is_set_aside && its->step <= own->step))) continue;
    fail("it has {} and {}. Set initial.path to the file of the checkpoint that is meant",
         title_of(first), std::regex_replace(title_of(other), std::regex(",$"), ""));
  }
  return first;
}

std::optional<CansCheckpoint> checkpoint_of_file(const Path& path) {
  static const std::regex form(R"((.+)_[uvwp](\.bin|\.h5|\.bp)|(.+)\.bin)");
  const std::string name = path.filename();
  std::smatch parts;
  if (!std::regex_match(name, parts, form)) return std::nullopt;
  const Path folder = path.has_parent_path() ? path.parent_path() : ".";
  if (parts[2] != ".bp" && H5Fis_hdf5(path.c_str()) > 0 &&
      (parts[2] != ".h5" || H5Lexists(hdf5::Reader(path).id(), "fields", H5P_DEFAULT) <= 0))
    return std::nullopt;
  if (parts[3].matched) return CansCheckpoint{folder, parts[3], ".bin", true};
  return CansCheckpoint{folder, parts[1], parts[2]};
}

}  // namespace

Path CansCheckpoint::file_of(std::string_view array) const {
  const bool is_shared = is_joined && array.size() == 1;
  return folder / (is_shared ? stem + extension : fmt::format("{}_{}{}", stem, array, extension));
}

std::optional<CansCheckpoint> cans_checkpoint_at(const Path& path) {
  const bool is_folder = fs::is_directory(path) && path.extension() != ".bp";
  auto checkpoint = is_folder ? only_choice_in(path) : checkpoint_of_file(path);
  if (!checkpoint) return std::nullopt;
  if (checkpoint->extension == ".bp")
    fail(
        "{} is in ADIOS2's format, which millrace cannot read; have CaNS write it as mpiio or hdf5",
        name_of(*checkpoint));
  for (const char* array : {"v", "w"})
    if (const Path file = checkpoint->file_of(array); !fs::is_regular_file(file))
      fail("it has no {} beside {}", file.filename().string(), name_of(*checkpoint));
  return checkpoint;
}

}  // namespace millrace::inline files
