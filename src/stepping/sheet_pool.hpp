// One thread's scratch sheets.
#pragma once

#include <vector>

#include "base/bit_sum.hpp"
#include "kernels/flow/sheet.hpp"
#include "physics/band.hpp"

namespace millrace::inline stepping {

// The sheet that was given back last is taken first, so that few are ever touched, and those stay
// in the cache. The rest take no memory.
template <class Real>
class SheetPool {
 public:
  static constexpr Index kSheetValues = kComponents * kSlotValues<Real>;

  // Only the first `slots` of each sheet may be used.
  explicit SheetPool(Index sheets, Index slots = kComponents)
      : buffer_(sheets * slots * kSlotValues<Real> + kSheetValues), slots_(slots) {
    free_.reserve(sheets);
    while (sheets > 0) free_.push_back(buffer_.data() + --sheets * slots * kSlotValues<Real>);
  }

  Sheet<Real> take() {
    const Sheet<Real> sheet = scratch_sheet(free_.back(), pitch_);
    free_.pop_back();
    return sheet;
  }
  void give_back(Sheet<Real> sheet) { free_.push_back(sheet.slots[0] - first_cell(sheet.pitch)); }
  // Of the sheets that are taken from now on, with so many rows of their own. None may be out.
  void set_shape(Index pitch, Index rows) {
    pitch_ = pitch;
    used_ = std::min(kSlotValues<Real>, first_cell(pitch) + (rows + kMargin) * pitch);
  }

  // Of the first `slots` from that one on, margins included.
  BitSum<Real> bits_of(Sheet<Real> sheet, int slot, Index slots) const {
    return bit_sum(sheet.slots[slot] - first_cell(pitch_), used_, slots, kSlotValues<Real>);
  }
  BitSum<Real> bits_of(Sheet<Real> sheet) const { return bits_of(sheet, 0, slots_); }

 private:
  Index first_cell(Index pitch) const {
    Real* const space = const_cast<Real*>(buffer_.data());
    return scratch_sheet(space, pitch).slots[0] - space;
  }

  BufferOf<Real> buffer_;
  Index slots_;
  std::vector<Real*> free_;
  Index pitch_ = 0;
  Index used_ = 0;  // values of each slot
};

// The sheets of consecutive planes, which are added at the top and released from the bottom.
//
// Where many planes are joined, their sheets wait for each other, and can be a tenth of a solver's
// memory. So a long queue *freezes* them: it sums their bits then, and again when it lets them go.
template <class Real>
class SheetQueue {
 public:
  SheetQueue(SheetPool<Real>& pool, Index ny) : pool_(pool), sheets_(ny + 2) {}

  // Plane -1 and plane ny are the walls' ghosts.
  void restart_at(Index j) {
    release_below(held_.end);
    held_ = {j, j};
    frozen_end_ = j;
  }
  Sheet<Real> add() { return sheets_[++held_.end] = pool_.take(); }
  void release_below(Index j) {
    for (; held_.begin < std::min(j, held_.end); ++held_.begin) {
      if (held_.begin < frozen_end_) balance_ -= pool_.bits_of((*this)[held_.begin]);
      pool_.give_back((*this)[held_.begin]);
    }
  }

  // After this, a sheet may be written only by way of `thaw_from` or `change`.
  void freeze_if_long() {
    if (held_.size() <= kMostUnfrozen) return;
    for (frozen_end_ = std::max(frozen_end_, held_.begin); frozen_end_ < held_.end; ++frozen_end_)
      balance_ += pool_.bits_of((*this)[frozen_end_]);
  }
  void thaw_from(Index j) {
    while (frozen_end_ > std::max(j, held_.begin))
      balance_ -= pool_.bits_of((*this)[--frozen_end_]);
  }
  // `body` writes that slot of plane j.
  template <class Body>
  void change(Index j, int slot, const Body& body) {
    if (j < frozen_end_) balance_ -= pool_.bits_of((*this)[j], slot, 1);
    body();
    if (j < frozen_end_) balance_ += pool_.bits_of((*this)[j], slot, 1);
  }
  // While the queue is empty: false if a frozen sheet has ever changed.
  bool is_sound() const { return balance_ == 0; }

  // For a velocity in main memory, which is never released.
  void borrow(Index j, Sheet<Real> sheet) { sheets_[j + 1] = sheet; }

  const Sheet<Real>* by_plane() const { return sheets_.data() + 1; }
  Sheet<Real> operator[](Index j) const { return by_plane()[j]; }
  Stencil<Real> around(Index j) const { return {(*this)[j - 1], (*this)[j], (*this)[j + 1]}; }
  // What a stage reads of the one before its input: the neighbours in y only in the band.
  Stencil<Real> as_older(Index j, const Band& band) const {
    if (!band.joins(j) && !band.joins(j + 1)) return {.here = (*this)[j]};
    return {(*this)[band.joins(j) ? j - 1 : j], (*this)[j], (*this)[j + 1]};
  }

 private:
  // More than a sweep holds where planes are not joined, or only three at a time.
  static constexpr Index kMostUnfrozen = 7;

  SheetPool<Real>& pool_;
  std::vector<Sheet<Real>> sheets_;
  Range held_;
  Index frozen_end_ = 0;  // the held sheets below this plane are frozen
  BitSum<Real> balance_ =
      0;  // the bits of all that were frozen, less those of all that were let go
};

}  // namespace millrace::inline stepping
