#include "cluster/worker/own_orders.hpp"

#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {

bool OwnOrders::take_sheets(std::span<const SheetChange> changes) {
  JobSheets sheets;
  for (const SheetChange& change : changes) {
    const auto& sheet = sheets[change.job] = changed(change);
    if (!sheet) return false;
  }
  const JobSheet* const before = own_sheet();
  sheets_.swap(sheets);
  has_changed_ = has_changed_ || own_sheet() != before;
  return true;
}

std::shared_ptr<const JobSheet> OwnOrders::changed(const SheetChange& change) {
  if (auto known = shelf_[change.version].lock()) return known;
  const auto old = sheets_.find(change.job);
  JobSheet::Pages pages;
  for (Index place = 0; place < change.pages; ++place) {
    if (const auto page = change.changed.find(place); page != change.changed.end())
      pages.push_back(std::make_shared<const Page>(page->second));
    else if (old != sheets_.end() && place < std::ssize(old->second->pages()))
      pages.push_back(old->second->pages()[place]);
    else
      return nullptr;
  }
  auto sheet = std::make_shared<const JobSheet>(std::move(pages));
  if (sheet->version() != change.version) return nullptr;
  std::erase_if(shelf_, [](const auto& entry) { return entry.second.expired(); });
  shelf_[change.version] = sheet;
  return sheet;
}

void OwnOrders::take(const Envelope& envelope) {
  if (envelope.letter) {
    letter_ = unflatten<Letter>(*envelope.letter);
    letter_digest_ = checksum(*envelope.letter);
  }
  if (envelope.post) {
    post_ = unflatten<Post>(*envelope.post);
    post_digest_ = checksum(*envelope.post);
  }
  has_changed_ = true;
}

const JobSheet* OwnOrders::own_sheet() const {
  const auto found = sheets_.find(letter_.job);
  return found == sheets_.end() ? nullptr : found->second.get();
}

HeldSheets OwnOrders::held() const {
  HeldSheets held;
  for (const auto& [job, sheet] : sheets_) held[job] = sheet->page_digests();
  return held;
}

std::vector<Duty> OwnOrders::derive_duties() {
  const auto assigned = std::exchange(assigned_, {});
  const JobSheet* const sheet = own_sheet();
  std::vector<Duty> duties;
  if (sheet == nullptr || !sheet->head().is_live) return duties;
  for (const Seat& seat : post_.seats) {
    Duty& duty = duties.emplace_back(duty_for(*sheet, post_, seat));
    if (seat.rank == Rank(0) && letter_.directive && letter_.directive->first == duty.id.attempt)
      duty.directive = letter_.directive->second;
    const std::tuple key(duty.id, seat.rank, seat.joined);
    if (!assigned.contains(key)) duty.assignment = assignment_for(*sheet, post_, seat, mesh_);
    if (assigned.contains(key) || duty.assignment) assigned_.insert(key);
  }
  return duties;
}

Orders OwnOrders::derive(const Common& common) {
  has_changed_ = false;
  Orders orders{letter_.errands};
  orders.term = common.term;
  orders.mark = common.mark;
  orders.era = common.era;
  orders.stays_for_saves = common.jobs_run && !letter_.may_leave;
  orders.duties = derive_duties();
  orders.keeps_solver = orders.keeps_solver && orders.duties.empty();
  if (const JobSheet* sheet = own_sheet(); sheet && letter_.rehearses && orders.duties.empty())
    orders.rehearsal = {letter_.job, sheet->task().settings, sheet->task().layout};
  return orders;
}

}  // namespace millrace::inline worker
