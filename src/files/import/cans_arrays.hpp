// The arrays in the files of a CaNS checkpoint. Their order is millrace's: x is contiguous, then
// comes CaNS's y along the span, and then its z across the channel.
#pragma once

#include <memory>
#include <span>

#include "files/hdf5.hpp"
#include "grid/grid.hpp"

namespace millrace::inline files {

// A file of reals that each have `width` bytes.
struct Reals {
  File file;
  Index width;

  void read(Index first, std::span<double> into) const;
};

// The time and the step end a .bin file.
inline constexpr Index kTrailingValues = 2;
// u, v, w and p, where one file has them all.
inline constexpr Index kJoinedArrays = 4;

struct Moment {
  double time = 0, step = 0;
  bool operator==(const Moment&) const = default;
};

// Of a .bin or .h5 file of any grid, in either precision. Throws the cause.
Moment moment_in(const Path& path);

class CansArray {
 public:
  virtual ~CansArray() = default;
  virtual void read_line(Index j, Index k, std::span<double> into) = 0;
  virtual Moment moment() const = 0;
  // Throws the cause if the file shows that a part is absent.
  virtual void require_written() const {}
};

// Number `place` of the `count` arrays in a .bin file. Each throws the cause.
std::unique_ptr<CansArray> open_raw_array(const Path& path, const Grid& grid, Index width,
                                          Index place, Index count);
std::unique_ptr<CansArray> open_hdf5_array(const Path& path, const Grid& grid,
                                           const std::string& name);

// The (ny, nz, nx) of that array in an .h5 file.
hdf5::Shape shape_in(const Path& path, const std::string& name);

}  // namespace millrace::inline files
