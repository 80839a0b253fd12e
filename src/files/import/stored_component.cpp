#include "files/import/stored_component.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "files/import/start_formats.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

// What each component may keep.
constexpr Index kMostKeptBytes = Index{1} << 30;
constexpr Index kSharesOfMemory = 16;

std::array<Index, 3> places_by_name(const Hdf5Variable& variable) {
  std::array<Index, 3> places{-1, -1, -1};
  std::vector<std::string> names;
  std::vector<Index> untold;
  bool in_order = true;
  for (const Hdf5Variable::Axis& axis : variable.axes()) {
    if (const auto direction = direction_of(axis.name)) {
      places[*direction] = std::ssize(names);
      in_order = in_order && *direction == std::ssize(names);
    } else {
      untold.push_back(std::ssize(names));
    }
    names.push_back(axis.name.empty() ? "unnamed" : axis.name);
  }
  if (in_order) return {0, 1, 2};
  if (untold.size() == 1 && std::ranges::count(places, -1) == 1)
    *std::ranges::find(places, -1) = untold.front();
  if (std::ranges::count(places, -1) > 0)
    fail("{} has the dimensions ({}), but needs one each of x, y and z, with y across the channel",
         variable.name(), fmt::join(names, ", "));
  return places;
}

}  // namespace

StoredComponent::StoredComponent(Hdf5Variable variable) : variable_(std::move(variable)) {
  const hdf5::Shape sizes = variable_.shape();
  const auto unfit = [](Index size) { return size < 2 || size > kMostCellsInStartField; };
  if (sizes.size() != 3 || std::ranges::any_of(sizes, unfit))
    fail("{} has shape ({}), but needs (ny, nz, nx), each from 2 to {}", variable_.name(),
         fmt::join(sizes, ", "), kMostCellsInStartField);
  place_ = places_by_name(variable_);
  choose_tiles();
}

// A tile has whole lines, and whole chunks where there is room. Unless y comes first, data without
// chunks is like one great chunk: a plane of it is scattered over all the file.
void StoredComponent::choose_tiles() {
  const auto& [y, z, x] = std::tie(axis(0), axis(1), axis(2));
  if (y.chunk == 0 && place_[0] == 0) return;
  const Index budget = std::min(kMostKeptBytes, available_memory() / kSharesOfMemory);
  // The library holds a whole chunk anyway.
  most_points_ = std::max(budget / Index{sizeof(double)}, y.chunk * z.chunk * x.chunk);
  const Index height = y.chunk > 0 ? std::min(y.chunk, y.size) : y.size;
  const Index width = z.chunk > 0 ? z.chunk : z.size;
  tile_height_ = std::clamp<Index>(most_points_ / (z.size * x.size), 1, height);
  tile_width_ = width * ceil_div(kSlabPoints, tile_height_ * width * x.size);
}

void StoredComponent::read(const View& into) {
  if (tile_height_ == 0) return copy(load(into.box), into);
  const Box all{{0, axis(0).size}, {0, axis(1).size}, {0, axis(2).size}};
  const auto& [y, z, x] = into.box;
  for (Index j = y.begin - y.begin % tile_height_; j < y.end; j += tile_height_)
    for (Index k = z.begin - z.begin % tile_width_; k < z.end; k += tile_width_)
      copy(kept(all.intersect({{j, j + tile_height_}, {k, k + tile_width_}, all.x})), into);
}

Index StoredComponent::heights_at_once() const {
  if (tile_height_ == 0) return axis(0).size;
  return std::max(tile_height_,
                  most_points_ / (std::min(tile_width_, axis(1).size) * axis(2).size));
}

StoredComponent::Tile StoredComponent::load(const Box& box) const {
  std::vector<Range> part(3);
  part[place_[0]] = box.y;
  part[place_[1]] = box.z;
  part[place_[2]] = box.x;
  Tile tile{box, std::vector<double>(box.size())};
  variable_.read(part, tile.values);
  return tile;
}

// Slabs are asked for slightly out of order, so the layer before the newest is kept too.
const StoredComponent::Tile& StoredComponent::kept(const Box& box) {
  if (const auto found = std::ranges::find(tiles_, box, &Tile::box); found != tiles_.end())
    return *found;
  for (; !tiles_.empty() && points_ + box.size() > 2 * most_points_; tiles_.pop_front())
    points_ -= tiles_.front().box.size();
  tiles_.push_back(load(box));
  points_ += box.size();
  return tiles_.back();
}

void StoredComponent::copy(const Tile& tile, const View& into) const {
  const std::array sizes{tile.box.y.size(), tile.box.z.size(), tile.box.x.size()};
  std::array<Index, 3> strides{1, 1, 1};
  for (Index axis = 0; axis < 3; ++axis)
    for (Index other = 0; other < 3; ++other)
      if (place_[other] > place_[axis]) strides[axis] *= sizes[other];
  const Box box = tile.box.intersect(into.box);
  for (Index k = box.z.begin; k < box.z.end; ++k)
    for (Index j = box.y.begin; j < box.y.end; ++j) {
      const double* line =
          &tile.values[(j - tile.box.y.begin) * strides[0] + (k - tile.box.z.begin) * strides[1]];
      for (Index i = box.x.begin; i < box.x.end; ++i)
        into(j, k, i) = line[(i - tile.box.x.begin) * strides[2]];
    }
}

}  // namespace millrace::inline files
