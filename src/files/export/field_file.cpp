// A field as HDF5, with XDMF for ParaView.
#include <bit>

#include "base/build.hpp"
#include "base/json.hpp"
#include "files/export/field_parts.hpp"
#include "files/export/field_plan.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

// Where a variable's region lies in the file that is being filled.
struct Target {
  Box places;
  Index offset;
};

// Copies the tile, plus `added`, in runs that are as long as the target allows.
void copy_tile(ArraySource& arrays, const Tile& tile, const Selection& selection, double added,
               File& file, const Target& target) {
  static_assert(std::endian::native == std::endian::little);
  const auto& [variable, region, source, places] = tile;
  // New pages for each tile would cost more than its copying.
  thread_local std::vector<double> values;
  values.resize(std::max<std::size_t>(values.size(), source.size()));
  const View read = View::packed(values.data(), source);
  arrays.read(name_of(variable), read);
  double* kept = values.data();
  for (Index j = source.y.begin; j < source.y.end; ++j)
    for (Index k = source.z.begin; k < source.z.end; k += selection.z_stride)
      for (Index i = 0; i < source.x.size(); i += selection.x_stride)
        *kept++ = read.line(j, k)[i] + added;

  const Box& all = target.places;
  const Index planes = places.z == all.z ? places.y.size() : 1;
  const Index run = planes * places.z.size() * places.x.size();
  for (Index j = 0; j < places.y.size(); j += planes) {
    const Index line =
        (places.y.begin + j - all.y.begin) * all.z.size() + places.z.begin - all.z.begin;
    file.write_at(target.offset + line * all.x.size() * Index{sizeof(double)},
                  bytes_of(std::span(values).subspan(j / planes * run, run)));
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

// One field's export, whole or as one of its parts.
class FieldExport {
 public:
  FieldExport(const JobResults& job, const StoredDataset& save, const Path& path,
              const ExportOptions& options)
      : job_(job),
        save_(save),
        field_(save.header.field),
        path_(path),
        part_(options.part),
        selection_{options.box.value_or(field_.grid.cells()), options.stride[0], options.stride[1],
                   options.stride[2]},
        facts_{kFileFormat, field_, save.header.scalars.at("simulation"), selection_.box,
               options.stride} {
    if (!part_) return;
    facts_.insert(facts_.end(), {save.blocks, part_->count});
    parts_.emplace(path, part_->count, fmt::format("step_{}_{:014x}", field_.step, identity()));
  }

  void write(const UnfinishedFolder& unfinished) const {
    const Path path = part_ ? parts_->path_of(part_->number) : path_;
    const Path xdmf = Path(path_).replace_extension(".xdmf");
    FieldParts::remove_others(path_, part_ ? part_->count : 0);
    if (!is_current(path, xdmf)) write_values(path, unfinished);
    if (part_) write_index(unfinished);
    const Path written = unfinished.path() / xdmf.filename();
    write_file_durably(written,
                       bytes_of(xdmf_of(path_.filename(), selection_.written(), field_.time)));
    move_into_place(written, xdmf);
  }

 private:
  using Axes = std::map<Variable, std::vector<hdf5::Dataset>>;

  // It depends on no date or job number, so that the same results give the same bytes. A double
  // holds it exactly.
  Index identity() const { return static_cast<Index>(checksum(Json::to_cbor(facts_)) >> 11); }

  // The XDMF file is written last, so a file that is newer has been changed since.
  bool is_current(const Path& path, const Path& xdmf) const {
    try {
      const hdf5::Reader file(path);
      return fs::last_write_time(path) <= fs::last_write_time(xdmf) &&
             file.number("identity") == static_cast<double>(identity()) &&
             (!part_ || file.number("part") == static_cast<double>(part_->number));
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  // Several parts may share the folder, so each makes the files that all write in its own.
  static void move_into_place(const Path& written, const Path& path) {
    fs::rename(written, path);
    sync_folder(fs::absolute(path).parent_path());
  }

  void set_attributes(const hdf5::Writer& file) const {
    describe(file, job_);
    file.set("step", field_.step.value);
    file.set("time", field_.time);
    file.set("whole_field", Index{selection_.written() == field_.grid.cells()});
    file.set("identity", identity());
    if (part_) file.set("parts", part_->count);
  }

  Axes add_axes(const hdf5::Writer& file, const std::string& group, const Box& region) const {
    const Grid& grid = field_.grid;
    const Box box = selection_.source_of(region);
    const double moved = field_.frame_velocity * field_.time;
    std::vector<double> faces;
    for (Index j = box.y.begin; j < box.y.end; j += selection_.y_stride)
      faces.push_back(grid.y_faces[j]);
    if (selection_.places_of(Variable::v, region) != region)
      faces.push_back(grid.y_faces[selection_.top_face()]);
    const auto along_x = [&](const char* name, double origin) {
      return file.axis(group + name, evenly_spaced(origin, grid.dx(), box.x, selection_.x_stride));
    };
    const auto along_z = [&](const char* name, double origin) {
      return file.axis(group + name, evenly_spaced(origin, grid.dz(), box.z, selection_.z_stride));
    };
    const auto x = along_x("x", moved + grid.dx() / 2);
    const auto y = file.axis(group + "y", centre_heights(grid, box.y, selection_.y_stride));
    const auto z = along_z("z", grid.dz() / 2);
    const auto x_face = along_x("x_face", moved);
    const auto y_face = file.axis(group + "y_face", faces);
    const auto z_face = along_z("z_face", 0);
    return {{Variable::u, {y, z, x_face}},
            {Variable::v, {y_face, z, x}},
            {Variable::w, {y, z_face, x}},
            {Variable::p, {y, z, x}}};
  }

  std::string group_of(Index region) const { return part_ ? FieldParts::group_of(region) : ""; }

  // Everything but the values of the variables, for which it leaves room.
  void lay_out(const Path& path, const std::vector<Box>& regions) const {
    hdf5::Writer file(path);
    set_attributes(file);
    if (part_) {
      file.set("part", part_->number);
      parts_->link_part(file, part_->number);
    }
    const double zero = 0;
    for (Index region = 0; region < std::ssize(regions); ++region)
      for (const auto& [variable, axes] : add_axes(file, group_of(region), regions[region]))
        file.create(group_of(region) + name_of(variable), axes)
            .write({{0, 1}, {0, 1}, {0, 1}}, &zero);
    file.commit();
  }

  // The library is for one thread, so the values are written past it, several tiles at once.
  void write_values(const Path& path, const UnfinishedFolder& unfinished) const {
    const std::vector<Box> regions = regions_of(part_.value_or(Part{}), selection_, save_.blocks);
    Json facts{identity(), build_id(), save_.blocks};
    for (const char* key : {"job", "submitted", "case", "build"})
      facts.push_back(job_.status().value(key, Json()));
    ResumableFile file(unfinished, path_.filename(), path, checksum(Json::to_cbor(facts)),
                       [&](const Path& partial) { lay_out(partial, regions); });

    std::map<std::pair<Variable, Index>, Target> targets;
    for (Index region = 0; region < std::ssize(regions); ++region)
      for (const hdf5::Reader laid_out(file.partial_path()); const Variable variable : kVariables)
        targets[{variable, region}] = {
            selection_.places_of(variable, regions[region]),
            laid_out.find(group_of(region) + name_of(variable)).value().offset()};
    const double mean_pressure = observed_in(save_).mean_pressure;
    const std::vector<Tile> tiles = tiles_of(regions, selection_, save_.blocks, field_.grid.ny());
    file.fill(std::ssize(tiles), save_.readers, [&](Index index, File& partial) {
      const Tile& tile = tiles[index];
      const double added = tile.variable == Variable::u   ? field_.frame_velocity
                           : tile.variable == Variable::p ? -mean_pressure
                                                          : 0;
      copy_tile(*save_.arrays, tile, selection_, added, partial,
                targets.at({tile.variable, tile.region}));
    });
  }

  void write_index(const UnfinishedFolder& unfinished) const {
    std::vector<std::vector<Box>> regions;
    for (Index number = 1; number <= part_->count; ++number)
      regions.push_back(regions_of({number, part_->count}, selection_, save_.blocks));
    const Path written = unfinished.path() / path_.filename();
    hdf5::Writer file(written);
    set_attributes(file);
    for (const auto& [variable, axes] : add_axes(file, "", selection_.written())) {
      std::vector<std::vector<Box>> boxes = regions;
      for (std::vector<Box>& of_part : boxes)
        for (Box& box : of_part) box = selection_.places_of(variable, box);
      parts_->add_variable(file, name_of(variable), axes, boxes);
    }
    file.commit();
    move_into_place(written, path_);
  }

  const JobResults& job_;
  const StoredDataset& save_;
  const FieldInfo& field_;
  Path path_;
  std::optional<Part> part_;
  Selection selection_;
  Json facts_;  // that decide the values, and how they are cut
  std::optional<FieldParts> parts_;
};

}  // namespace

void write_field(const JobResults& job, const StoredDataset& save, const Path& path,
                 const ExportOptions& options, const UnfinishedFolder& unfinished) {
  FieldExport(job, save, path, options).write(unfinished);
}

}  // namespace millrace::inline files
