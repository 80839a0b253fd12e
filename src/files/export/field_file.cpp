// A field as HDF5, with XDMF for ParaView.
#include <bit>

#include "base/build.hpp"
#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "case/phases.hpp"
#include "files/drive_timing.hpp"
#include "files/export/additions.hpp"
#include "files/export/aligned_cells.hpp"
#include "files/export/field_arrays.hpp"
#include "files/export/field_parts.hpp"
#include "files/export/field_plan.hpp"
#include "files/export/timely_pressure.hpp"
#include "files/export/upper_wall.hpp"
#include "files/export/writers.hpp"
#include "files/export/xdmf.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBeingWritten = "a field that was being written";

// Where a variable's region lies in the file that is being filled.
struct Target {
  Box places;
  Index offset;
  bool is_single;

  // Returns the sum that the values have once they are written.
  WordSum write(File& file, Index first, std::span<const double> values) const {
    static_assert(std::endian::native == std::endian::little);
    if (is_single) {
      thread_local std::vector<float> rounded;
      rounded.assign(values.begin(), values.end());
      const ByteView bytes = bytes_of(std::span(rounded));
      file.write_at(offset + first * Index{sizeof(float)}, bytes);
      const WordSum written = word_sum(bytes);
      std::ranges::copy(values, rounded.begin());
      require_same_sum(written, word_sum(bytes), kBeingWritten);
    } else {
      file.write_at(offset + first * Index{sizeof(double)}, bytes_of(values));
    }
    return word_sum(values);
  }
};

// Copies the tile, plus `added`, in runs that are as long as the target allows.
void copy_tile(ArraySource& arrays, const std::string& name, const Tile& tile,
               const Selection& selection, double added, File& file, const Target& target) {
  const auto& [variable, region, source, places] = tile;
  // New pages for each tile would cost more than its copying.
  thread_local std::vector<double> values;
  values.resize(std::max<std::size_t>(values.size(), source.size()));
  const View read = View::packed(values.data(), source);
  WordSum sum = arrays.read_summed(name, read);  // of what has yet to be written
  std::vector<double> kept(places.x.size());
  double* next = values.data();
  for (Index j = source.y.begin; j < source.y.end; ++j)
    for (Index k = source.z.begin; k < source.z.end; ++k) {
      const std::span<const double> line(read.line(j, k), source.x.size());
      const bool is_kept = (j - source.y.begin) % selection.y_stride == 0 &&
                           (k - source.z.begin) % selection.z_stride == 0;
      if (is_kept)
        for (Index i = 0; i < std::ssize(kept); ++i) kept[i] = line[i * selection.x_stride] + added;
      sum -= word_sum(line);
      if (!is_kept) continue;
      sum += word_sum(kept);
      next = std::ranges::copy(kept, next).out;
    }

  const Box& all = target.places;
  const Index planes = places.z == all.z ? places.y.size() : 1;
  const Index run = planes * places.z.size() * places.x.size();
  for (Index j = 0; j < places.y.size(); j += planes) {
    const Index line =
        (places.y.begin + j - all.y.begin) * all.z.size() + places.z.begin - all.z.begin;
    sum -=
        target.write(file, line * all.x.size(), std::span(values).subspan(j / planes * run, run));
  }
  require_same_sum(sum, 0, kBeingWritten);
}

// What takes each stored variable to the walls' frame, and p to a mean of zero.
using Offsets = std::array<double, kMostVariables>;

void copy_centres(AlignedCells& cells, const FieldArray& array, const Tile& tile,
                  const Selection& selection, const Offsets& added, File& file,
                  const Target& target) {
  const auto& [variable, region, source, places] = tile;
  const Box& all = target.places;
  const Index width = std::ssize(array.variables);
  std::vector<double> run(places.y.size() * places.x.size() * width);
  for (Index place = places.z.begin; place < places.z.end; ++place) {
    const Index k = source.z.begin + (place - places.z.begin) * selection.z_stride;
    double* next = run.data();
    WordSum sum = 0;
    for (Index j = source.y.begin; j < source.y.end; j += selection.y_stride) {
      const double* const first = next;
      for (Index i = source.x.begin; i < source.x.end; i += selection.x_stride)
        for (const Variable own : array.variables)
          *next++ = cells.at_centre(own, j, k, i) + added[index_of(own)];
      sum += word_sum(std::span<const double>(first, next));
    }
    const Index line = (place - all.z.begin) * all.y.size() + places.y.begin - all.y.begin;
    require_same_sum(target.write(file, line * all.x.size() * width, run), sum, kBeingWritten);
  }
}

void reserve_room(const std::string& /*path*/, const hdf5::Dataset& dataset) {
  const double zero = 0;
  dataset.write({dataset.shape().size(), Range{0, 1}}, &zero);
}

const std::string& this_process() {
  static const std::string kName = to_hex(random_bytes(8));
  return kName;
}

// One field's export, whole or as one of its parts.
class FieldExport {
 public:
  FieldExport(const JobResults& job, const StoredDataset& save, const Path& path,
              const ExportOptions& options)
      : job_(job),
        save_(save),
        field_(save.header.field),
        observed_(observed_in(save)),
        path_(path),
        part_(options.part),
        aligned_(options.aligned),
        numbers_(options.single_precision ? Numbers::single : Numbers::real),
        storage_(options.storage),
        variables_(chosen_variables(options.variables, job.settings())),
        arrays_(arrays_in_a_field(variables_, job.settings(), aligned_)),
        selection_{options.box.value_or(field_.grid.cells()), options.stride[0], options.stride[1],
                   options.stride[2]},
        facts_{kFileFormat, field_, save.header.scalars.at("simulation"), selection_.box,
               options.stride} {
    if (aligned_) facts_.push_back("aligned");
    if (observed_.p_weight != 0) facts_.push_back(observed_.p_weight);
    if (is_single()) facts_.push_back("single");
    if (storage_ != hdf5::Storage::contiguous) facts_.push_back(static_cast<Index>(storage_));
    if (!has_all_variables()) facts_.push_back(names_of_variables());
    if (!part_) return;
    facts_.insert(facts_.end(), {save.blocks, part_->count});
    // A part must fit those that an earlier release has written of this very field.
    const bool names_parts = !has_identity(path);
    if (names_parts) facts_.push_back("named parts");
    parts_.emplace(path, part_->count, fmt::format("step_{}_{:014x}", field_.step, identity()),
                   names_parts);
  }

  void write(const FolderLock& lock, const Additions& additions) const {
    const Path path = part_ ? parts_->path_of(part_->number) : path_;
    const Path xdmf = Path(path_).replace_extension(".xdmf");
    // The parts share the XDMF file, so each needs a stamp of its own.
    const Path stamp = part_ ? parts_->stamp_of(part_->number) : xdmf;
    if (lock.user().moves || !is_current(path, stamp)) write_values(path, lock, additions);
    lock.require_held();
    if (part_) {
      create_folders(stamp.parent_path());
      write_file_durably(stamp, {});
      write_index(lock, additions);
    }
    const Path written = lock.unfinished() / xdmf.filename();
    write_file_durably(written,
                       bytes_of(xdmf_of(path_, selection_.written(), field_.time, aligned_)));
    additions(xdmf, written);
    move_into_place(written, xdmf);
    FieldParts::remove_others(path_, part_ ? part_->count : 0, additions);
  }

  // It depends on no date or job number, so that the same results give the same bytes. A double
  // holds it exactly.
  Index identity() const { return static_cast<Index>(checksum(Json::to_cbor(facts_)) >> 11); }

 private:
  using Axes = std::map<std::string, std::vector<hdf5::Dataset>>;  // by array
  using Targets = std::vector<Target>;                             // by array

  using Numbers = hdf5::Writer::Numbers;

  bool is_single() const { return numbers_ == Numbers::single; }
  bool has_all_variables() const { return variables_ == variables_of(job_.settings()); }
  std::string names_of_variables() const {
    std::string names;
    for (const Variable variable : variables_)
      names += (names.empty() ? "" : " ") + name_of(variable, job_.settings());
    return names;
  }

  bool has_identity(const Path& path) const {
    return attribute_of(path, "identity") == static_cast<double>(identity());
  }

  // The stamp is written after it, so a file that is newer has been changed since.
  bool is_current(const Path& path, const Path& stamp) const {
    std::error_code missing;  // which gives the earliest date
    return has_identity(path) &&
           (!part_ || attribute_of(path, "part") == static_cast<double>(part_->number)) &&
           fs::last_write_time(path, missing) <= fs::last_write_time(stamp, missing);
  }

  // Several parts may share the folder, so each makes the files that all write in its own.
  static void move_into_place(const Path& written, const Path& path) {
    fs::rename(written, path);
    sync_folder(fs::absolute(path).parent_path());
  }

  void set_attributes(hdf5::Writer& file) const {
    describe(file, job_);
    file.set("step", field_.step.value);
    file.set("time", field_.time);
    file.set("whole_field", Index{selection_.written() == field_.grid.cells()});
    file.set("aligned", Index{aligned_});
    file.set("identity", identity());
    std::string scalars;
    for (const ScalarSettings& scalar : job_.settings().scalars)
      scalars += (scalars.empty() ? "" : " ") + scalar.name;
    if (!scalars.empty()) file.set("scalars", scalars);
    if (!has_all_variables()) file.set("chosen_variables", names_of_variables());
    if (is_single()) file.set("single_precision", Index{1});
    if (part_) file.set("parts", part_->count);
  }

  void add_timings(const hdf5::Writer& file) const {
    if (selection_.written() != field_.grid.cells()) return;
    std::optional<hdf5::Dataset> entries;
    for (const TimedDrive& drive : kTimedDrives)
      if (const std::optional<Timing> timing = drive.timing_in(job_.settings())) {
        if (!entries) entries = file.axis(kTimingAxis, std::array{0.0, 1.0, 2.0}, Numbers::whole);
        file.add(drive.variable, {*entries}, *timing);
      }
  }

  Axes add_axes(const hdf5::Writer& file, const std::string& group, const Box& region) const {
    const Grid& grid = field_.grid;
    const Box box = selection_.source_of(region);
    const double moved = aligned_ ? 0 : first_x_at(job_.settings(), field_.time);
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
    std::map<std::string, hdf5::Dataset> scales{
        {"x", along_x("x", moved + grid.dx() / 2)},
        {"y", file.axis(group + "y", centre_heights(grid, box.y, selection_.y_stride))},
        {"z", along_z("z", grid.dz() / 2)},
        {"x_face", along_x("x_face", moved)},
        {"y_face", file.axis(group + "y_face", faces)},
        {"z_face", along_z("z_face", 0)}};
    Axes axes;
    for (const FieldArray& array : arrays_) {
      if (array.variables.size() > 1)
        scales.emplace("component",
                       file.axis(group + "component", std::array{0.0, 1.0, 2.0}, Numbers::whole));
      for (const std::string& axis : array.axes()) axes[array.name].push_back(scales.at(axis));
    }
    return axes;
  }

  std::string group_of(Index region) const { return part_ ? FieldParts::group_of(region) : ""; }

  // Everything but the arrays' values, for which it calls `fill` with each one's path.
  void lay_out(const Path& path, const std::vector<Box>& regions, hdf5::Storage storage,
               const std::function<void(const std::string&, const hdf5::Dataset&)>& fill) const {
    hdf5::Writer file(path);
    set_attributes(file);
    if (part_) {
      file.set("part", part_->number);
      parts_->link_part(file, part_->number);
    } else {
      add_timings(file);
    }
    for (Index region = 0; region < std::ssize(regions); ++region)
      for (const auto& [name, axes] : add_axes(file, group_of(region), regions[region]))
        fill(group_of(region) + name,
             file.create(group_of(region) + name, axes, numbers_, storage));
    file.commit();
  }

  // The library is for one thread, so the values are written past it, several tiles at once.
  void write_values(const Path& path, const FolderLock& lock, const Additions& additions) const {
    const std::vector<Box> regions = regions_of(part_.value_or(Part{}), selection_, save_.blocks);
    Json facts{identity(), build_id(), save_.blocks};
    for (const char* key : {"job", "submitted", "case", "build"})
      facts.push_back(job_.status().value(key, Json()));
    if (lock.user().moves) facts.push_back(this_process());
    ResumableFile file(lock, path_.filename(), path, checksum(Json::to_cbor(facts)),
                       [&](const Path& partial) {
                         lay_out(partial, regions, hdf5::Storage::contiguous, reserve_room);
                       });

    std::vector<Targets> targets(regions.size());
    for (Index region = 0; region < std::ssize(regions); ++region)
      for (const hdf5::Reader laid_out(file.partial_path()); const FieldArray& array : arrays_)
        targets[region].push_back({array.places(selection_, regions[region]),
                                   laid_out.find(group_of(region) + array.name).value().offset(),
                                   is_single()});
    Offsets added{};
    added[index_of(Variable::u)] = field_.frame_velocity;
    added[index_of(Variable::p)] = -observed_.mean_pressure;
    std::vector<Tile> tiles =
        tiles_of(regions, selection_, save_.blocks,
                 aligned_ ? std::vector{Variable::v, Variable::p} : variables_);
    // A tile of p then stands for all the arrays in its cells, so that each is fetched once.
    if (aligned_)
      std::erase_if(tiles, [&](const Tile& tile) {
        return tile.variable != Variable::p && tile.places.y.begin < regions[tile.region].y.end;
      });
    file.fill(std::ssize(tiles), save_.readers, [&](Index index, File& partial) {
      write_tile(tiles[index], added, partial, targets[tiles[index].region]);
    });
    // Tiles come in any order and shape, whereas a chunk is written whole.
    if (storage_ != hdf5::Storage::contiguous)
      file.rewrite([&](const Path& rewritten) {
        const hdf5::Reader filled(file.partial_path());
        lay_out(rewritten, regions, storage_, [&](const std::string& name, const auto& dataset) {
          dataset.fill_chunks_from(filled.find(name).value());
        });
      });
    file.commit(additions);
  }

  void write_tile(const Tile& tile, const Offsets& added, File& file,
                  const Targets& targets) const {
    const auto copy = [&](ArraySource& from, Variable variable) {
      const auto chosen = std::ranges::find(variables_, variable);
      if (chosen == variables_.end()) return;
      copy_tile(from, array_of(variable, job_.settings()),
                {variable, tile.region, tile.source, tile.places}, selection_,
                added[index_of(variable)], file, targets[chosen - variables_.begin()]);
    };
    TimelyPressure timely(*save_.arrays, observed_.p_weight);
    WithUpperWall stored(timely, job_.settings());
    if (!aligned_) return copy(stored, tile.variable);
    AlignedCells cells(stored, field_, job_.settings(), tile.source);
    if (tile.variable == Variable::p) {
      for (const Variable variable : variables_) copy(cells, variable);
      for (Index array = std::ssize(variables_); array < std::ssize(arrays_); ++array)
        copy_centres(cells, arrays_[array], tile, selection_, added, file, targets[array]);
    } else {
      copy(cells, tile.variable);
    }
    cells.verify();
  }

  void write_index(const FolderLock& lock, const Additions& additions) const {
    std::vector<std::vector<Box>> regions;
    for (Index number = 1; number <= part_->count; ++number)
      regions.push_back(regions_of({number, part_->count}, selection_, save_.blocks));
    const Path written = lock.unfinished() / path_.filename();
    hdf5::Writer file(written);
    set_attributes(file);
    add_timings(file);
    const Axes axes = add_axes(file, "", selection_.written());
    for (const FieldArray& array : arrays_) {
      std::vector<std::vector<std::vector<Range>>> boxes(regions.size());
      for (std::size_t part = 0; part < regions.size(); ++part)
        for (const Box& region : regions[part])
          boxes[part].push_back(array.ranges(array.places(selection_, region)));
      parts_->add_variable(file, array.name, axes.at(array.name), boxes, numbers_);
    }
    file.commit();
    additions(path_, written);
    move_into_place(written, path_);
  }

  const JobResults& job_;
  const StoredDataset& save_;
  const FieldInfo& field_;
  ObservedSummary observed_;
  Path path_;
  std::optional<Part> part_;
  bool aligned_;
  Numbers numbers_;
  hdf5::Storage storage_;
  std::vector<Variable> variables_;
  std::vector<FieldArray> arrays_;
  Selection selection_;
  Json facts_;  // that decide the values, and how they are cut
  std::optional<FieldParts> parts_;
};

}  // namespace

void write_field(const JobResults& job, const StoredDataset& save, const Path& path,
                 const ExportOptions& options, const FolderLock& lock, const Additions& additions) {
  FieldExport(job, save, path, options).write(lock, additions);
}

bool is_another_whole_field(JobResults& job, const DatasetId& save, const Path& path) {
  if (!is_whole_field(path)) return false;
  const hdf5::Reader file(path);
  const std::optional<double> identity = file.number("identity");
  const StoredDataset stored = job.open(save);
  const auto is_same = [&](hdf5::Storage storage) {
    const ExportOptions options{.aligned = file.number("aligned") == 1.0, .storage = storage};
    return identity == static_cast<double>(FieldExport(job, stored, path, options).identity());
  };
  using enum hdf5::Storage;
  return identity && std::ranges::none_of(std::array{contiguous, chunked, compressed}, is_same);
}

bool is_whole_field(const Path& path) {
  try {
    const hdf5::Reader file(path);
    return file.number("whole_field") == 1.0 && !file.number("parts") &&
           !file.text("chosen_variables") && !file.number("single_precision");
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace millrace::inline files
