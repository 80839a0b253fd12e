// Joins the blocks' own solutions of the band's systems into the solution for the whole height.
//
// A *joint* is a cut between two blocks that an implicit link crosses. Each block first eliminates
// upwards as if the planes beyond its joints were zero, and sends that solution's planes at those
// joints. The true values on both sides of a joint are sums over the planes sent, so the exchange
// also fills the ghost planes, with their owners' bits. One pass of back substitution then gives
// the rest. Influence dies out quickly along y, and terms are left out only where it is below
// round-off at the longest step: usually all but the joint's own two.
#pragma once

#include "kernels/flow/projection.hpp"
#include "stepping/band.hpp"
#include "stepping/halo.hpp"

namespace millrace::inline stepping {

class BandJoints {
 public:
  BandJoints(const Block& block, const Band& band, double longest_step);

  Crossings crossings() const { return crossings_; }

  // Of x - factor L x = r, the cargo holds this block's solution beside the joints, and the result
  // of elimination in the other planes of their systems. `join` makes all of them the true
  // solution. Each half of the block's lines travels as soon as it is ready.
  void send(Cargo cargo, int half) const;
  void join(const Velocity& velocity, double factor);

 private:
  // A block's plane beside a joint.
  struct Source {
    Index plane;
    Index across;  // the plane on the joint's other side
    bool operator==(const Source&) const = default;
  };
  struct Copy {
    Source source;
    std::array<Lines, kComponents> lines;
    Velocity view;
    std::array<Transfer, 2> arrivals;  // empty for this block's own planes
  };
  struct Joint {
    Index cut;
    std::vector<Index> copies;  // those that reach it, from the lowest
    // By component, for the plane below the cut and the one above: a weight for each copy.
    std::array<std::array<std::vector<double>, 2>, kComponents> weights;
  };
  // What a plane gains in back substitution: from the plane above, and from the ghost plane below.
  struct Substitution {
    std::array<PlaneTerm, 2> terms;
    std::size_t count = 0;
  };

  void respond(int component, double factor, Range y, Source source, std::span<double> x);
  std::vector<Source> sources_reaching(Index cut, double factor);
  std::vector<Source> sources_for_row(Index row, double factor);
  void connect(double factor);
  void weigh(double factor);
  void plan_substitution(double factor);
  void sum_at_joints(const View& field, int component, Index k, std::span<Term> terms) const;

  const Block& block_;
  const Band& band_;
  std::vector<Index> cuts_;  // of all the joints
  std::vector<Elimination> rows_;
  std::vector<double> response_;
  std::vector<std::array<Transfer, 2>> departures_;
  std::vector<Copy> copies_;
  std::vector<Joint> joints_;  // this block's: none, one or two
  Crossings crossings_;
  std::vector<Substitution> substitutions_;  // for each of the block's planes
  std::vector<std::vector<Term>> terms_;     // for each thread
};

}  // namespace millrace::inline stepping
