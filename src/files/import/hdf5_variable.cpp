#include "files/import/hdf5_variable.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <hdf5.h>
#include <hdf5_hl.h>
#include <lzf.h>
#include <strings.h>

#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "files/import/written.hpp"

namespace millrace::inline files {
namespace {

using hdf5::Object;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr H5Z_filter_t kLzf = 32000;
constexpr std::size_t kLargestChunkBytes = std::numeric_limits<unsigned>::max();
constexpr const char* kRewrite = "write it with gzip, LZF or no compression";

// h5py's own filter, whose third setting is the size of a chunk. Gives 0 on failure.
std::size_t expand_lzf(unsigned /*flags*/, std::size_t setting_count, const unsigned* settings,
                       std::size_t bytes, std::size_t* room, void** buffer) {
  for (std::size_t size = setting_count > 2 && settings[2] > 0 ? settings[2] : *room;
       size <= kLargestChunkBytes; size *= 2) {
    void* expanded = H5allocate_memory(size, false);
    if (expanded == nullptr) return 0;
    const unsigned made = lzf_decompress(*buffer, bytes, expanded, size);
    const bool needs_more_room = made == 0 && errno == E2BIG;
    if (made > 0) {
      std::swap(*buffer, expanded);
      *room = size;
    }
    H5free_memory(expanded);
    if (!needs_more_room) return made;
  }
  return 0;
}

void require_filters(const Object& creation, const std::string& name) {
  static const H5Z_class2_t lzf{H5Z_CLASS_T_VERS, kLzf, 0, 1, "lzf", nullptr, nullptr, expand_lzf};
  H5Zregister(&lzf);
  for (int place = 0; place < H5Pget_nfilters(creation.id()); ++place) {
    std::array<char, 40> title{};
    const H5Z_filter_t filter = H5Pget_filter2(creation.id(), place, nullptr, nullptr, nullptr,
                                               title.size(), title.data(), nullptr);
    if (H5Zfilter_avail(filter) <= 0)
      fail("{} is compressed with HDF5's filter {} ({}), which millrace lacks; {}", name, filter,
           title[0] != 0 ? title.data() : "unnamed", kRewrite);
  }
}

std::vector<double> numbers_of(const Object& owner, const std::string& name, const char* key) {
  if (H5Aexists(owner.id(), key) <= 0) return {};
  const Object attribute(H5Aopen(owner.id(), key, H5P_DEFAULT));
  const Object space(H5Aget_space(attribute.id()));
  std::vector<double> values(std::max<Index>(H5Sget_simple_extent_npoints(space.id()), 0));
  if (values.empty() || H5Aread(attribute.id(), H5T_NATIVE_DOUBLE, values.data()) < 0)
    fail("the attribute {} of {} must be a number", key, name);
  return values;
}

// The path of the first dimension scale on that axis.
std::string scale_on(const Object& dataset, unsigned axis) {
  std::array<char, 256> path{};
  if (H5Aexists(dataset.id(), "DIMENSION_LIST") > 0)
    H5DSiterate_scales(
        dataset.id(), axis, nullptr,
        [](hid_t, unsigned, hid_t scale, void* into) {
          auto& found = *static_cast<decltype(path)*>(into);
          H5Iget_name(scale, found.data(), found.size());
          return herr_t{1};
        },
        &path);
  return path.data();
}

// netCDF stores a dimension that has no coordinates as an empty dataset.
bool is_bare_dimension(const Object& dataset) {
  std::array<char, 80> title{};
  return H5DSis_scale(dataset.id()) > 0 &&
         H5DSget_scale_name(dataset.id(), title.data(), title.size()) > 0 &&
         std::string_view(title.data()).starts_with("This is a netCDF dimension but not");
}

hdf5::Dataset open_dataset(const hdf5::Reader& file, const std::string& name) {
  if (const auto dataset = file.find(name)) return *dataset;
  if (file.number("parts")) fail("one of its parts is missing, cut short, or of another step");
  try {  // again, for the cause
    return hdf5::Dataset(H5Dopen2(file.id(), name.c_str(), H5P_DEFAULT));
  } catch (const std::runtime_error& error) {
    if (std::string_view(error.what()).find("bad version number") == std::string_view::npos)
      fail("{} cannot be opened as a dataset ({})", name, error.what());
    fail(
        "{} is stored in a format that is newer than HDF5 {}.{}, as HDF5 2 writes compressed data "
        "with libver=\"latest\". Write it without libver or without compression, or convert it "
        "with that HDF5's `h5repack -l CONTI -f NONE`",
        name, H5_VERS_MAJOR, H5_VERS_MINOR);
  }
}

}  // namespace

void require_no_pipe(const Path& path) {
  if (std::filesystem::is_other(path)) fail("it is a pipe or a device; write it to a file first");
}

hdf5::Reader open_hdf5(const Path& path) {
  require_no_pipe(path);
  try {
    return hdf5::Reader(path);
  } catch (const std::runtime_error& error) {
    std::string start(6, '\0');
    if (const File file(path, O_RDONLY); file.size() >= std::ssize(start))
      file.read_at(0, writable_bytes_of(std::span(start)));
    if (start.starts_with("CDF")) fail("it is a netCDF-3 file; convert it with `nccopy -k nc4`");
    if (start == "MATLAB") fail("it is a MATLAB file that is not HDF5; save it with -v7.3");
    fail("it cannot be opened as an HDF5 file ({})", error.what());
  }
}

std::optional<Index> direction_of(const std::string& name) {
  static const std::regex words("[A-Z]?[a-z]+|[A-Z]+");
  static const std::regex lettered(
      "(?:[a-w]|dim|num|grid|mesh|cell|face|node|edge|cent(?:re|er)|coord|pos|axis|ind|idx|index)?"
      "([xyz])(?:[a-z]{0,2}$|cell|face|node|edge|cent|coord|pos|axis|ind|idx|dim|grid|mid|lev|stag)"
      "[a-z]*|(wall|normal)[a-z]*|(span)[a-z]*|(stream)[a-z]*",
      std::regex::icase);
  static const std::regex of_any_axis("ax(?:[ie]s)?", std::regex::icase);
  static const std::regex across_the_stream("cross[^a-z]*stream", std::regex::icase);
  const std::string rest = std::regex_replace(name, across_the_stream, "_cross");
  std::set<Index> directions;
  for (std::sregex_token_iterator word(rest.begin(), rest.end(), words), end; word != end; ++word) {
    std::smatch found;
    if (std::regex_match(word->first, word->second, of_any_axis) ||
        !std::regex_match(word->first, word->second, found, lettered))
      continue;
    if (found[1].matched)
      directions.insert(
          std::string_view("yzx").find(static_cast<char>(std::tolower(*found[1].first))));
    for (const Index direction : {0, 1, 2})
      if (found[direction + 2].matched) directions.insert(direction);
  }
  return directions.size() == 1 ? std::optional(*directions.begin()) : std::nullopt;
}

std::optional<Hdf5Variable> Hdf5Variable::find(const hdf5::Reader& file, const std::string& name) {
  if (H5Lexists(file.id(), name.c_str(), H5P_DEFAULT) <= 0) return std::nullopt;
  const hdf5::Dataset dataset = open_dataset(file, name);
  if (is_bare_dimension(dataset)) return std::nullopt;
  return Hdf5Variable(dataset, name);
}

Hdf5Variable::Hdf5Variable(hdf5::Dataset dataset, std::string name)
    : dataset_(std::move(dataset)),
      name_(std::move(name)),
      creation_(H5Dget_create_plist(dataset_.id())),
      stored_shape_(dataset_.shape()),
      lowest_(-kInfinity),
      highest_(kInfinity) {
  if (!dataset_.holds_numbers()) fail("\"{}\" must hold real numbers", name_);
  require_filters(creation_, name_);
  std::vector<hsize_t> chunk(stored_shape_.size());
  if (H5Pget_layout(creation_.id()) == H5D_CHUNKED)
    H5Pget_chunk(creation_.id(), static_cast<int>(chunk.size()), chunk.data());
  for (unsigned axis = 0; axis < stored_shape_.size(); ++axis) {
    if (stored_shape_[axis] == 1) continue;
    std::array<char, 80> label{};
    H5DSget_label(dataset_.id(), axis, label.data(), label.size());
    const std::string scale = scale_on(dataset_, axis);
    axes_.push_back({stored_shape_[axis], static_cast<Index>(chunk[axis]),
                     label[0] != 0 ? label.data() : Path(scale).filename().string(), scale});
  }
  read_signedness();
  read_conventions();
}

void Hdf5Variable::read_signedness() {
  const Object type(H5Dget_type(dataset_.id()));
  if (H5Tget_class(type.id()) != H5T_INTEGER || H5Aexists(dataset_.id(), "_Unsigned") <= 0) return;
  const std::string word = dataset_.text("_Unsigned").value_or("");
  const bool is_unsigned = strcasecmp(word.c_str(), "true") == 0;
  if (!is_unsigned && strcasecmp(word.c_str(), "false") != 0)
    fail("the attribute _Unsigned of {} must be \"true\" or \"false\"", name_);
  wrap_ = std::ldexp(1, static_cast<int>(H5Tget_precision(type.id())));
  first_ = is_unsigned ? 0 : -wrap_ / 2;
}

// Those of CF, in which the marks of missing values apply before unpacking.
void Hdf5Variable::read_conventions() {
  const auto take = [&](const char* key, double& first, double& last) {
    if (const auto values = numbers_of(dataset_, name_, key); !values.empty()) {
      first = values.front();
      last = values.back();
    }
  };
  take("scale_factor", factor_, factor_);
  take("add_offset", offset_, offset_);
  take("valid_range", lowest_, highest_);
  take("valid_min", lowest_, lowest_);
  take("valid_max", highest_, highest_);
  lowest_ = as_meant(lowest_);
  highest_ = as_meant(highest_);
  std::vector<double> marks = numbers_of(dataset_, name_, "missing_value");
  for (const double mark : numbers_of(dataset_, name_, "_FillValue")) marks.push_back(mark);
  if (double fill = 0;
      H5Pget_fill_value(creation_.id(), H5T_NATIVE_DOUBLE, &fill) >= 0 && fill != 0)
    marks.push_back(fill);
  for (double& mark : marks) mark = as_meant(mark);
  // The data may have less precision than the attribute.
  for (const double mark : marks)
    if (std::isfinite(mark)) missing_.insert(missing_.end(), {mark, static_cast<float>(mark)});
  std::ranges::sort(missing_);
  missing_.erase(std::unique(missing_.begin(), missing_.end()), missing_.end());
}

hdf5::Shape Hdf5Variable::shape() const {
  hdf5::Shape sizes;
  for (const Axis& axis : axes_) sizes.push_back(axis.size);
  return sizes;
}

void Hdf5Variable::require_written() const { files::require_written(dataset_, name_); }

// Another file holds the values of a virtual or external dataset, and has its own rule.
bool Hdf5Variable::fills_with_zeros() const {
  double fill = 0;
  H5D_fill_time_t when = H5D_FILL_TIME_NEVER;
  H5Pget_fill_value(creation_.id(), H5T_NATIVE_DOUBLE, &fill);
  H5Pget_fill_time(creation_.id(), &when);
  return fill == 0 || when == H5D_FILL_TIME_NEVER || H5Pget_layout(creation_.id()) == H5D_VIRTUAL ||
         H5Pget_external_count(creation_.id()) > 0;
}

void Hdf5Variable::read(const std::vector<Range>& part, std::span<double> values) const {
  std::vector<Range> stored;
  for (auto next = part.begin(); const Index size : stored_shape_)
    stored.push_back(size == 1 ? Range{0, 1} : *next++);
  dataset_.read(stored, values.data());
  if (wrap_ != 0)
    for (double& value : values) value = as_meant(value);
  if (!missing_.empty() || lowest_ > -kInfinity || highest_ < kInfinity)
    for (const double& value : values)
      if (value < lowest_ || value > highest_ || std::ranges::count(missing_, value) > 0)
        refuse_missing(part, &value - values.data(), value);
  if (factor_ != 1 || offset_ != 0)
    for (double& value : values) value = value * factor_ + offset_;
}

std::vector<double> Hdf5Variable::read_all() const {
  require_written();
  std::vector<Range> all;
  Index count = 1;
  for (const Axis& axis : axes_) {
    all.push_back({0, axis.size});
    count *= axis.size;
  }
  std::vector<double> values(count);
  read(all, values);
  return values;
}

void Hdf5Variable::refuse_missing(const std::vector<Range>& part, Index place, double value) const {
  std::vector<Index> indices(part.size());
  for (auto axis = std::ssize(part) - 1; axis >= 0; place /= part[axis--].size())
    indices[axis] = part[axis].begin + place % part[axis].size();
  fail(
      "{}[{}] is {}, which its _FillValue, missing_value or valid range marks as missing. If it is "
      "meant, write it without that mark or an HDF5 fill value",
      name_, fmt::join(indices, ", "), value);
}

}  // namespace millrace::inline files
