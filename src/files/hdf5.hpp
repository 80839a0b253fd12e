// The little of HDF5 that millrace uses, with handles that close themselves and errors thrown.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "files/growing_file.hpp"
#include "files/pending_file.hpp"
#include "grid/box.hpp"

namespace millrace::inline files::hdf5 {

using Shape = std::vector<Index>;

// Chunks are near cubes, so that a plane across any axis lies in few. Compressed ones are shuffled
// and deflated, which every reader can undo.
enum class Storage { contiguous, chunked, compressed };

// Each file is written with its `checksum_of_contents` under this name.
inline constexpr const char* kContentsAttribute = "contents";

// A file, group or dataset. Copies share it.
class Object {
 public:
  explicit Object(std::int64_t id);

  void set(const std::string& attribute, double value) const;
  void set(const std::string& attribute, Index value) const;
  void set(const std::string& attribute, const std::string& value) const;
  // Nothing unless the attribute is a single number.
  std::optional<double> number(const std::string& attribute) const;
  // Nothing unless it is one text, as `set` writes it.
  std::optional<std::string> text(const std::string& attribute) const;

  // Of a file: the path of each link, and PATH@NAME for each attribute but kContentsAttribute.
  std::set<std::string> contents() const;
  // A double holds it exactly.
  Index checksum_of_contents() const;

  std::int64_t id() const { return *id_; }

 private:
  std::shared_ptr<const std::int64_t> id_;
};

// Read and written as doubles, whatever numbers it stores.
class Dataset : public Object {
 public:
  using Object::Object;

  Shape shape() const;
  bool holds_numbers() const;
  // `part` has a range for each axis.
  void write(const std::vector<Range>& part, const double* values) const;
  void read(const std::vector<Range>& part, double* values) const;
  std::vector<double> read_all() const;
  // For one that is stored in chunks, from another of the same shape.
  void fill_chunks_from(const Dataset& source) const;
  // Where its values lie in the file, one after another. It has no place until one is written.
  Index offset() const;
  // Whether it was made along an axis that grows, so that an Appender can lengthen it.
  bool can_grow() const;
  // Along its first axis.
  void lengthen(Index length) const;
};

// Whether a program has that HDF5 file open for writing, with locks or without, or died so.
bool may_be_open_for_writing(const Path& path);

class Reader : public Object {
 public:
  explicit Reader(const Path& path);
  std::optional<Dataset> find(const std::string& name) const;
  // The file and the path in it that `name` stands for, if it is an external link.
  std::optional<std::pair<Path, std::string>> external_link(const std::string& name) const;
  // The bytes that it uses. A crash may have left more in the file.
  Index size() const;
};

// A dataset of another file, and the part of a virtual dataset that it fills.
struct Source {
  Path file;  // from the folder of the virtual dataset's
  std::string dataset;
  std::vector<Range> part;
};

// Writes no dates, so that the same values give the same bytes. Groups are made as names need them.
class Writer : private PendingFile, public Object {
 public:
  enum class Numbers { real, single, whole };

  explicit Writer(const Path& path);

  // It is called with each dataset that is made from now on, and with its path.
  using Labeller = std::function<void(const Dataset&, const std::string&)>;
  void label_with(Labeller labeller) { labeller_ = std::move(labeller); }

  // An axis's coordinates: a dimension scale, as netCDF and xarray expect.
  Dataset axis(const std::string& name, std::span<const double> values,
               Numbers numbers = Numbers::real) const;
  // One that can be lengthened later, as can each dataset that has it as its first axis. Readers
  // then need HDF5 1.10.
  Dataset growing_axis(const std::string& name, std::span<const double> values) const;
  Dataset create(const std::string& name, const std::vector<Dataset>& axes,
                 Numbers numbers = Numbers::real, Storage storage = Storage::contiguous) const;
  Dataset add(const std::string& name, const std::vector<Dataset>& axes,
              std::span<const double> values, Numbers numbers = Numbers::real) const;
  // A read fails, in any program, if it needs a source that cannot be opened.
  void create_virtual(const std::string& name, const std::vector<Dataset>& axes,
                      const std::vector<Source>& sources, Numbers numbers = Numbers::real) const;
  // An external link, to `file` from this one's folder.
  void link(const std::string& name, const Path& file, const std::string& target) const;

  // Makes the file whole, and leaves the commit to the caller.
  PendingFile& close();
  // In place of that. The file appears under its name only now.
  void commit(const BeforeReplacing& before = {});

 private:
  Dataset create_plain(const std::string& name, const Shape& shape, Numbers numbers,
                       bool grows = false, Storage storage = Storage::contiguous) const;
  Dataset labelled(Dataset dataset, const std::string& name) const;

  Labeller labeller_;
};

// Lengthens the datasets of a file where it lies.
// Setting an attribute changes its value, so it must exist and be of that type.
class Appender : public Object {
 public:
  Appender(const Path& path, const std::shared_ptr<GrowingFile>& file);

  Dataset dataset(const std::string& name) const;
  // Gives the library's last bytes to the GrowingFile, which can then be committed.
  void close() const;
};

}  // namespace millrace::inline files::hdf5
