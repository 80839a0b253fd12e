// A field as HDF5, with XDMF for ParaView.
#include "base/error.hpp"
#include "results/writers.hpp"
#include "statistics/variables.hpp"

namespace millrace {
namespace {

constexpr Index kSlabValues = Index{4} << 20;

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
};

// Copies the selection to `dataset`, from its plane `first_plane` on, adding `added`.
void copy_slabs(ArraySource& arrays, Variable variable, const Selection& selection, double added,
                const hdf5::Dataset& dataset, Index first_plane = 0) {
  const Box all = selection.written();
  const Index lines = std::max<Index>(kSlabValues / selection.box.x.size(), 1);
  const Index slab_lines = std::max<Index>(lines / selection.z_stride, 1);
  const Index slab_planes =
      selection.y_stride > 1 ? 1 : std::max<Index>(lines / selection.box.z.size(), 1);
  std::vector<double> values;
  for (Index j = 0; j < all.y.end; j += slab_planes)
    for (Index k = 0; k < all.z.end; k += slab_lines) {
      const Box part = all.intersect({{j, j + slab_planes}, {k, k + slab_lines}, all.x});
      const Box source = selection.source_of(part);
      values.resize(source.size());
      const View read = View::packed(values.data(), source);
      arrays.read(name_of(variable), read);
      double* kept = values.data();
      for (Index y = source.y.begin; y < source.y.end; ++y)
        for (Index z = source.z.begin; z < source.z.end; z += selection.z_stride)
          for (Index x = source.x.begin; x < source.x.end; x += selection.x_stride)
            *kept++ = read(y, z, x) + added;
      dataset.write({{first_plane + part.y.begin, first_plane + part.y.end}, part.z, part.x},
                    values.data());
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

}  // namespace

void write_field(const JobResults& job, const StoredDataset& save, const Path& path,
                 const ExportOptions& options) {
  const FieldInfo& field = save.header.field;
  const Grid& grid = field.grid;
  const auto [x_stride, y_stride, z_stride] = options.stride;
  const Selection selection{options.box.value_or(grid.cells()), x_stride, y_stride, z_stride};
  const Box& box = selection.box;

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

  ArraySource& arrays = *save.arrays;
  copy_slabs(arrays, Variable::u, selection, field.frame_velocity,
             file.create("u", {y, z, x_face}));
  const hdf5::Dataset v = file.create("v", {y_face, z, x});
  copy_slabs(arrays, Variable::v, selection, 0, v);
  Selection top = selection;
  top.box.y = {selection.top_face(), selection.top_face() + 1};
  // The upper wall is not stored, but the lower one has the same zeros.
  if (top.box.y.begin == grid.ny()) top.box.y = {0, 1};
  copy_slabs(arrays, Variable::v, top, 0, v, selection.written().y.end);
  copy_slabs(arrays, Variable::w, selection, 0, file.create("w", {y, z_face, x}));
  copy_slabs(arrays, Variable::p, selection, -observed_in(save).mean_pressure,
             file.create("p", {y, z, x}));
  file.commit();

  write_file_durably(Path(path).replace_extension(".xdmf"),
                     bytes_of(xdmf_of(path.filename(), selection.written(), field.time)));
}

}  // namespace millrace
