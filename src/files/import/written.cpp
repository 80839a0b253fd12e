#include "files/import/written.hpp"

#include <hdf5.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <sstream>

#include "base/error.hpp"

namespace millrace::inline files {
namespace {

using hdf5::Object;
using Part = std::vector<Range>;  // a range for each axis

constexpr Index kDeepestSource = 8;

void require_part(const hdf5::Dataset& dataset, const Part& part, const std::string& name,
                  Index depth);

// For the library's functions that fill a buffer with a name.
template <class Fill>
std::string text_from(const Fill& fill) {
  std::array<char, PATH_MAX> text{};
  fill(text.data(), text.size());
  return text.data();
}

Part whole_of(const hdf5::Dataset& dataset) {
  Part part;
  for (const Index size : dataset.shape()) part.push_back({0, size});
  return part;
}

Index size_of(const Part& part) {
  Index size = 1;
  for (const Range range : part) size *= range.size();
  return size;
}

Part bounds_of(const Object& selection) {
  std::array<hsize_t, H5S_MAX_RANK> first{}, last{};
  H5Sget_select_bounds(selection.id(), first.data(), last.data());
  Part part;
  for (int axis = 0; axis < H5Sget_simple_extent_ndims(selection.id()); ++axis)
    part.push_back({static_cast<Index>(first[axis]), static_cast<Index>(last[axis]) + 1});
  return part;
}

void require_chunks(const hdf5::Dataset& dataset, const Object& creation, const Part& part,
                    const std::string& name) {
  std::array<hsize_t, H5S_MAX_RANK> chunk{}, corner{};
  H5Pget_chunk(creation.id(), chunk.size(), chunk.data());
  const auto chunks_over = [&](Part cells) {
    for (Index axis = 0; Range & range : cells) {
      const auto size = static_cast<Index>(chunk[axis++]);
      range = {range.begin / size, ceil_div(range.end, size)};
    }
    return cells;
  };
  const Part needed = chunks_over(part), all = chunks_over(whole_of(dataset));
  hsize_t written = 0;
  if (H5Dget_num_chunks(dataset.id(), Object(H5Dget_space(dataset.id())).id(), &written) < 0 ||
      static_cast<Index>(written) >= size_of(all))
    return;
  for (Index number = 0; number < size_of(needed); ++number) {
    for (Index axis = 0, left = number; const Range range : needed) {
      corner[axis] = (range.begin + left % range.size()) * chunk[axis];
      left /= range.size();
      ++axis;
    }
    hsize_t bytes = 0;
    if (needed == all || H5Dget_chunk_storage_size(dataset.id(), corner.data(), &bytes) < 0 ||
        bytes == 0)
      fail(
          "only {} of the {} chunks of {} were written; its writer may have stopped early. If the "
          "rest is meant to be 0, write zeros",
          written, size_of(all), name);
  }
}

// The library itself reports a file that it cannot find.
void require_external_files(const hdf5::Dataset& dataset, const Object& creation,
                            const std::string& name) {
  hsize_t left = size_of(whole_of(dataset)) * H5Tget_size(Object(H5Dget_type(dataset.id())).id());
  for (int number = 0; number < H5Pget_external_count(creation.id()) && left > 0; ++number) {
    off_t offset = 0;
    hsize_t bytes = 0;
    const std::string file = text_from([&](char* text, std::size_t room) {
      H5Pget_external(creation.id(), number, room - 1, text, &offset, &bytes);
    });
    bytes = std::min(bytes, left);
    left -= bytes;
    std::error_code absent;
    if (const auto size = std::filesystem::file_size(file, absent);
        !absent && size < offset + bytes)
      fail("{} keeps its values in {}, which has only {} of {} bytes", name, file, size,
           offset + bytes);
  }
}

// In the order in which the library looks.
std::optional<Path> find_source_file(Path file, const Path& virtual_file) {
  if (file == ".") return virtual_file;
  std::vector<Path> places;
  if (file.is_absolute()) places.push_back(std::exchange(file, file.filename()));
  const char* const prefixes = std::getenv("HDF5_VDS_PREFIX");
  std::istringstream list(prefixes != nullptr ? prefixes : "");
  for (std::string prefix; std::getline(list, prefix, ':');) {
    if (constexpr std::string_view kOrigin = "${ORIGIN}"; prefix.starts_with(kOrigin))
      prefix.replace(0, kOrigin.size(), std::filesystem::absolute(virtual_file).parent_path());
    places.push_back(prefix / file);
  }
  places.insert(places.end(),
                {virtual_file.parent_path() / file, file,
                 std::filesystem::weakly_canonical(virtual_file).parent_path() / file});
  for (const Path& place : places)
    if (std::filesystem::exists(place)) return place;
  return std::nullopt;
}

// A source's name doubles each % that it really has.
std::string unescaped(std::string name) {
  for (auto at = name.find("%%"); at != std::string::npos; at = name.find("%%", at + 1))
    name.erase(at, 1);
  return name;
}

void require_source(const hdf5::Dataset& dataset, const Object& creation, std::size_t number,
                    const std::string& name, Index depth) {
  const std::string file = unescaped(text_from([&](char* text, std::size_t room) {
    H5Pget_virtual_filename(creation.id(), number, text, room);
  }));
  const std::string path = unescaped(text_from([&](char* text, std::size_t room) {
    H5Pget_virtual_dsetname(creation.id(), number, text, room);
  }));
  const std::string title = fmt::format("{} in {}, a source of {},", path, file, name);
  const auto found = find_source_file(file, text_from([&](char* text, std::size_t room) {
                                        H5Fget_name(dataset.id(), text, room);
                                      }));
  if (!found) fail("{} is a virtual dataset, and its source {} is missing", name, file);
  std::optional<hdf5::Dataset> source;
  try {
    source = hdf5::Reader(*found).find(path);
  } catch (const std::runtime_error& error) {
    fail("{} cannot be opened ({})", title, error.what());
  }
  if (!source) fail("{} is missing", title);

  const Object taken(H5Pget_virtual_srcspace(creation.id(), number));
  const Object filled(H5Pget_virtual_vspace(creation.id(), number));
  const Part whole = whole_of(*source);
  const Part part = H5Sget_select_type(taken.id()) == H5S_SEL_ALL ? whole : bounds_of(taken);
  if (size_of(part) < H5Sget_select_npoints(filled.id()) ||
      !std::ranges::equal(part, whole, std::less_equal(), &Range::end, &Range::end))
    fail("{} is smaller than the part that it must fill", title);
  require_part(*source, part, title, depth + 1);
}

void require_sources(const hdf5::Dataset& dataset, const Object& creation, const Part& part,
                     const std::string& name, Index depth) {
  if (depth == kDeepestSource)
    fail("{} is a virtual dataset of itself, or too deeply nested", name);
  std::vector<hsize_t> first, count;
  for (const Range range : part) {
    first.push_back(range.begin);
    count.push_back(range.size());
  }
  const Object unfilled(H5Dget_space(dataset.id()));
  H5Sselect_hyperslab(unfilled.id(), H5S_SELECT_SET, first.data(), nullptr, count.data(), nullptr);
  std::size_t sources = 0;
  H5Pget_virtual_count(creation.id(), &sources);
  for (std::size_t number = 0; number < sources; ++number) {
    const Object filled(H5Pget_virtual_vspace(creation.id(), number));
    // Along an unlimited axis, the dataset's shape follows from the sources that are there.
    if (H5Sget_select_npoints(filled.id()) < 0) return;
    require_source(dataset, creation, number, name, depth);
    if (H5Sget_select_type(filled.id()) == H5S_SEL_ALL)
      H5Sselect_none(unfilled.id());
    else if (H5Sget_select_npoints(unfilled.id()) > 0)
      H5Smodify_select(unfilled.id(), H5S_SELECT_NOTB, filled.id());
  }
  if (const Index left = H5Sget_select_npoints(unfilled.id()); left > 0)
    fail("{} is a virtual dataset, and no source fills {} of its {} values", name, left,
         size_of(part));
}

void require_part(const hdf5::Dataset& dataset, const Part& part, const std::string& name,
                  Index depth) {
  const Object creation(H5Dget_create_plist(dataset.id()));
  const H5D_layout_t layout = H5Pget_layout(creation.id());
  if (layout == H5D_VIRTUAL) return require_sources(dataset, creation, part, name, depth);
  if (H5Pget_external_count(creation.id()) > 0)
    return require_external_files(dataset, creation, name);
  if (H5Dget_storage_size(dataset.id()) == 0)
    fail("{} was created, but no values were written to it; if it is meant to be 0, write zeros",
         name);
  if (layout == H5D_CHUNKED) require_chunks(dataset, creation, part, name);
}

}  // namespace

void require_written(const hdf5::Dataset& dataset, const std::string& name) {
  require_part(dataset, whole_of(dataset), name, 0);
}

}  // namespace millrace::inline files
