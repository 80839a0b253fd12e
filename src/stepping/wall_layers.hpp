// Completes a block's fluctuations at the walls. It reads the ghosts in x and z, so the cells
// beside a cut are right only after the call that follows their arrival.
#pragma once

#include "base/constant.hpp"
#include "physics/fields.hpp"
#include "physics/walls.hpp"
#include "stepping/array_sums.hpp"

namespace millrace::inline stepping {

template <class Real>
class WallLayers {
 public:
  // `sums` follow what it writes.
  WallLayers(const Block& block, const Case& settings, RestingSums<Real>& sums);

  // Fills the ghosts beyond the walls. If the velocity is `projected`, and float, it also mends v
  // on the first faces. A second call changes nothing.
  //
  // No save holds v on the upper wall. Where that is fed back, it follows from continuity once the
  // velocity is `projected`, and is 0 before. Where it is given, so is the lower wall's until then.
  void complete(const FieldsOf<Real>& fields, double time, bool projected);
  // Sets v in these rows of plane j to zero, if `complete` will mend it. A halo is then coded from
  // the same values after a step as after a restore.
  void clear(const FieldsOf<Real>& fields, Index j, Range rows) const;

 private:
  bool mends(const Wall& wall, Index face) const;
  bool mends(Index face) const { return mends(walls_[0], face) || mends(walls_[1], face); }
  void take_sums(const FieldsOf<Real>& fields, bool projected);
  void mirror(const FieldsOf<Real>& fields, const Wall& wall, Index k) const;
  void blow(const FieldsOf<Real>& fields, const Wall& wall, Index k, bool projected) const;
  void take_v_from_continuity(const FieldsOf<Real>& fields, Index face, Index towards,
                              Index k) const;

  const Block& block_;
  RestingSums<Real>& sums_;
  const Walls walls_;
  const TableEntry checked_ = entry_for(walls_);
  const Index fields_;
  WallConditions conditions_;
};

}  // namespace millrace::inline stepping
