// How a sweep over a block is cut into pieces for the caches and the threads. No bit depends on it.
#pragma once

#include "stepping/band.hpp"
#include "stepping/block.hpp"

namespace millrace {

// Narrow in z, and swept upwards, so that the planes that a stencil shares stay in cache. A tile
// is wholly outside the band, or holds all of this block's part of one of its systems.
struct Tile {
  Range y, z;
};

class Tiles {
 public:
  Tiles(const Block& block, const Band& band);

  Index widest() const { return widest_; }

  // Calls body(tile, thread) for every tile.
  template <class Body>
  void sweep(const Body& body) const {
    run({0, std::ssize(tiles_)}, body);
  }

  // The same, in an order that lets halos leave early. Calls `sides_ready` once the block's first
  // and last lines in z are done, and then `ends_ready` once its first and last planes are.
  template <class Body, class Sides, class Ends>
  void sweep_inwards(const Body& body, const Sides& sides_ready, const Ends& ends_ready) const {
    run({0, at_sides_}, body);
    sides_ready();
    run({at_sides_, at_surface_}, body);
    ends_ready();
    run({at_surface_, std::ssize(tiles_)}, body);
  }

 private:
  template <class Body>
  void run(Range range, const Body& body) const {
    threads_.for_each(range.size(),
                      [&](Index n, int thread) { body(tiles_[range.begin + n], thread); });
  }

  ThreadPool& threads_;
  std::vector<Tile> tiles_;  // those beside a neighbour in z, then in y, then the rest
  Index at_sides_ = 0;
  Index at_surface_ = 0;
  Index widest_ = 0;
};

}  // namespace millrace
