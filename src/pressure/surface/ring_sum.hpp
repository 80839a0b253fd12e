// The messages of the surface method: what the blocks of a ring emit, summed where it arrives.
//
// Each *channel* is one problem along the ring, with its own decay. A block emits an amplitude
// forwards and one backwards in each. It gets the sum of the other blocks' amplitudes, each decayed
// over the cells between the two. Those that fall below round-off on the way are not sent, so most
// channels reach only the two neighbours.
//
// Amplitudes must be in units of their effect on p, since they travel with only the bits above the
// round-off of the block's typical one. Channels that do not decay at all keep every bit.
#pragma once

#include <span>
#include <vector>

#include "messages/mesh.hpp"
#include "pressure/surface/axis.hpp"
#include "pressure/surface/decay.hpp"
#include "pressure/surface/tolerance.hpp"

namespace millrace::inline pressure {

class RingSum {
 public:
  // Amplitudes that go forwards, then backwards. Each has one for each channel, at its slot.
  using BothWays = std::array<Amplitude*, 2>;

  // `ranks` are those of the axis's ring, and all give the same `decays`, each over one cell. Every
  // rank constructs it at the same point.
  RingSum(Mesh& mesh, const std::vector<Rank>& ranks, const Axis& axis,
          std::span<const Decay> decays, const Tolerance& tolerance);

  Index slot(Index channel) const { return slots_[channel]; }

  // Holds what this block emits, which `exchange` replaces by what arrives.
  BothWays amplitudes() { return {amplitudes_[0].data(), amplitudes_[1].data()}; }
  void exchange();

 private:
  // Channels are in the order of their reach, so a message has the first few of each way.
  using Counts = std::array<Index, 2>;
  using Storage = std::array<std::vector<Amplitude>, 2>;
  struct Parcel {
    Rank peer;
    Counts counts{};

    bool empty() const { return counts[0] + counts[1] == 0; }
  };
  // One source's part in a sum.
  struct Term {
    Index hop;  // the distance from which it was heard
    Index way;
    Table<Amplitude> decays;
  };
  class Reach;

  void plan(const std::vector<Rank>& ranks, Index place, const Reach& reach);
  BothWays heard_from(Index hop);
  double step_of_round_off() const;
  void send(const Parcel& parcel, Tag tag, const BothWays& values, double step);
  void receive(const Parcel& parcel, Tag tag, const BothWays& values);
  void add(const std::vector<Term>& terms, const BothWays& sums);

  Mesh& mesh_;
  Tolerance tolerance_;
  Tag first_tag_, second_tag_;
  Table<std::int32_t> slots_;
  Index undecayed_;  // the first slots
  // The first round, by distance. Distance 0 is what this block keeps for its own runs.
  std::vector<Parcel> told_, heard_;
  // The second round, by run.
  std::vector<Parcel> sums_told_, sums_heard_;
  std::vector<std::vector<Term>> terms_of_sums_;
  std::vector<Term> own_terms_;
  Storage amplitudes_, one_sum_, from_afar_;
  std::vector<Storage> heard_values_;  // all but the neighbours' full sets, which go to amplitudes_
};

}  // namespace millrace::inline pressure
