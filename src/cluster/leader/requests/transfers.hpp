// The parts of one export or pack must all be of one save, though separate clients fetch them, the
// job goes on saving, and the leader may change. So the first part fixes the save in the job's
// record. A part that is done leaves a mark there, by which its next request is known to begin
// another transfer.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

inline constexpr Index kMostParts = 1000;

// One client's part in a transfer, as its request for a hold gives it.
class TransferPart {
 public:
  TransferPart(Cluster& cluster, Job& job, const Request& request);

  const std::string& name() const { return name_; }
  // What a new hold must be of. Null if it is to begin a transfer.
  const SharedTransfer* to_join() const;
  // Whether that hold has been released, so that a request about it can only be a late try.
  bool has_ended(const std::string& hold) const;
  // Whether the other parts are still kept to that hold's contents, or would be once it is done.
  bool remembers(const std::string& hold, const std::optional<DatasetId>& save,
                 std::optional<std::uint64_t> contents) const;
  // Throws Refused if another part of that one is done or at work. It is for when its contents can
  // no longer be had.
  void refuse_if_late(const SharedTransfer& transfer) const;
  // The same if this part may be the rest of a transfer that parts fetched again have begun, and
  // the job's `contents` have changed since.
  void refuse_if_in_doubt(std::uint64_t contents) const;
  // The same if its folder has or is getting parts of another save, and has yet to get this one.
  void refuse_if_apart(const std::optional<DatasetId>& save) const;

  // These take in what has been done with the client's hold.
  void begin(const std::string& hold, const std::optional<DatasetId>& save, std::uint64_t contents);
  void renew(const std::string& hold, const std::optional<DatasetId>& save);
  // Returns whether parts are still to come.
  bool release(const std::string& hold, const std::optional<DatasetId>& save, bool is_done);

 private:
  SharedTransfer* current() const;
  [[noreturn]] void refuse(const std::optional<DatasetId>& save, Index written) const;
  PartlyFilled* own_folder() const;
  void enter_folder(const std::optional<DatasetId>& save) const;
  void fill_folder(const std::optional<DatasetId>& save) const;
  void make_room() const;

  Cluster& cluster_;
  Job& job_;
  Index count_;
  Index place_;  // from 0
  std::string user_;
  bool is_pack_;
  std::string name_;
  bool is_repeat_;  // its client's last try failed, which this leader may not have seen
  std::optional<std::uint64_t> folder_;
  std::optional<bool> finds_files_;  // in the folder that it is to be written to
};

// Marks those that no client has asked about for as long as a hold lasts, and forgets such parts.
void expire_transfers(Cluster& cluster);

}  // namespace millrace::leader
