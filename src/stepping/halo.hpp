// Fills the ghost cells of a block's fields in x and z, from its eight neighbours.
#pragma once

#include <deque>
#include <vector>

#include "kernels/coding/ghost_coding.hpp"
#include "physics/fields.hpp"
#include "stepping/array_sums.hpp"
#include "stepping/ghost_rounding.hpp"

namespace millrace::inline stepping {

// The velocity, a pressure, and then the scalars.
template <class Real>
using HaloFields = std::array<BasicView<Real>, std::tuple_size_v<FieldsOf<Real>> + 1>;

template <class Real>
HaloFields<Real> halo_fields(const FieldsOf<Real>& fields, const BasicView<Real>& pressure);

// A field gets `depth` layers of ghosts on every side, corners included, and one more on the far
// side of the axis across which it sits on faces. Ghosts from another block are rounded, as
// kernels/coding/ghost_coding.hpp says. The rims of `sums` follow what it writes. Every rank makes
// the same calls.
template <class Real>
class Halo {
 public:
  // With `x_first` the faces across x have the link to themselves at first, so that tiles that need
  // only those can be swept while the rest travels.
  Halo(const Block& block, Index depth, const Case& settings, RestingSums<Real>& sums,
       bool x_first = false);

  // The cells of a field that sits on these faces, with its ghosts in x and z.
  Box filled(std::optional<int> face) const;

  // Calls prepare(j, rows), from any thread, just before those rows of plane j are read, and so
  // finds them in the cache. A plane's rows come in rising order, on one thread. Only the
  // velocity's ghosts may be written before the last of them.
  template <class Prepare>
  void send(const HaloFields<Real>& fields, const Prepare& prepare) {
    for (Index field = 0; field < count(); ++field) sums_[field] = &all_sums_.of(fields[field]);
    for (Neighbour& neighbour : neighbours_) neighbour.planes_awaited = block_.box.y.size();
    block_.team.threads.for_each(chunks_, [&](Index chunk, int thread) {
      const Range y = block_.box.y.part(chunk, chunks_);
      begin_messages(y, thread);
      for (Index first = y.begin; first < y.end; first += planes_together_) {
        const Range planes = y.intersect({first, first + planes_together_});
        for (Index strip = 0; strip < strips_; ++strip) {
          const Range rows = block_.box.z.part(strip, strips_);
          for (Index j = planes.begin; j < planes.end; ++j) {
            prepare(j, rows);
            add_rows(fields, j, rows, thread);
          }
        }
      }
      send_messages(chunk, thread);
    });
  }
  // Waits for as much of the last `send`'s halo as `part`. All must be received before the next.
  // It throws MeshBroken if a neighbour has coded its ghosts from another past.
  void receive(const HaloFields<Real>& fields, HaloPart part = HaloPart::all);

  // For these two, nothing may be in flight.
  void round_for(GhostNeeds needs);
  // A float message's code depends on the one before, but the next will be as a new Halo's first.
  void forget_messages();

  void exchange(const HaloFields<Real>& fields) {
    send(fields, [](Index, Range) {});
    receive(fields);
  }

 private:
  using Boxes = std::vector<Box>;

  // The parts of a message's code that will not be written again, and their sum.
  struct Settled {
    Settled() = default;
    explicit Settled(const Message& message);  // with its header

    // Takes in what the coder has written since.
    void extend(const GhostCoder<Real>& coder);

    std::array<Index, 2> bytes{};
    WordSum sum = 0;
  };
  // The messages in one direction.
  struct Stream {
    Stream(const Halo& halo, Tag tag, Side towards, bool ghosts);

    Tag tag;
    Boxes boxes;
    Side side;  // on which they are ghosts
    GhostPlan plan;
    PastMisses past;
    std::vector<GhostCoder<Real>> coders;  // for each thread
    std::vector<Message> messages;         // likewise, while they are written
    std::vector<Settled> settled;          // of each
  };
  struct Neighbour {
    Neighbour(Halo& halo, Index x, Index z, Tag to, Tag from);

    Rank rank;
    HaloPart part;  // the first that includes its ghosts
    Stream out, in;
    std::vector<CheckedQueue> held;  // for each chunk
    Index planes_awaited = 0;
  };
  struct Arrival {
    Neighbour* from = nullptr;
    Message message;
    WordSum sum = 0;
  };

  Index count() const { return std::ssize(kinds_); }
  Index far_depth(Index field, int axis) const {
    return depth_ + (kinds_[field].face == axis ? 1 : 0);
  }
  Boxes boxes_towards(Index x, Index z, bool ghosts) const;
  GhostPlan plan_for(const Stream& stream, GhostNeeds needs) const;
  void begin_messages(Range y, int thread);
  void add_rows(const HaloFields<Real>& fields, Index j, Range rows, int thread);
  void send_messages(Index chunk, int thread);
  void send_held();
  void unpack(const HaloFields<Real>& fields, Index arrival, int thread) const;
  // Each returns `filled`, with what it has added.
  Box wrap_in_x(const HaloFields<Real>& fields, Index field, Index j, Box filled) const;
  Box wrap_in_z(const HaloFields<Real>& fields, Index field, Index j, Box filled) const;
  Box wrap_uncut(const HaloFields<Real>& fields, Index field, Index j, Box filled) const {
    return wrap_in_z(fields, field, j, wrap_in_x(fields, field, j, filled));
  }
  Spacing spacing_below(Index j) const { return {block_.grid, std::max<Index>(j - 1, 0)}; }

  const Block& block_;
  const Case& settings_;
  RestingSums<Real>& all_sums_;
  std::array<ArraySums<Real>*, std::tuple_size_v<HaloFields<Real>>> sums_{};  // of the last `send`
  Index depth_;
  Index chunks_;
  Index strips_;           // of rows, in a plane
  Index planes_together_;  // that `send` takes a strip through before it begins the next
  std::vector<FieldKind> kinds_;
  std::deque<Neighbour> neighbours_;
  std::vector<Expected> expected_;
  std::vector<Arrival> arrivals_;
};

}  // namespace millrace::inline stepping
