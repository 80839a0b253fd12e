#include "files/hdf5.hpp"

#include <fcntl.h>
#include <hdf5.h>
#include <hdf5_hl.h>

#include <functional>
#include <limits>
#include <numeric>

#include "base/bit_sum.hpp"
#include "base/error.hpp"
#include "base/file_lock.hpp"
#include "base/wrong_bits.hpp"
#include "files/hdf5_driver.hpp"

namespace millrace::inline files::hdf5 {
namespace {

static_assert(std::is_same_v<hid_t, std::int64_t>);

// The innermost error is the one that names the cause.
[[noreturn]] void throw_error() {
  const int system_error = errno;
  struct Cause {
    std::string text = "unknown error";
    hid_t kind = H5I_INVALID_HID;
  } cause;
  H5Ewalk2(
      H5E_DEFAULT, H5E_WALK_UPWARD,
      [](unsigned depth, const H5E_error2_t* error, void* found) {
        if (depth == 0 && error->desc != nullptr)
          *static_cast<Cause*>(found) = {error->desc, error->min_num};
        return herr_t{0};
      },
      &cause);
  if (cause.kind == H5E_WRITEERROR && system_error != 0)
    throw std::system_error(system_error, std::generic_category(), "cannot write an HDF5 file");
  // Writer::create_virtual has it fail so.
  if (cause.text.starts_with("normalization method"))
    fail(
        "one of its parts cannot be opened; the limit on open files, `ulimit -n`, must allow for "
        "all of them");
  fail("HDF5: {}", cause.text);
}

template <class Result>
Result checked(Result result) {
  if (result < 0) throw_error();
  return result;
}

void prepare_library() {
  // Its own clean-up at exit crashes on a file that could not be flushed.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

Object space_of(const Shape& shape) {
  const std::vector<hsize_t> sizes(shape.begin(), shape.end());
  return Object(H5Screate_simple(static_cast<int>(sizes.size()), sizes.data(), nullptr));
}

std::vector<Range> all_of(const Shape& shape) {
  std::vector<Range> part;
  for (const Index size : shape) part.push_back({0, size});
  return part;
}

struct Selection {
  Object in_memory, in_file;
};

Selection select(const Object& in_file, const std::vector<Range>& part) {
  if (part.empty()) return {in_file, in_file};  // a single number has no axes
  std::vector<hsize_t> starts, counts;
  for (const Range range : part) {
    starts.push_back(range.begin);
    counts.push_back(range.size());
  }
  checked(H5Sselect_hyperslab(in_file.id(), H5S_SELECT_SET, starts.data(), nullptr, counts.data(),
                              nullptr));
  return {space_of({counts.begin(), counts.end()}), in_file};
}

Selection select(const Dataset& dataset, const std::vector<Range>& part) {
  return select(Object(H5Dget_space(dataset.id())), part);
}

Object link_with_groups() {
  Object link(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_create_intermediate_group(link.id(), 1));
  return link;
}

Object undated_creation() {
  Object creation(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_obj_track_times(creation.id(), false));
  return creation;
}

Object virtual_creation(const Shape& shape, const std::vector<Source>& sources, hid_t type,
                        double fill) {
  Object creation = undated_creation();
  for (const auto& [file, dataset, part] : sources) {
    const auto [whole_source, filled] = select(space_of(shape), part);
    checked(H5Pset_virtual(creation.id(), filled.id(), file.c_str(), dataset.c_str(),
                           whole_source.id()));
  }
  checked(H5Pset_fill_value(creation.id(), type, &fill));
  return creation;
}

Dataset create_dataset(const Object& file, const std::string& name, hid_t type, const Object& space,
                       const Object& creation) {
  return Dataset(H5Dcreate2(file.id(), name.c_str(), type, space.id(), link_with_groups().id(),
                            creation.id(), H5P_DEFAULT));
}

// A reader fetches whole chunks, so they are small, and hold whole lines.
std::vector<hsize_t> chunk_for(const Shape& shape) {
  constexpr Index kValues = 8192;
  std::vector<hsize_t> chunk(shape.size());
  Index left = kValues;
  for (std::size_t axis = shape.size() - 1; axis > 0; --axis) {
    const Index size =
        axis + 1 == shape.size() ? shape[axis] : ceil_div(shape[axis], ceil_div(shape[axis], left));
    chunk[axis] = size;
    left = std::max<Index>(left / size, 1);
  }
  chunk[0] = left;
  return chunk;
}

// The format of 1.10 indexes the chunks by an array that only ever gains entries. The older one has
// a tree, which moves them.
Dataset create_growing(const Object& file, const std::string& name, hid_t type,
                       const Shape& shape) {
  const std::vector<hsize_t> sizes(shape.begin(), shape.end()), chunk = chunk_for(shape);
  std::vector<hsize_t> most = sizes;
  most.front() = H5S_UNLIMITED;
  const auto rank = static_cast<int>(shape.size());
  const Object creation = undated_creation();
  checked(H5Pset_chunk(creation.id(), rank, chunk.data()));
  checked(H5Fset_libver_bounds(file.id(), H5F_LIBVER_V110, H5F_LIBVER_V110));
  return create_dataset(file, name, type, Object(H5Screate_simple(rank, sizes.data(), most.data())),
                        creation);
}

hid_t type_of(Writer::Numbers numbers) {
  using enum Writer::Numbers;
  return numbers == whole ? H5T_STD_I64LE : numbers == single ? H5T_IEEE_F32LE : H5T_IEEE_F64LE;
}

// A chunk at an edge takes a whole one's room, so they are as even as can be.
Object creation_for(const Shape& shape, Storage storage) {
  constexpr Index kLongestEdge = 32;
  constexpr unsigned kQuickestDeflation = 1;
  Object creation = undated_creation();
  if (storage == Storage::contiguous) return creation;
  std::vector<hsize_t> chunk;
  for (const Index size : shape) chunk.push_back(ceil_div(size, ceil_div(size, kLongestEdge)));
  checked(H5Pset_chunk(creation.id(), static_cast<int>(chunk.size()), chunk.data()));
  if (storage == Storage::chunked) return creation;
  checked(H5Pset_shuffle(creation.id()));
  checked(H5Pset_deflate(creation.id(), kQuickestDeflation));
  return creation;
}

Shape shape_of(const std::vector<Dataset>& axes) {
  Shape shape;
  for (const Dataset& axis : axes) shape.push_back(axis.shape().front());
  return shape;
}

Dataset as_axis(Dataset dataset, const std::string& name, std::span<const double> values) {
  dataset.write({{0, std::ssize(values)}}, values.data());
  checked(H5DSset_scale(dataset.id(), Path(name).filename().c_str()));
  return dataset;
}

Dataset with_axes(Dataset dataset, const std::vector<Dataset>& axes) {
  for (unsigned axis = 0; axis < axes.size(); ++axis)
    checked(H5DSattach_scale(dataset.id(), axes[axis].id(), axis));
  return dataset;
}

void set_attribute(const Object& owner, const std::string& name, hid_t type, const void* value) {
  const Object space(H5Screate(H5S_SCALAR));
  const Object attribute(
      checked(H5Aexists(owner.id(), name.c_str())) > 0
          ? H5Aopen(owner.id(), name.c_str(), H5P_DEFAULT)
          : H5Acreate2(owner.id(), name.c_str(), type, space.id(), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute.id(), type, value));
}

// The library's own locks fail on file systems that have none, and no writer here shares a name.
Object access_without_locks() {
  prepare_library();
  Object access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_file_locking(access.id(), false, true));
  return access;
}

hid_t open_file(const Path& path) {
  if (!try_lock(File(path, O_RDONLY), Lock::shared))
    fail("another program has it open for writing; close it there first");
  const Object access = access_without_locks();
  return checked(H5Fopen(path.c_str(), H5F_ACC_RDONLY, access.id()));
}

// Small writes would wait in these buffers until their dataset closes, where a failure is lost.
void write_at_once(const Object& access) {
  checked(H5Pset_sieve_buf_size(access.id(), 0));
  checked(H5Pset_cache(access.id(), 0, 0, 0, 0));
}

hid_t open_growing(const Path& path, const std::shared_ptr<GrowingFile>& file) {
  const Object access = access_without_locks();
  write_at_once(access);
  checked(use_growing_file(access, file));
  return checked(H5Fopen(path.c_str(), H5F_ACC_RDWR, access.id()));
}

hid_t create_file(const Path& path) {
  const Object access = access_without_locks();
  write_at_once(access);
  checked(H5Pset_fclose_degree(access.id(), H5F_CLOSE_STRONG));  // which closes its datasets too
  return checked(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access.id()));
}

}  // namespace

Object::Object(std::int64_t id)
    : id_(new hid_t(checked(id)), [](const hid_t* owned) {
        H5Idec_ref(*owned);
        delete owned;
      }) {}

void Object::set(const std::string& attribute, double value) const {
  set_attribute(*this, attribute, H5T_NATIVE_DOUBLE, &value);
}

void Object::set(const std::string& attribute, Index value) const {
  set_attribute(*this, attribute, H5T_NATIVE_INT64, &value);
}

void Object::set(const std::string& attribute, const std::string& value) const {
  const Object type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type.id(), H5T_VARIABLE));
  checked(H5Tset_cset(type.id(), H5T_CSET_UTF8));
  const char* text = value.c_str();
  set_attribute(*this, attribute, type.id(), &text);
}

std::optional<double> Object::number(const std::string& attribute) const {
  if (checked(H5Aexists(id(), attribute.c_str())) == 0) return std::nullopt;
  const Object opened(H5Aopen(id(), attribute.c_str(), H5P_DEFAULT));
  double value = 0;
  if (H5Sget_simple_extent_npoints(Object(H5Aget_space(opened.id())).id()) != 1 ||
      H5Aread(opened.id(), H5T_NATIVE_DOUBLE, &value) < 0)
    return std::nullopt;
  return value;
}

std::optional<std::string> Object::text(const std::string& attribute) const {
  if (checked(H5Aexists(id(), attribute.c_str())) == 0) return std::nullopt;
  const Object opened(H5Aopen(id(), attribute.c_str(), H5P_DEFAULT));
  const Object type(H5Aget_type(opened.id()));
  if (H5Sget_simple_extent_npoints(Object(H5Aget_space(opened.id())).id()) != 1 ||
      H5Tget_class(type.id()) != H5T_STRING)
    return std::nullopt;
  // As netCDF and MATLAB write them.
  if (H5Tis_variable_str(type.id()) <= 0) {
    std::string padded(H5Tget_size(type.id()), '\0');
    checked(H5Aread(opened.id(), type.id(), padded.data()));
    return padded.substr(0, padded.find('\0'));
  }
  char* read = nullptr;
  if (H5Aread(opened.id(), type.id(), &read) < 0 || read == nullptr) return std::nullopt;
  const std::unique_ptr<char, decltype(&H5free_memory)> owned(read, H5free_memory);
  return owned.get();
}

std::set<std::string> Object::contents() const {
  struct Found {
    std::set<std::string> names;
    std::vector<std::string> owners{"."};  // of attributes
    std::string prefix;
  } found;
  const auto add_link = [](hid_t, const char* name, const H5L_info_t* link, void* into) {
    static_cast<Found*>(into)->names.insert(name);
    if (link->type == H5L_TYPE_HARD) static_cast<Found*>(into)->owners.emplace_back(name);
    return herr_t{0};
  };
  const auto add_attribute = [](hid_t, const char* name, const H5A_info_t*, void* into) {
    static_cast<Found*>(into)->names.insert(static_cast<Found*>(into)->prefix + name);
    return herr_t{0};
  };
  checked(H5Lvisit(id(), H5_INDEX_NAME, H5_ITER_NATIVE, add_link, &found));
  for (const std::string& owner : found.owners) {
    found.prefix = owner == "." ? "@" : owner + "@";
    checked(H5Aiterate_by_name(id(), owner.c_str(), H5_INDEX_NAME, H5_ITER_NATIVE, nullptr,
                               add_attribute, &found, H5P_DEFAULT));
  }
  found.names.erase(std::string("@") + kContentsAttribute);
  return std::move(found.names);
}

Index Object::checksum_of_contents() const {
  std::string listing;
  for (const std::string& name : contents()) listing.append(name).push_back('\0');
  return static_cast<Index>(checksum(bytes_of(listing)) >> 11);
}

Shape Dataset::shape() const {
  const Object space(H5Dget_space(id()));
  std::vector<hsize_t> sizes(checked(H5Sget_simple_extent_ndims(space.id())));
  checked(H5Sget_simple_extent_dims(space.id(), sizes.data(), nullptr));
  return {sizes.begin(), sizes.end()};
}

bool Dataset::holds_numbers() const {
  const H5T_class_t kind = H5Tget_class(Object(H5Dget_type(id())).id());
  return kind == H5T_FLOAT || kind == H5T_INTEGER;
}

void Dataset::write(const std::vector<Range>& part, const double* values) const {
  const auto [in_memory, in_file] = select(*this, part);
  checked(H5Dwrite(id(), H5T_NATIVE_DOUBLE, in_memory.id(), in_file.id(), H5P_DEFAULT, values));
}

void Dataset::read(const std::vector<Range>& part, double* values) const {
  const auto [in_memory, in_file] = select(*this, part);
  checked(H5Dread(id(), H5T_NATIVE_DOUBLE, in_memory.id(), in_file.id(), H5P_DEFAULT, values));
}

std::vector<double> Dataset::read_all() const {
  const Shape sizes = shape();
  std::vector<double> values(
      std::accumulate(sizes.begin(), sizes.end(), Index{1}, std::multiplies()));
  read(all_of(sizes), values.data());
  return values;
}

// A bar of chunks at a time, which is whole along all but the first two axes.
void Dataset::fill_chunks_from(const Dataset& source) const {
  const Shape sizes = shape();
  std::vector<hsize_t> chunk(sizes.size());
  checked(H5Pget_chunk(Object(H5Dget_create_plist(id())).id(), static_cast<int>(chunk.size()),
                       chunk.data()));
  const Shape bar(chunk.begin(), chunk.begin() + 2);
  std::vector<double> values(
      std::accumulate(sizes.begin() + 2, sizes.end(), bar[0] * bar[1], std::multiplies()));
  std::vector<Range> part = all_of(sizes);
  const auto for_each_bar = [&](const auto& body) {
    for (Index first = 0; first < sizes[0]; first += bar[0])
      for (Index second = 0; second < sizes[1]; second += bar[1]) {
        part[0] = {first, std::min(first + bar[0], sizes[0])};
        part[1] = {second, std::min(second + bar[1], sizes[1])};
        source.read(part, values.data());
        body();
      }
  };
  for_each_bar([&] { write(part, values.data()); });
  // The values wait in the library's buffers too, so they are read back.
  for_each_bar([&] {
    const BitSum<double> sum = bit_sum(values);
    read(part, values.data());
    require_same_sum(bit_sum(values), sum, "a field that was being stored in chunks");
  });
}

Index Dataset::offset() const { return checked(static_cast<Index>(H5Dget_offset(id()))); }

bool Dataset::can_grow() const {
  H5D_chunk_index_t index{};
  return H5Pget_layout(Object(H5Dget_create_plist(id())).id()) == H5D_CHUNKED &&
         H5Dget_chunk_index_type(id(), &index) >= 0 && index == H5D_CHUNK_IDX_EARRAY;
}

void Dataset::lengthen(Index length) const {
  const Shape old = shape();
  std::vector<hsize_t> sizes(old.begin(), old.end());
  sizes.front() = length;
  checked(H5Dset_extent(id(), sizes.data()));
}

// The library marks the superblock for as long as it may write, and offers no way to read the mark.
bool may_be_open_for_writing(const Path& path) {
  constexpr std::size_t kVersion = 8, kFlagsBeforeVersion2 = 20, kFlags = 11;
  const File file(path, O_RDONLY);
  if (!try_lock(file, Lock::shared)) return true;
  std::array<std::uint8_t, kFlagsBeforeVersion2 + 1> head{};
  if (file.size() < std::ssize(head)) return false;
  file.read_at(0, head);
  return text_of(head).starts_with("\211HDF") &&
         (head[head[kVersion] < 2 ? kFlagsBeforeVersion2 : kFlags] & 1) != 0;
}

Reader::Reader(const Path& path) : Object(open_file(path)) {}

std::optional<Dataset> Reader::find(const std::string& name) const {
  // A link may lead back into this file, which cannot be opened both with locks and without.
  const Object access(H5Pcreate(H5P_DATASET_ACCESS));
  checked(H5Pset_elink_fapl(access.id(), access_without_locks().id()));
  const hid_t dataset = H5Dopen2(id(), name.c_str(), access.id());
  return dataset < 0 ? std::nullopt : std::optional<Dataset>(dataset);
}

std::optional<std::pair<Path, std::string>> Reader::external_link(const std::string& name) const {
  H5L_info_t link{};
  if (H5Lget_info(id(), name.c_str(), &link, H5P_DEFAULT) < 0 || link.type != H5L_TYPE_EXTERNAL)
    return std::nullopt;
  Bytes value(link.u.val_size);
  checked(H5Lget_val(id(), name.c_str(), value.data(), value.size(), H5P_DEFAULT));
  const char* file = nullptr;
  const char* target = nullptr;
  checked(H5Lunpack_elink_val(value.data(), value.size(), nullptr, &file, &target));
  return std::pair<Path, std::string>(file, target);
}

Index Reader::size() const {
  haddr_t end = 0;
  checked(H5Fget_eoa(id(), &end));
  return static_cast<Index>(end);
}

Writer::Writer(const Path& path) : PendingFile(path), Object(create_file(temporary())) {}

Dataset Writer::create_plain(const std::string& name, const Shape& shape, Numbers numbers,
                             bool grows, Storage storage) const {
  const hid_t type = type_of(numbers);
  return labelled(
      grows ? create_growing(*this, name, type, shape)
            : create_dataset(*this, name, type, space_of(shape), creation_for(shape, storage)),
      name);
}

Dataset Writer::labelled(Dataset dataset, const std::string& name) const {
  if (labeller_) labeller_(dataset, name);
  return dataset;
}

Dataset Writer::axis(const std::string& name, std::span<const double> values,
                     Numbers numbers) const {
  return as_axis(create_plain(name, {std::ssize(values)}, numbers), name, values);
}

Dataset Writer::growing_axis(const std::string& name, std::span<const double> values) const {
  return as_axis(create_plain(name, {std::ssize(values)}, Numbers::real, true), name, values);
}

Dataset Writer::create(const std::string& name, const std::vector<Dataset>& axes, Numbers numbers,
                       Storage storage) const {
  return with_axes(create_plain(name, shape_of(axes), numbers, axes.front().can_grow(), storage),
                   axes);
}

// Where HDF5 cannot open a source, it gives the fill value and no error. So the sources are joined
// in a second dataset, of a type of float that the library refuses to convert. Their own values go
// straight to the reader's type, and only a fill meets that refusal. The dataset that readers open
// is a view of it in a plain type. journal/missing-parts.md has the alternatives.
void Writer::create_virtual(const std::string& name, const std::vector<Dataset>& axes,
                            const std::vector<Source>& sources, Numbers numbers) const {
  using Limits = std::numeric_limits<double>;
  const Shape shape = shape_of(axes);
  const std::string joined = name + ".joined";
  const Object refused(H5Tcopy(H5T_NATIVE_DOUBLE));
  checked(H5Tset_norm(refused.id(), H5T_NORM_MSBSET));
  const Dataset hidden =
      create_dataset(*this, joined, refused.id(), space_of(shape),
                     virtual_creation(shape, sources, refused.id(), Limits::max()));
  // netCDF reads the fill value of every variable as it opens a file, and passes over this.
  checked(H5DSset_scale(hidden.id(), "This is a netCDF dimension but not a netCDF variable."));
  const Object view = virtual_creation(shape, {{".", joined, all_of(shape)}}, H5T_NATIVE_DOUBLE,
                                       Limits::quiet_NaN());
  with_axes(labelled(create_dataset(*this, name, type_of(numbers), space_of(shape), view), name),
            axes);
}

void Writer::link(const std::string& name, const Path& file, const std::string& target) const {
  checked(H5Lcreate_external(file.c_str(), target.c_str(), id(), name.c_str(),
                             link_with_groups().id(), H5P_DEFAULT));
}

Dataset Writer::add(const std::string& name, const std::vector<Dataset>& axes,
                    std::span<const double> values, Numbers numbers) const {
  Dataset dataset = create(name, axes, numbers);
  dataset.write(all_of(dataset.shape()), values.data());
  return dataset;
}

PendingFile& Writer::close() {
  set(kContentsAttribute, checksum_of_contents());
  checked(H5Fflush(id(), H5F_SCOPE_GLOBAL));
  // Closing can still shorten the file and rewrite its header, which no reader must see.
  checked(H5Fclose(id()));
  return *this;
}

void Writer::commit(const BeforeReplacing& before) { close().commit(before); }

Appender::Appender(const Path& path, const std::shared_ptr<GrowingFile>& file)
    : Object(open_growing(path, file)) {}

Dataset Appender::dataset(const std::string& name) const {
  return Dataset(H5Dopen2(id(), name.c_str(), H5P_DEFAULT));
}

void Appender::close() const {
  checked(H5Fflush(id(), H5F_SCOPE_GLOBAL));
  checked(H5Fclose(id()));
}

}  // namespace millrace::inline files::hdf5
