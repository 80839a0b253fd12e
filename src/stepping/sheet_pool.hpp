// One thread's scratch sheets.
#pragma once

#include <utility>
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

  Sheet<Real> take() { return scratch_sheet(take_space().data(), pitch_); }
  void give_back(Sheet<Real> sheet) {
    give_back(sheet.slots[0] -
              (scratch_sheet(buffer_.data(), sheet.pitch).slots[0] - buffer_.data()));
  }
  // All the values of a sheet, for another use.
  std::span<Real> take_space() {
    const std::span<Real> space(free_.back(), slots_ * kSlotValues<Real>);
    free_.pop_back();
    return space;
  }
  void give_back(Real* space) { free_.push_back(space); }
  // Of the sheets that are taken from now on.
  void set_pitch(Index pitch) { pitch_ = pitch; }
  Index slots() const { return slots_; }

 private:
  BufferOf<Real> buffer_;
  Index slots_;
  std::vector<Real*> free_;
  Index pitch_ = 0;
};

// The sheets of consecutive planes, which are added at the top and released from the bottom.
//
// The queue *freezes* a sheet once it is written: it sums its bits then, and again after its last
// use.
// Only *live* slots count, which are those that will be read again. Where a call takes KnownBits,
// they are those of just the slots that it freezes or lets go, and save it from reading them.
template <class Real>
class SheetQueue {
 public:
  SheetQueue(SheetPool<Real>& pool, Index ny) : pool_(pool), sheets_(ny + 2), states_(ny + 2) {}

  // Plane -1 and plane ny are the walls' ghosts.
  // The sheets will hold nothing of use outside that patch.
  void restart_at(Index j, Patch patch) {
    release_below(held_.end);
    places_ = patch.whole_vectors<Real>();
    held_ = {j, j};
    frozen_end_ = j;
  }
  // Its first `slots` are live, or else all.
  Sheet<Real> add(Index slots = kComponents) {
    states_[++held_.end] = {};
    std::fill_n(states_[held_.end].live.begin(), std::min(slots, pool_.slots()), true);
    return sheets_[held_.end] = pool_.take();
  }
  void release_below(Index j) {
    for (; held_.begin < std::min(j, held_.end); ++held_.begin) {
      thaw(held_.begin);
      pool_.give_back((*this)[held_.begin]);
    }
  }
  // Checks plane j now, and not on its release. None of its slots is live after this.
  void thaw(Index j, KnownBits<Real> known = {}) {
    if (j < frozen_end_) balance_ -= live_bits(j, known);
    states_[j + 1] = {};
  }

  // After this, a live slot may be written only by way of `add_growth`.
  void freeze(KnownBits<Real> of_newest = {}) {
    for (frozen_end_ = std::max(frozen_end_, held_.begin); frozen_end_ < held_.end; ++frozen_end_)
      balance_ +=
          live_bits(frozen_end_, frozen_end_ + 1 == held_.end ? of_newest : KnownBits<Real>{});
  }
  void set_live(Index j, int slot, bool live, KnownBits<Real> known = {}) {
    if (std::exchange(states_[j + 1].live[slot], live) == live || j >= frozen_end_) return;
    const BitSum<Real> bits = known.sum + bits_beside(known.places, j, slot);
    balance_ += live ? bits : -bits;
  }
  void set_live(Index j, bool live) {
    for (int slot = 0; slot < pool_.slots(); ++slot) set_live(j, slot, live);
  }
  // After a kernel has written over live slots of plane j: the new bits less the old.
  void add_growth(Index j, BitSum<Real> growth) {
    if (j < frozen_end_) balance_ += growth;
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
  struct State {
    std::array<bool, kComponents> live{};
  };

  BitSum<Real> bits_beside(Range known, Index j, int slot) const {
    const auto of = [&](Range run) {
      return bit_sum((*this)[j].slots[slot] + run.begin, run.size());
    };
    return known.empty() ? of(places_)
                         : of({places_.begin, known.begin}) + of({known.end, places_.end});
  }
  BitSum<Real> live_bits(Index j, KnownBits<Real> known) const {
    for (int slot = 0; slot < kComponents; ++slot)
      if (states_[j + 1].live[slot]) known.sum += bits_beside(known.places, j, slot);
    return known.sum;
  }

  SheetPool<Real>& pool_;
  std::vector<Sheet<Real>> sheets_;
  std::vector<State> states_;
  Range places_;              // of each slot, which are summed
  Range held_;                // but for those that were released out of turn
  Index frozen_end_ = 0;      // the held sheets below this plane are frozen
  BitSum<Real> balance_ = 0;  // the bits that the frozen live slots should have
};

}  // namespace millrace::inline stepping
