// What a worker holds of the leader's word, and the orders that follow from it. It does no I/O.
#pragma once

#include <set>

#include "cluster/protocol/tree.hpp"

namespace millrace::inline worker {

// The versions of sheets that are in use. Workers that are simulated in one process share it.
using SheetShelf = std::map<Digest, std::weak_ptr<const JobSheet>>;

class OwnOrders {
 public:
  OwnOrders(Address mesh, SheetShelf& shelf) : mesh_(std::move(mesh)), shelf_(shelf) {}

  // False, with nothing changed, if those do not fit the sheets that it holds.
  bool take_sheets(std::span<const SheetChange> changes);
  void take(const Envelope& envelope);
  // Whether anything of its own has changed since the last `derive`.
  bool has_changed() const { return has_changed_; }
  // A duty has its assignment only the first time that there is one.
  Orders derive(const Common& common);

  const JobSheets& sheets() const { return sheets_; }
  HeldSheets held() const;
  const Letter& letter() const { return letter_; }
  Digest letter_digest() const { return letter_digest_; }
  Digest post_digest() const { return post_digest_; }

 private:
  const JobSheet* own_sheet() const;
  std::shared_ptr<const JobSheet> changed(const SheetChange& change);
  std::vector<Duty> derive_duties();

  Address mesh_;
  SheetShelf& shelf_;
  JobSheets sheets_;
  Letter letter_;
  Post post_;
  Digest letter_digest_ = 0;
  Digest post_digest_ = 0;
  bool has_changed_ = false;
  std::set<std::tuple<AttemptId, Rank, Index>> assigned_;  // with Seat::joined
};

}  // namespace millrace::inline worker
