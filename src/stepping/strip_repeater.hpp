// Checks a processor's arithmetic, by making parts of a sweep again while the rank waits.
//
// A *strip* is some rows of a tile, without their first cell. So each cell is computed in another
// lane of the vectors than it was at first, and a fault that depends on the operands shows too. No
// bit of a cell depends on how the block is cut. See journal/arithmetic-checks.md.
#pragma once

#include "stepping/tile_sweep.hpp"

namespace millrace::inline stepping {

// Of steps, for a check that takes so many times as long as a step, to take `share` of the time at
// most. It is a power of two, so that ranks with different periods still pause at the same steps.
Index period_for(double cost, double share);

template <class Real>
class StripRepeater final : private IdleWork {
 public:
  // All of them outlive it. `sweep` is thread 0's.
  StripRepeater(Team& team, const Tiling& tiling, const SweepTables& tables, TileSweep<Real>& sweep,
                const SweepCheck<Real>& check);

  // Calls `body`, whose waits go to repeating the last sweep. It must leave that sweep's inputs,
  // tables and delivered fields as they are. It returns whether those fields are finite, since
  // otherwise their bits depend on what lies beside the cells.
  void repeat_during(const SweepFields<Real>& fields, const auto& body) {
    const Offer offer(*this, fields);
    if (!body()) return;
    repeat_what_is_due();
    has_ever_differed_ |= has_differed_;
  }
  // Throws WrongBits if a strip has ever come out differently.
  void verify() const;

 private:
  class Offer {
   public:
    Offer(StripRepeater& repeater, const SweepFields<Real>& fields);
    Offer(const Offer&) = delete;
    Offer& operator=(const Offer&) = delete;
    ~Offer() { mesh_.while_waiting(nullptr); }

   private:
    Mesh& mesh_;
  };

  bool do_some() override;
  void repeat_what_is_due();
  bool has_time();
  void begin_strip();
  void advance_strip();
  BitSum<Real> bits_delivered() const { return check_.delivered_by(0).fields; }

  Team& team_;
  const SweepTables& tables_;
  TileSweep<Real>& sweep_;
  const SweepCheck<Real>& check_;
  const Table<Tile> strips_;
  const Index period_;
  BufferOf<Real> line_;  // which takes every line that a strip delivers

  Index begun_ = 0;  // strips, which take turns
  bool has_ever_differed_ = false;
  // The seconds that it may still take, as of that time and of that much idle work.
  double allowance_ = 0, allowed_at_ = monotonic_seconds(), worked_ = 0;

  // Of the last sweep.
  SweepFields<Real> fields_;
  FieldsOf<Real> delivered_;
  bool has_differed_ = false;
  Index finished_ = 0;
  const Tile* strip_ = nullptr;  // that is under way
  Index compared_ = 0;           // its planes
  BitSum<Real> expected_ = 0;    // of `bits_delivered`
};

}  // namespace millrace::inline stepping
