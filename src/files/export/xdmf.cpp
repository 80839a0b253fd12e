#include "files/export/xdmf.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <regex>

#include "analysis/variables.hpp"
#include "files/export/additions.hpp"
#include "files/export/field_arrays.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

struct Axis {
  std::string name;
  Index size;
};

struct Attribute {
  std::string name;
  std::string dataset;
  bool is_vector = false;
};

// A field's file, and its name from the XDMF file's folder.
struct FieldFile {
  Path name;
  hdf5::Reader contents;

  // ParaView's older reader follows links to groups, but none to a dataset.
  std::string address_of(const std::string& dataset) const {
    const auto link = contents.external_link(dataset);
    return link ? fmt::format("{}:{}", (name.parent_path() / link->first).string(), link->second)
                : fmt::format("{}:/{}", name.string(), dataset);
  }
};

std::string data_item(const std::string& shape, const std::string& address,
                      bool is_single = false) {
  return fmt::format(
      R"(          <DataItem Dimensions="{}" NumberType="Float" Precision="{}" Format="HDF">{}</DataItem>
)",
      shape, is_single ? 4 : 8, address);
}

std::string attribute_element(const std::string& name, bool is_vector, const std::string& item) {
  return fmt::format(R"(        <Attribute Name="{}" AttributeType="{}" Center="Node">
{}        </Attribute>
)",
                     name, is_vector ? "Vector" : "Scalar", item);
}

std::string grid_element(std::string_view name, std::string_view time, const std::string& shape,
                         const std::string& axes, const std::string& attributes) {
  return fmt::format(R"(      <Grid Name="{}" GridType="Uniform">
{}        <Topology TopologyType="3DRectMesh" Dimensions="{}"/>
        <Geometry GeometryType="VXVYVZ">
{}        </Geometry>
{}      </Grid>
)",
                     name, time, shape, axes, attributes);
}

// The axes run from the fastest in the file to the slowest, and become ParaView's x, y and z.
std::string mesh_of(const FieldFile& file, std::string_view name, const std::array<Axis, 3>& axes,
                    const std::vector<Attribute>& attributes, std::string_view time = "") {
  const std::string shape = fmt::format("{} {} {}", axes[2].size, axes[1].size, axes[0].size);
  const bool is_single = file.contents.number("single_precision") == 1.0;
  std::string geometry, values;
  for (const Axis& axis : axes)
    geometry += data_item(fmt::to_string(axis.size), file.address_of(axis.name));
  for (const auto& [title, dataset, is_vector] : attributes)
    values += attribute_element(
        title, is_vector,
        data_item(is_vector ? shape + " 3" : shape, file.address_of(dataset), is_single));
  return grid_element(name, time, shape, geometry, values);
}

std::string time_element(double time) { return fmt::format("      <Time Value=\"{}\"/>\n", time); }

std::string centred_mesh(const FieldFile& file, const Box& cells, double time) {
  const std::vector<FieldArray> arrays = arrays_in_a_field(file.contents);
  std::vector<Attribute> attributes;
  // Each has the name of the first array with its variables.
  for (const auto& [name, variables, is_centred] : arrays)
    if (is_centred)
      attributes.push_back({std::ranges::find(arrays, variables, &FieldArray::variables)->name,
                            name, variables.size() > 1});
  return mesh_of(file, "channel",
                 {{{"x", cells.x.size()}, {"y", cells.y.size()}, {"z", cells.z.size()}}},
                 attributes, "  " + time_element(time));
}

// Each variable is its own block, on its own points. The scalars share those of p.
std::string staggered_meshes(const FieldFile& file, const Box& cells) {
  std::map<Variable, std::vector<Attribute>> blocks;
  for (const FieldArray& array : arrays_in_a_field(file.contents))
    blocks[std::min(array.variables.front(), Variable::p)].push_back({array.name, array.name});
  std::string meshes;
  for (const auto& [variable, attributes] : blocks) {
    const std::vector<std::string> axes = FieldArray{.variables = {variable}}.axes();
    meshes += mesh_of(file, name_of(variable),
                      {{{axes[2], cells.x.size()},
                        {axes[1], cells.z.size()},
                        {axes[0], cells.y.size() + (variable == Variable::v ? 1 : 0)}}},
                      attributes);
  }
  return meshes;
}

std::string collection_of(std::string_view kind, const std::string& contents) {
  return with_checksum(fmt::format(R"(<?xml version="1.0"?>
<Xdmf Version="3.0">
  <Domain>
    <Grid Name="channel" GridType="Collection" CollectionType="{}">
{}    </Grid>
  </Domain>
</Xdmf>
)",
                                   kind, contents));
}

// A mesh's values run along ParaView's x first. So a plane across x, which has z first, is shown
// with x and z exchanged.
std::string frames_of(const Film& film) {
  const std::string file = film.path.filename();
  std::string geometry;
  std::vector<Index> sizes;
  for (const char axis : std::string_view(film.axes == "yz" ? "zyx" : "xyz")) {
    const std::size_t place = film.axes.find(axis);
    sizes.insert(sizes.begin(), place == std::string::npos ? 1 : film.shape[place]);
    geometry +=
        place != std::string::npos
            ? data_item(fmt::to_string(sizes.front()), fmt::format("{}:/{}", file, axis))
            : fmt::format(
                  R"(          <DataItem Dimensions="1" Precision="8" Format="XML">{}</DataItem>
)",
                  film.position);
  }
  const auto words = [](const std::vector<Index>& all) {
    return fmt::format("{}", fmt::join(all, " "));
  };
  const std::size_t rank = film.shape.size();
  const std::string mesh = words(sizes), record = words(film.shape);
  const std::string all = fmt::format("{} {}", film.times.size(), record);
  const std::string slab = fmt::format("{} {} 1 {}", words(std::vector<Index>(rank, 0)),
                                       words(std::vector<Index>(rank + 1, 1)), record);
  std::string frames;
  for (Index number = 0; const double time : film.times) {
    std::string values;
    for (const std::string& name : film.variables)
      values += attribute_element(
          name, false,
          fmt::format(R"(          <DataItem ItemType="HyperSlab" Dimensions="{}">
          <DataItem Dimensions="3 {}" NumberType="Int" Format="XML">{} {}</DataItem>
{}          </DataItem>
)",
                      mesh, rank + 1, number, slab,
                      data_item(all, fmt::format("{}:/{}", file, name), film.single_precision)));
    frames += grid_element("channel", "  " + time_element(time), mesh, geometry, values);
    ++number;
  }
  return frames;
}

void write_collection(const Path& path, const std::string& meshes, const Path& results) {
  PendingFile series(path);
  File(series.temporary(), O_WRONLY | O_CREAT)
      .write_at(0, bytes_of(collection_of("Temporal", meshes)));
  series.commit(Additions(results));
}

}  // namespace

void update_film(const Film& film, const Path& results) {
  const Path path = Path(film.path).replace_extension(".xdmf");
  if (!fs::exists(path) || fs::last_write_time(path) <= fs::last_write_time(film.path))
    write_collection(path, frames_of(film), results);
}

std::string xdmf_of(const Path& path, const Box& cells, double time, bool aligned) {
  const FieldFile file{path.filename(), hdf5::Reader(path)};
  return aligned ? collection_of("Temporal", centred_mesh(file, cells, time))
                 : collection_of("Spatial", time_element(time) + staggered_meshes(file, cells));
}

void write_series(const Path& folder) {
  std::vector<Path> files{"final.h5"};
  const std::regex snapshot_name(R"(step_\d+\.h5)");
  std::error_code none;
  for (const auto& entry : fs::directory_iterator(folder / "snapshots", none))
    if (const Path name = entry.path().filename(); std::regex_match(name.string(), snapshot_name))
      files.push_back("snapshots" / name);

  std::map<double, std::string> meshes;  // the last field may be a snapshot too
  for (const Path& name : files) {
    try {
      const hdf5::Reader file(folder / name);
      if (file.number("aligned") != 1.0) continue;
      const auto along = [&](const char* axis) {
        return Range{0, file.find(axis).value().shape().at(0)};
      };
      const double time = file.number("time").value();
      meshes[time] = centred_mesh({name, file}, {along("y"), along("z"), along("x")}, time);
    } catch (const std::exception&) {
      // What is absent or cannot be opened is no part of the series.
    }
  }
  std::string contents;
  for (const auto& [time, mesh] : meshes) contents += mesh;
  const Path path = folder / "series.xdmf";
  if (meshes.empty() && !fs::exists(path)) return;
  write_collection(path, contents, folder);
  if (meshes.empty()) fs::remove(path);
}

}  // namespace millrace::inline files
