// What the leader tells a job's workers. All that they have in common is on one *sheet*, and what
// only one of them needs is in its *post*. Each worker derives its duties from the two.
//
// Neither changes much at a recovery, because both always describe the latest save.
#pragma once

#include <memory>

#include "cluster/protocol/heartbeat.hpp"

namespace millrace::inline protocol {

using Digest = std::uint64_t;

// Bytes that are sent only to those who lack them.
struct Page {
  Page() = default;
  explicit Page(Bytes contents) : bytes(std::move(contents)), digest(checksum(bytes)) {}

  Bytes bytes;
  Digest digest = 0;
};

// The part of a sheet that changes with each attempt and each save.
struct SheetHead {
  AttemptId id;
  bool is_live = false;  // otherwise the job is between attempts, and nothing below is valid
  Directive directive;   // without what only rank 0 needs
  // These are as in Assignment.
  Step shown;
  bool on_trial = false;
  Step excused_until{-1};
  bool needs_new_solver = false;
  bool records_lagging_p = false;
  std::optional<Break> gap;

  // False once the records have moved on, for every rank must be given the same beginning.
  bool may_begin = false;
  bool may_take_over = false;
  Takeover takeover;             // the planned one; it has no successors if there is none
  bool resumes = false;          // the beginning is the job's own save, and not a start field
  Directory directory;           // of the nodes that the sheet's own shards name
  std::vector<NodeName> silent;  // sorted; overdue, but not yet taken to be down
};

struct SheetTask {
  Case settings;
  Layout layout;
  std::optional<Conversion> conversion;
  ShownSizes shown_sizes;
};

// One of a list. Its host begins with `shared` letters of the one before.
struct ShortAddress {
  Index shared = 0;
  Address rest;
};

// One version of a job's sheet. It is immutable, and for one thread.
class JobSheet {
 public:
  using Pages = std::vector<std::shared_ptr<const Page>>;
  // The places of the pages. The ranks' mesh addresses fill as many as they need.
  enum Place : std::size_t { kHead, kTask, kBeginning, kMeshes };

  explicit JobSheet(Pages pages);
  static Pages pages_of(std::span<const Address> meshes);

  const Pages& pages() const { return pages_; }
  const std::vector<Digest>& page_digests() const { return page_digests_; }
  Digest version() const { return version_; }

  const SheetHead& head() const { return head_; }
  const SheetTask& task() const;
  // With only the shards that every rank needs.
  const std::optional<Manifest>& beginning() const;
  const std::vector<Address>& meshes() const;  // by rank

 private:
  Pages pages_;
  std::vector<Digest> page_digests_;
  Digest version_;
  SheetHead head_;
  // Decoded when they are first needed, which for most versions is never.
  mutable std::optional<SheetTask> task_;
  mutable std::optional<std::optional<Manifest>> beginning_;
  mutable std::vector<Address> meshes_;
};

using JobSheets = std::map<JobId, std::shared_ptr<const JobSheet>>;

Digest version_of(std::span<const Digest> pages);

// One rank that a worker has, or had in the attempt that has just ended.
struct Seat {
  Rank rank;
  Index joined = 0;           // as in Assignment
  bool is_successor = false;  // in the planned takeover
  Placement placement;        // of its new shards
  // What it needs of the sheet's beginning, besides the shards that are on the sheet.
  std::vector<ShardRecord> source;
  std::vector<LostShard> lost_shards;
};

struct Post {
  std::vector<Seat> seats;
  std::optional<DatasetId> beginning;  // which the seats' sources are of
  Directory directory;                 // of the nodes that the seats name
};

// Without the assignment.
Duty duty_for(const JobSheet& sheet, const Post& post, const Seat& seat);

// For the worker with that mesh address. Nothing if it is too late to begin.
std::optional<Assignment> assignment_for(const JobSheet& sheet, const Post& post, const Seat& seat,
                                         const Address& mesh);

}  // namespace millrace::inline protocol
