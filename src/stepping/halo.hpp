// Fills the ghost cells of a block's fields in x and z, from its eight neighbours.
#pragma once

#include <functional>
#include <vector>

#include "physics/fields.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

struct HaloField {
  FieldKind kind;
  View view;
};

// A field gets `depth` layers of ghosts on every side, corners included, and one more on the far
// side of the axis across which it sits on faces. Every rank makes the same calls.
class Halo {
 public:
  Halo(const Block& block, Index depth);

  // Calls prepare(j), from any thread, just before plane j is read, and so sends it from the cache.
  template <class Prepare>
  void send(std::span<const HaloField> fields, const Prepare& prepare) {
    block_.team.threads.for_each(chunks_, [&](Index chunk, int) {
      const Range y = block_.box.y.part(chunk, chunks_);
      Parcels parcels = begin_parcels(fields, y);
      for (Index j = y.begin; j < y.end; ++j) {
        prepare(j);
        add_plane(parcels, fields, j);
      }
      send_parcels(parcels);
    });
  }
  void receive(std::span<const HaloField> fields);

  void exchange(std::span<const HaloField> fields) {
    send(fields, [](Index) {});
    receive(fields);
  }

 private:
  static constexpr Index kMostNeighbours = 8;
  struct Neighbour {
    Index x = 0;  // -1, 0 or 1
    Index z = 0;
    Rank rank;
    Tag outgoing, incoming;
    Index planes_awaited = 0;
  };
  struct Parcel {
    Message message;
    Index filled = 0;
  };
  using Parcels = std::array<Parcel, kMostNeighbours>;
  struct Arrived {
    const Neighbour* from = nullptr;
    Message message;
  };

  Parcels begin_parcels(std::span<const HaloField> fields, Range y);
  void add_plane(Parcels& parcels, std::span<const HaloField> fields, Index j) const;
  void send_parcels(Parcels& parcels);
  void unpack(std::span<const HaloField> fields, const Arrived& arrived) const;
  void wrap_uncut(const HaloField& field, Box filled) const;
  Box sent_to(const Neighbour& neighbour, const FieldKind& kind, Range y) const;
  Box received_from(const Neighbour& neighbour, const FieldKind& kind, Range y) const;

  const Block& block_;
  Index depth_;
  Index chunks_;
  std::vector<Neighbour> neighbours_;
  std::vector<Expected> expected_;
  std::vector<Arrived> arrived_;
};

}  // namespace millrace::inline stepping
