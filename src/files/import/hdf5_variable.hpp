// A dataset in a user's file, read as netCDF, xarray, h5py and MATLAB mean it.
#pragma once

#include "files/hdf5.hpp"

namespace millrace::inline files {

// To open one could wait for ever.
void require_no_pipe(const Path& path);

// Throws the cause, and how to convert a file of a kindred format.
hdf5::Reader open_hdf5(const Path& path);

// 0, 1 or 2 for a name with a word such as "y", "zface", "ix", "gridX" or "spanwise", and no word
// for another axis. "index", "axis_0", "cross_stream" and "phony_dim_0" have none.
std::optional<Index> direction_of(const std::string& name);

class Hdf5Variable {
 public:
  // An axis of the dataset. Those of length 1 are left out: a single time, or the rows of a vector.
  struct Axis {
    Index size = 0;
    Index chunk = 0;         // 0 unless the dataset is stored in chunks
    std::string name;        // empty if it has none
    std::string coordinate;  // the dataset that is attached to it, if any
  };

  // Nothing if the file has no such dataset. Throws the cause if it has one that cannot be read.
  static std::optional<Hdf5Variable> find(const hdf5::Reader& file, const std::string& name);

  const std::string& name() const { return name_; }
  const std::vector<Axis>& axes() const { return axes_; }
  hdf5::Shape shape() const;
  const hdf5::Shape& stored_shape() const { return stored_shape_; }  // with axes of length 1
  // Throws if its writer left any of it out. The library would give zeros there.
  void require_written() const;
  // Whether a part that was left out could read as 0, rather than as a fill value.
  bool fills_with_zeros() const;

  // `part` has a range for each of axes(). Values are unpacked by scale_factor and add_offset.
  // Throws if one is marked as missing.
  void read(const std::vector<Range>& part, std::span<double> values) const;
  std::vector<double> read_all() const;

 private:
  Hdf5Variable(hdf5::Dataset dataset, std::string name);
  void read_conventions();
  void read_signedness();
  double as_meant(double stored) const {
    return stored < first_ ? stored + wrap_ : stored >= first_ + wrap_ ? stored - wrap_ : stored;
  }
  [[noreturn]] void refuse_missing(const std::vector<Range>& part, Index place, double value) const;

  hdf5::Dataset dataset_;
  std::string name_;
  hdf5::Object creation_;
  hdf5::Shape stored_shape_;
  std::vector<Axis> axes_;
  double first_ = 0,
         wrap_ = 0;  // if _Unsigned overrides the type: the least integer, and their count
  double factor_ = 1, offset_ = 0;
  std::vector<double> missing_;
  double lowest_, highest_;  // that are valid
};

}  // namespace millrace::inline files
