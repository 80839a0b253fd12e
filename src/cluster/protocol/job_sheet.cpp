#include "cluster/protocol/job_sheet.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/protocol/flat.hpp"

namespace millrace::inline protocol {
namespace {

// A new member costs one such page.
constexpr std::size_t kMeshesOnAPage = 64;

void copy_addresses(const Placement& placement, const Directory& from, Directory& to) {
  const auto copy = [&](const NodeName& node) {
    if (const auto found = from.find(node); found != from.end()) to.insert(*found);
  };
  copy(placement.owner);
  std::ranges::for_each(placement.holders, copy);
}

// Solvers notice a silent machine before it counts as down. A reader would wait for it first, so
// it is left out where the fragments can do without it.
void omit_silent_owners(const SheetHead& head, const Manifest& manifest, Directory& directory) {
  const auto answers = [&](const NodeName& node) {
    return directory.contains(node) && !std::ranges::binary_search(head.silent, node);
  };
  for (const ShardRecord& shard : manifest.shards) {
    const auto& [owner, data_fragments, holders] = shard.placement;
    if (!answers(owner) && std::ranges::count_if(holders, answers) > data_fragments)
      directory.erase(owner);
  }
}

void add_beginning(const JobSheet& sheet, const Post& post, const Seat& seat,
                   Assignment& assignment) {
  const SheetHead& head = sheet.head();
  Manifest& part = (head.resumes ? assignment.save : assignment.start).emplace(*sheet.beginning());
  part.shards.insert(part.shards.end(), seat.source.begin(), seat.source.end());
  std::ranges::sort(part.shards, {}, &ShardRecord::rank);
  for (const ShardRecord& shard : part.shards)
    for (const Directory* known : {&head.directory, &post.directory})
      copy_addresses(shard.placement, *known, assignment.directory);
  omit_silent_owners(head, part, assignment.directory);
  if (!head.resumes) assignment.conversion = sheet.task().conversion;
}

bool is_seated(const JobSheet& sheet, const Seat& seat, const Address& mesh) {
  if (!seat.is_successor)
    return seat.rank.value < std::ssize(sheet.meshes()) && sheet.meshes()[seat.rank.value] == mesh;
  const std::map<Rank, Address>& successors = sheet.head().takeover.successors;
  return successors.contains(seat.rank) && successors.at(seat.rank) == mesh;
}

}  // namespace

Digest version_of(std::span<const Digest> pages) { return checksum(bytes_of(pages)); }

JobSheet::JobSheet(Pages pages) : pages_(std::move(pages)) {
  if (pages_.size() < kMeshes) fail("a job's sheet lacks pages");
  for (const auto& page : pages_) page_digests_.push_back(page->digest);
  version_ = version_of(page_digests_);
  head_ = unflatten<SheetHead>(pages_[kHead]->bytes);
}

JobSheet::Pages JobSheet::pages_of(std::span<const Address> meshes) {
  Pages pages;
  for (std::size_t first = 0; first < meshes.size(); first += kMeshesOnAPage) {
    std::vector<ShortAddress> list;
    std::string_view before;
    for (const auto& [host, port] :
         meshes.subspan(first, std::min(kMeshesOnAPage, meshes.size() - first))) {
      const Index shared = std::ranges::mismatch(host, before).in1 - host.begin();
      list.push_back({shared, {host.substr(shared), port}});
      before = host;
    }
    pages.push_back(std::make_shared<const Page>(flatten(list)));
  }
  return pages;
}

const SheetTask& JobSheet::task() const {
  if (!task_) task_ = unflatten<SheetTask>(pages_[kTask]->bytes);
  return *task_;
}

const std::optional<Manifest>& JobSheet::beginning() const {
  if (!beginning_)
    beginning_.emplace(unflatten<std::optional<Manifest>>(pages_[kBeginning]->bytes));
  return *beginning_;
}

const std::vector<Address>& JobSheet::meshes() const {
  if (!meshes_.empty()) return meshes_;
  for (const auto& page : std::span(pages_).subspan(kMeshes)) {
    std::string host;
    for (const auto& [shared, rest] : unflatten<std::vector<ShortAddress>>(page->bytes)) {
      host = host.substr(0, shared) + rest.host;
      meshes_.push_back({host, rest.port});
    }
  }
  return meshes_;
}

Duty duty_for(const JobSheet& sheet, const Post& post, const Seat& seat) {
  Duty duty{.id = sheet.head().id,
            .directive = sheet.head().directive,
            .placement = seat.placement,
            .joined = seat.joined,
            .rank = seat.rank};
  copy_addresses(seat.placement, post.directory, duty.directory);
  return duty;
}

std::optional<Assignment> assignment_for(const JobSheet& sheet, const Post& post, const Seat& seat,
                                         const Address& mesh) {
  const SheetHead& head = sheet.head();
  if (!(seat.is_successor ? head.may_take_over : head.may_begin) || !is_seated(sheet, seat, mesh))
    return std::nullopt;
  const SheetTask& task = sheet.task();
  Assignment assignment{.id = head.id,
                        .rank = seat.rank,
                        .settings = task.settings,
                        .layout = task.layout,
                        .shown = head.shown,
                        .on_trial = head.on_trial,
                        .shown_sizes = task.shown_sizes,
                        .joined = seat.joined,
                        .excused_until = head.excused_until,
                        .needs_new_solver = head.needs_new_solver,
                        .records_lagging_p = head.records_lagging_p};
  for (const Rank peer : task.layout.reachable(seat.rank))
    assignment.peers[peer] = sheet.meshes().at(peer.value);
  if (seat.is_successor) {
    assignment.predecessor = sheet.meshes().at(seat.rank.value);
    return assignment;
  }
  assignment.gap = head.gap;
  assignment.lost_shards = seat.lost_shards;
  if (!sheet.beginning()) return assignment;
  if (post.beginning != sheet.beginning()->id) return std::nullopt;
  add_beginning(sheet, post, seat, assignment);
  return assignment;
}

}  // namespace millrace::inline protocol
