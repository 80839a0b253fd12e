#include "files/export/field_parts.hpp"

#include <bit>

namespace millrace::inline files {

namespace fs = std::filesystem;

void FieldParts::remove_others(const Path& index, Index count, const BeforeReplacing& before) {
  std::error_code ignored;
  for (const auto& [folder, ending] :
       {std::pair(folder_of(index), ".h5"), {stamps_of(index), ""}}) {
    for (const auto& entry : fs::directory_iterator(folder, ignored)) {
      const std::string name = entry.path().filename();
      if (name.find("-of-") != std::string::npos && name.ends_with(ending) &&
          !Part{1, count}.is_named_in(name)) {
        try {
          if (name.ends_with(".h5")) before(entry.path(), index);
        } catch (const std::system_error&) {
          if (fs::exists(entry.path())) throw;  // or else another part has just removed it
        }
        fs::remove(entry.path(), ignored);
      }
    }
    if (count == 0) fs::remove(folder, ignored);
  }
}

Path FieldParts::stamps_of(const Path& index) {
  return index.parent_path() / fmt::format(".{}.stamps", index.stem().string());
}

Path FieldParts::relative_path(Index number) const {
  return folder_of(index_).filename() / (Part{number, count_}.name() + ".h5");
}

// HDF5 follows at most 16 links along a path, but does not count those within a link that it has
// left behind. So `past_8` is a link to the next part's `past_4/past_2/past_1`, and 1,000 parts are
// passed with 12.
std::string FieldParts::route_past(Index parts, Index from) const {
  std::string route = "/" + field_ + (names_parts_ ? fmt::format("/part_{}", from) : "");
  for (auto left = static_cast<std::uint64_t>(parts); left > 0; left -= std::bit_floor(left))
    route += fmt::format("/past_{}", std::bit_floor(left));
  return route;
}

void FieldParts::link_part(const hdf5::Writer& file, Index number) const {
  for (Index parts = 1; number + parts <= count_; parts *= 2)
    file.link(route_past(parts, number), relative_path(number + 1).filename(),
              route_past(parts - 1, number + 1));
  file.link(route_past(0, number) + "/index", ".." / index_.filename(), field_);
}

void FieldParts::add_variable(const hdf5::Writer& index, const std::string& name,
                              const std::vector<hdf5::Dataset>& axes,
                              const std::vector<std::vector<std::vector<Range>>>& boxes,
                              hdf5::Writer::Numbers numbers) const {
  std::vector<hdf5::Source> sources;
  for (Index number = 1; number <= count_; ++number)
    for (Index region = 0; const std::vector<Range>& box : boxes[number - 1])
      sources.push_back({relative_path(number), group_of(region++) + name, box});
  index.create_virtual(fmt::format("{}/{}", field_, name), axes, sources, numbers);
  index.link(name, relative_path(1), fmt::format("{}/index/{}", route_past(count_ - 1, 1), name));
}

}  // namespace millrace::inline files
