// One thread's scratch sheets.
#pragma once

#include <utility>
#include <vector>

#include "base/sparse_buffer.hpp"
#include "kernels/flow/slots.hpp"

namespace millrace::inline stepping {

// The sheet that was given back last is taken first, so that few are ever touched, and those stay
// in the cache. The rest take no memory.
template <class Real>
class SheetPool {
 public:
  // For so many sheets, with up to `largest` values in each slot.
  SheetPool(Index sheets, Index slots, Index largest)
      : slots_(slots),
        buffer_(ceil_div(sheets, kSlotValues<Real> / space_for(largest)) * slots *
                kSlotValues<Real>) {
    free_.reserve(sheets);
  }

  // It takes them all back. The sheets will hold that patch's whole rows.
  void shape_sheets(Patch patch) {
    space_ = space_for(patch.whole_rows().size());
    origin_ = kVectorValues<Real> - patch.whole_rows().begin;
    free_.clear();
    unused_ = 0;
  }
  Sheet<Real> take() {
    if (free_.empty()) return take_unused();
    const Sheet<Real> sheet = free_.back();
    free_.pop_back();
    return sheet;
  }
  void give_back(Sheet<Real> sheet) { free_.push_back(sheet); }
  Index slots() const { return slots_; }
  // From a sheet to its first whole row, for a use that needs no rows.
  Index to_first() const { return kVectorValues<Real> - origin_; }

 private:
  // A kernel reads a vector past each end.
  static Index space_for(Index values) {
    return round_up(values, kVectorValues<Real>) + 2 * kVectorValues<Real>;
  }

  Sheet<Real> take_unused() {
    const Index together = kSlotValues<Real> / space_, n = unused_++;
    return buffer_.data() + n / together * slots_ * kSlotValues<Real> + n % together * space_ +
           origin_;
  }

  Index slots_;
  SparseBuffer<Real> buffer_;
  std::vector<Sheet<Real>> free_;
  Index space_ = 0;   // of a slot
  Index origin_ = 0;  // the place in that of the tile's first cell
  Index unused_ = 0;  // the first sheet that has not been taken
};

// The sheets of consecutive planes, which are taken at the top and released from the bottom. Plane
// -1 and plane ny are the walls' ghosts.
//
// The kernel that reads a sheet last retires most of it from the ledger. The queue retires the
// rest, which are margins and ghosts, as it releases the sheet.
template <class Real>
class SheetQueue {
 public:
  struct Use {
    Range planes;
    Patch written;  // in each of them
    Box retired;    // the planes and rows that a kernel retires
  };

  SheetQueue(SheetPool<Real>& pool, Ledger<Real>& ledger, Index ny)
      : pool_(pool), ledger_(ledger), sheets_(ny + 2), pinned_(ny + 2) {}

  // The last use may have been left unfinished.
  void begin(const Use& use) {
    std::ranges::fill(sheets_, nullptr);
    std::ranges::fill(pinned_, 0);
    use_ = use;
    unreleased_ = use.planes.begin;
  }
  // For a kernel to write.
  Sheet<Real> take(Index j) {
    Sheet<Real>& sheet = sheets_[j + 1];
    return sheet != nullptr ? sheet : sheet = pool_.take();
  }
  void release_below(Index j) {
    for (; unreleased_ < std::min(j, use_.planes.end); ++unreleased_)
      if (pinned_[unreleased_ + 1] == 0) release(unreleased_);
  }
  void release_all() { release_below(use_.planes.end); }

  // Keeps plane j, and the account of those rows, for a reader who comes after the last kernel.
  void pin(Index j, Patch rows) {
    pinned_[j + 1] = 1;
    if (use_.retired.y.contains(j)) ledger_.enter(bits(j, rows));
  }
  void unpin(Index j, Patch rows) {
    if (std::exchange(pinned_[j + 1], 0) == 0) return;
    if (use_.retired.y.contains(j)) ledger_.enter(-bits(j, rows));
    if (j < unreleased_) release(j);
  }

  Sheet<Real> operator[](Index j) const { return sheets_[j + 1]; }
  Stencil<Real> around(Index j) const { return {(*this)[j - 1], (*this)[j], (*this)[j + 1]}; }
  Index slots() const { return pool_.slots(); }

 private:
  BitSum<Real> bits(Index j, Patch rows) const {
    return rows.rows.empty() ? 0 : bits_in((*this)[j], slots(), rows);
  }
  void release(Index j) {
    const Patch& all = use_.written;
    if (!use_.retired.y.contains(j)) {
      ledger_.enter(-bits(j, all));
    } else {
      const Range before{all.rows.begin, use_.retired.z.begin};
      const Range after{use_.retired.z.end, all.rows.end};
      for (const Range margin : {before, after}) ledger_.enter(-bits(j, all.with_rows(margin)));
    }
    pool_.give_back(std::exchange(sheets_[j + 1], nullptr));
  }

  SheetPool<Real>& pool_;
  Ledger<Real>& ledger_;
  std::vector<Sheet<Real>> sheets_;  // null where it holds none
  std::vector<std::uint8_t> pinned_;
  Use use_{};
  Index unreleased_ = 0;  // the lowest such plane, but for those that are pinned
};

}  // namespace millrace::inline stepping
