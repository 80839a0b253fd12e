// One rank's share of a running channel flow.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/bytes.hpp"
#include "base/wrong_bits.hpp"
#include "case/case.hpp"
#include "case/row.hpp"
#include "case/shown_sizes.hpp"
#include "case/terms/reach.hpp"
#include "grid/view.hpp"
#include "messages/team.hpp"

namespace millrace::inline stepping {

// The flow is no longer finite. The message gives the step and the likely cause.
struct BlowUp : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A step left more divergence than round-off explains. The rank with the worst cell throws it,
// before that step's row is made. If it is the flow's own, every replay throws the same.
struct TooDivergent : WrongBits {
  TooDivergent(Step of_step, double largest, double limit);

  Step step;
  double divergence;
};

// This rank's block after a step, in the computing frame. Every field has a layer of ghost cells
// on each side in x and z, corners included, which hold their owners' values to round-off. u, v and
// w also have the walls' ghosts. p has an arbitrary constant. All have the same precision and
// strides, and a whole vector may be read past a line's end. A profile is valid from j = -1 to ny,
// and p_before has that of p. Statistics take those of u, w and the scalars for the planes' means.
struct Flow {
  SplitView u, v, w, p;
  Step step;
  double time = 0;
  double dt = 0;  // of the last step
  // p may lag: the pressure at `time` is p + p_weight (p - p_before).
  SplitView p_before;
  double p_weight = 0;
  std::array<SplitView, kMostScalars> scalars{};  // in the case's order, with the walls' ghosts
  double next_dt = 0;                             // what the next step will try first
  std::span<const terms::Reading> readings;       // of the terms' gauges
  double drive = 0;                               // -dp/dx, over the last step
  // Null unless the case has one (see case/ambient.hpp). It holds until the next call of `flow`.
  const Flow* ambient = nullptr;

  const Flow& or_ambient() const { return ambient != nullptr ? *ambient : *this; }
};

// A save's state is that of a settled flow, for any layout. An *image* is for the same rank of the
// same build. It has the ghosts too, so that no other rank takes part in restoring it.
enum class Extent { save, image };

// Everything that feeds a later step.
struct SimulationState {
  Bytes scalars;  // single numbers such as the time, not the flow's scalars; alike on every rank
  // "u", "v", "w", "p" and whatever else the scheme needs. An array that is not a field is given
  // only by rank 0. Valid until the next step.
  std::vector<NamedArray> arrays;
};

// Unless it says otherwise, every rank calls each method that is not const at the same point. Any
// method may throw WrongBits, on the one rank whose memory has changed. A step finds every such
// change to what it reads before it returns, but other ranks may have finished that step.
class Simulation {
 public:
  Simulation(const Case& settings, Team& team);
  ~Simulation();

  // Call one of these three first.
  void start();  // from the case's built-in start
  // From "u", "v" and "w" on the case's grid, in the walls' frame. A scalar is read too if `holds`
  // says that its array is there, and otherwise starts as it would in a turbulent flow.
  using Holds = std::function<bool(std::string_view)>;
  void start_from(ArraySource& field, const Holds& holds = {});
  // A start is made twice, so that a flipped bit shows. Here `give` builds the field anew each
  // time, from the stored arrays whose names have that prefix, or else from the usual ones.
  using TakeField = std::function<void(ArraySource&, const Holds&)>;
  using GiveField = std::function<void(const TakeField&, std::string_view prefix)>;
  void start_from(const GiveField& give);
  void restore(ByteView scalars, ArraySource& arrays, Extent extent = Extent::save);

  // Has those steps take those sizes. It may come before a start, and counts for its first step.
  void repeat(const ShownSizes& shown);

  // No step up to this one throws TooDivergent. That changes no bit.
  void excuse_until(Step step);

  // Gives the present flow another step number and time. Only straight after `settle`.
  void renumber(Step step, double time);

  // Takes one step, of its own choice unless a size is given, and halves it for as long as it goes
  // wrong twice alike. Rank 0's `signal` is returned on every rank. Throws BlowUp, on every rank.
  int advance(int signal = 0, std::optional<double> size = std::nullopt);
  // Likewise, but the flow's ghosts are not valid until they are awaited, as `settle` and the next
  // step do.
  int advance_unwatched(int signal);
  // Afterwards no message depends on an earlier one, so a rank's image may take its place. That
  // makes the next step's messages longer.
  void await_ghosts();

  // Waits for the diagnostics of every step so far. It changes no later bit.
  void settle();

  // For rank 0 alone: the next finished row. Rows lag a step, until `settle`.
  std::optional<Row> take_row();

  // Reads all that `flow` and `state` show, between any two steps. A bit that has flipped stays so,
  // and so this also vouches for any copy that was made before it.
  void verify() const;

  const Case& settings() const;  // its own copy
  Flow flow() const;
  // Only straight after `settle`, or for an image, `await_ghosts`.
  SimulationState state(Extent extent = Extent::save) const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace millrace::inline stepping
