// A field as HDF5, with XDMF for ParaView.
#include <bit>

#include "analysis/variables.hpp"
#include "base/build.hpp"
#include "base/json.hpp"
#include "files/export/writers.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

// The cells that are written.
struct Selection {
  Box box;
  Index x_stride, y_stride, z_stride;

  // Counted in the file.
  Box written() const {
    return {{0, ceil_div(box.y.size(), y_stride)},
            {0, ceil_div(box.z.size(), z_stride)},
            {0, ceil_div(box.x.size(), x_stride)}};
  }
  // The face above the last cell.
  Index top_face() const { return box.y.begin + (written().y.end - 1) * y_stride + 1; }

  // The least box of the grid that holds `part` of the file.
  Box source_of(const Box& part) const {
    const auto along = [](Range range, Index first, Index stride) {
      return Range{first + range.begin * stride, first + (range.end - 1) * stride + 1};
    };
    return {along(part.y, box.y.begin, y_stride), along(part.z, box.z.begin, z_stride),
            along(part.x, box.x.begin, x_stride)};
  }

  // The part of the file that comes from `block` of the grid.
  Box part_from(const Box& block) const {
    const Box shared = block.intersect(box);
    const auto along = [](Range range, Index first, Index stride) {
      return Range{ceil_div(range.begin - first, stride), ceil_div(range.end - first, stride)};
    };
    if (shared.empty()) return {};
    return {along(shared.y, box.y.begin, y_stride), along(shared.z, box.z.begin, z_stride),
            along(shared.x, box.x.begin, x_stride)};
  }
};

// One read from the save.
struct Slab {
  Variable variable;
  Box source;
  Box part;  // of the variable in the file
};

// Each is one run of bytes on the block's machine.
std::vector<Slab> slabs_in(const Box& block, const Selection& selection, Index ny) {
  std::vector<Slab> slabs;
  const auto add = [&](Variable variable, const Selection& from, Index first_plane) {
    const Box all = from.part_from(block);
    Index points = kSlabPoints / from.x_stride / from.z_stride;
    if (from.y_stride > 1) points = std::min(points, all.z.size() * all.x.size());
    for (const Box& part : slabs_of(all, points))
      slabs.push_back({variable,
                       from.source_of(part),
                       {{first_plane + part.y.begin, first_plane + part.y.end}, part.z, part.x}});
  };
  for (const Variable variable : kVariables) add(variable, selection, 0);
  Selection top = selection;
  top.box.y = {selection.top_face(), selection.top_face() + 1};
  // The upper wall is not stored, but the lower one has the same zeros.
  if (top.box.y.begin == ny) top.box.y = {0, 1};
  add(Variable::v, top, selection.written().y.end);
  return slabs;
}

// A few machines take turns until their blocks are done. So none gives much of its time, which a
// running job would feel, and no route lies idle between two of its slabs.
std::vector<Slab> slabs_for(const StoredDataset& save, const Selection& selection) {
  constexpr Index kMachinesAtOnce = 16;
  const Grid& grid = save.header.field.grid;
  // Blocks in line along x are joined, since the file is written in whole lines.
  std::vector<Box> blocks;
  for (const Box& block : save.blocks.empty() ? std::vector{grid.cells()} : save.blocks)
    if (block.x.begin == 0) blocks.push_back({block.y, block.z, {0, grid.nx}});
  std::map<std::array<Index, 3>, Slab> ordered;  // by group, turn and block
  for (Index block = 0; block < std::ssize(blocks); ++block)
    for (Index turn = 0; const Slab& slab : slabs_in(blocks[block], selection, grid.ny()))
      ordered[{block / kMachinesAtOnce, turn++, block}] = slab;
  std::vector<Slab> slabs;
  slabs.reserve(ordered.size());
  for (const auto& [place, slab] : ordered) slabs.push_back(slab);
  return slabs;
}

// Copies the slab, plus `added`, into the variable that begins at byte `offset` of the file.
void copy_slab(ArraySource& arrays, const Slab& slab, const Selection& selection, double added,
               File& file, Index offset) {
  static_assert(std::endian::native == std::endian::little);
  const auto& [variable, source, part] = slab;
  std::vector<double> values(source.size());
  const View read = View::packed(values.data(), source);
  arrays.read(name_of(variable), read);
  const Box all = selection.written();
  for (Index j = 0; j < part.y.size(); ++j) {
    double* kept = values.data();
    for (Index z = source.z.begin; z < source.z.end; z += selection.z_stride)
      for (Index x = source.x.begin; x < source.x.end; x += selection.x_stride)
        *kept++ = read(source.y.begin + j, z, x) + added;
    const Index cell = ((part.y.begin + j) * all.z.size() + part.z.begin) * all.x.size();
    file.write_at(offset + cell * Index{sizeof(double)}, bytes_of(std::span(values.data(), kept)));
  }
}

// Each variable is its own block, on its own points. XDMF's second axis is z, and its third is y.
std::string xdmf_of(const std::string& file_name, const Box& cells, double time) {
  const auto item = [&](const std::string& shape, std::string_view name) {
    return fmt::format(
        R"(<DataItem Dimensions="{}" NumberType="Float" Precision="8" Format="HDF">{}:/{}</DataItem>)",
        shape, file_name, name);
  };
  std::string blocks;
  for (const Variable variable : kVariables) {
    const Index ny = cells.y.size() + (variable == Variable::v ? 1 : 0);
    const std::string shape = fmt::format("{} {} {}", ny, cells.z.size(), cells.x.size());
    blocks += fmt::format(
        R"(      <Grid Name="{0}" GridType="Uniform">
        <Topology TopologyType="3DRectMesh" Dimensions="{1}"/>
        <Geometry GeometryType="VXVYVZ">
          {2}
          {3}
          {4}
        </Geometry>
        <Attribute Name="{0}" AttributeType="Scalar" Center="Node">
          {5}
        </Attribute>
      </Grid>
)",
        name_of(variable), shape,
        item(fmt::to_string(cells.x.size()), variable == Variable::u ? "x_face" : "x"),
        item(fmt::to_string(cells.z.size()), variable == Variable::w ? "z_face" : "z"),
        item(fmt::to_string(ny), variable == Variable::v ? "y_face" : "y"),
        item(shape, name_of(variable)));
  }
  return fmt::format(R"(<?xml version="1.0"?>
<Xdmf Version="3.0">
  <Domain>
    <Grid Name="channel" GridType="Collection" CollectionType="Spatial">
      <Time Value="{}"/>
{}    </Grid>
  </Domain>
</Xdmf>
)",
                     time, blocks);
}

// Everything but the values of the variables, for which it leaves room.
void lay_out(const JobResults& job, const FieldInfo& field, const Selection& selection,
             const Path& path) {
  const Grid& grid = field.grid;
  const auto& [box, x_stride, y_stride, z_stride] = selection;
  hdf5::Writer file(path);
  describe(file, job);
  file.set("step", field.step.value);
  file.set("time", field.time);
  file.set("whole_field", Index{selection.written() == grid.cells()});

  const double moved = field.frame_velocity * field.time;
  std::vector<double> faces;
  for (Index j = box.y.begin; j < box.y.end; j += y_stride) faces.push_back(grid.y_faces[j]);
  faces.push_back(grid.y_faces[selection.top_face()]);
  const auto x = file.axis("x", evenly_spaced(moved + grid.dx() / 2, grid.dx(), box.x, x_stride));
  const auto y = file.axis("y", centre_heights(grid, box.y, y_stride));
  const auto z = file.axis("z", evenly_spaced(grid.dz() / 2, grid.dz(), box.z, z_stride));
  const auto x_face = file.axis("x_face", evenly_spaced(moved, grid.dx(), box.x, x_stride));
  const auto y_face = file.axis("y_face", faces);
  const auto z_face = file.axis("z_face", evenly_spaced(0, grid.dz(), box.z, z_stride));

  const double zero = 0;
  for (const hdf5::Dataset& variable :
       {file.create("u", {y, z, x_face}), file.create("v", {y_face, z, x}),
        file.create("w", {y, z_face, x}), file.create("p", {y, z, x})})
    variable.write({{0, 1}, {0, 1}, {0, 1}}, &zero);
  file.commit();
}

std::uint64_t identity_of(const JobResults& job, const StoredDataset& save, const Box& box,
                          const ExportOptions& options) {
  Json facts{build_id(), save.header, save.blocks, box, options.stride};
  for (const char* key : {"job", "submitted", "case", "build"})
    facts.push_back(job.status().value(key, Json()));
  return checksum(Json::to_cbor(facts));
}

}  // namespace

// The library is for one thread, so the values are written past it, several slabs at once.
void write_field(const JobResults& job, const StoredDataset& save, const Path& path,
                 const ExportOptions& options, const UnfinishedFolder& unfinished) {
  const FieldInfo& field = save.header.field;
  const auto [x_stride, y_stride, z_stride] = options.stride;
  const Selection selection{options.box.value_or(field.grid.cells()), x_stride, y_stride, z_stride};
  ResumableFile file(unfinished, path, identity_of(job, save, selection.box, options),
                     [&](const Path& partial) { lay_out(job, field, selection, partial); });

  std::map<Variable, Index> offsets;
  for (const Variable variable : kVariables)
    offsets[variable] =
        hdf5::Reader(file.current_path()).find(std::string(name_of(variable))).value().offset();
  const double mean_pressure = observed_in(save).mean_pressure;
  const std::vector<Slab> slabs = slabs_for(save, selection);
  file.fill(std::ssize(slabs), save.readers, [&](Index index, File& partial) {
    const Variable variable = slabs[index].variable;
    const double added = variable == Variable::u   ? field.frame_velocity
                         : variable == Variable::p ? -mean_pressure
                                                   : 0;
    copy_slab(*save.arrays, slabs[index], selection, added, partial, offsets.at(variable));
  });

  write_file_durably(Path(path).replace_extension(".xdmf"),
                     bytes_of(xdmf_of(path.filename(), selection.written(), field.time)));
}

}  // namespace millrace::inline files
