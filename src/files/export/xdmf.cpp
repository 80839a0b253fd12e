#include "files/export/xdmf.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <iterator>
#include <map>
#include <regex>
#include <sstream>

#include "analysis/variables.hpp"
#include "files/export/additions.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

struct Axis {
  const char* name;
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

  std::vector<std::string> scalars() const {
    std::istringstream names(contents.text("scalars").value_or(""));
    return {std::istream_iterator<std::string>(names), {}};
  }
};

// The axes run from the fastest in the file to the slowest, and become ParaView's x, y and z.
std::string mesh_of(const FieldFile& file, std::string_view name, const std::array<Axis, 3>& axes,
                    const std::vector<Attribute>& attributes, std::string_view time = "") {
  const auto item = [&](const std::string& shape, const std::string& dataset) {
    return fmt::format(
        R"(          <DataItem Dimensions="{}" NumberType="Float" Precision="8" Format="HDF">{}</DataItem>
)",
        shape, file.address_of(dataset));
  };
  const std::string shape = fmt::format("{} {} {}", axes[2].size, axes[1].size, axes[0].size);
  std::string text = fmt::format(R"(      <Grid Name="{}" GridType="Uniform">
{}        <Topology TopologyType="3DRectMesh" Dimensions="{}"/>
        <Geometry GeometryType="VXVYVZ">
)",
                                 name, time, shape);
  for (const Axis& axis : axes) text += item(fmt::to_string(axis.size), axis.name);
  text += "        </Geometry>\n";
  for (const auto& [title, dataset, is_vector] : attributes)
    text += fmt::format(R"(        <Attribute Name="{}" AttributeType="{}" Center="Node">
{}        </Attribute>
)",
                        title, is_vector ? "Vector" : "Scalar",
                        item(is_vector ? shape + " 3" : shape, dataset));
  return text + "      </Grid>\n";
}

std::string time_element(double time) { return fmt::format("      <Time Value=\"{}\"/>\n", time); }

std::string centred_mesh(const FieldFile& file, const Box& cells, double time) {
  std::vector<Attribute> attributes{{"velocity", "velocity", true}, {"p", "pressure"}};
  for (const std::string& name : file.scalars()) attributes.push_back({name, centred_name(name)});
  return mesh_of(file, "channel",
                 {{{"x", cells.x.size()}, {"y", cells.y.size()}, {"z", cells.z.size()}}},
                 attributes, "  " + time_element(time));
}

// Each variable is its own block, on its own points. The scalars share those of p.
std::string staggered_meshes(const FieldFile& file, const Box& cells) {
  std::string meshes;
  for (const Variable variable : kVariables) {
    const bool is_v = variable == Variable::v;
    std::vector<Attribute> attributes{{name_of(variable), name_of(variable)}};
    if (variable == Variable::p)
      for (const std::string& name : file.scalars()) attributes.push_back({name, name});
    meshes += mesh_of(file, name_of(variable),
                      {{{variable == Variable::u ? "x_face" : "x", cells.x.size()},
                        {variable == Variable::w ? "z_face" : "z", cells.z.size()},
                        {is_v ? "y_face" : "y", cells.y.size() + (is_v ? 1 : 0)}}},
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

}  // namespace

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
  PendingFile series(path);
  File(series.temporary(), O_WRONLY | O_CREAT)
      .write_at(0, bytes_of(collection_of("Temporal", contents)));
  series.commit(Additions(folder));
  if (meshes.empty()) fs::remove(path);
}

}  // namespace millrace::inline files
