// A job's results read through the API. The cluster keeps its datasets while this object lives,
// however many saves follow.
#pragma once

#include <atomic>
#include <thread>

#include "base/json.hpp"
#include "cluster/client/transfer.hpp"
#include "files/export/export.hpp"

namespace millrace::inline client {

enum class HeldFor { results, pack };
// What a part's folder tells of earlier tries.
struct Try {
  bool is_repeat = false;  // the last one failed
  bool finds_files = false;
  std::optional<std::uint64_t> folder;  // a checksum of its path
};

class HeldJob : public JobResults {
 public:
  // The clients that hold the parts of one transfer get the same save. Throws Refused if that has
  // gone since another part was done.
  HeldJob(const Client& client, std::string job, const std::optional<Part>& part = {},
          HeldFor purpose = HeldFor::results, Try turn = {});
  ~HeldJob() override { has_failed_ = std::uncaught_exceptions() > 0; }

  const Case& settings() const override { return settings_; }
  const Json& status() const override { return held_.at("status"); }
  void for_each_row(const std::function<void(const Row&)>& visit) override;
  std::optional<DatasetId> save() const override;
  std::vector<DatasetId> snapshots() const override;
  std::vector<DatasetId> records() const override;
  std::vector<PlaneSettings> all_planes() const override;
  ProbeSets archived_probes() const override;
  StoredDataset open(const DatasetId& id) override;

  // Lets the datasets go. Throws if it is for a part, and the leader does not count that as done.
  void finish();

  std::string edition() const { return held_.at("edition"); }  // of the case

  // The datasets that are held and the bits of the save, in a few values.
  Json contents();
  // All that results tell of the job beyond that. It changes while the job goes on.
  Json description() const;
  // Makes the results those of another hold of the same contents, which gave that description.
  void describe_as(const Json& description);

  // These are for a pack. A job begins at its save, or else at its start field.
  std::optional<DatasetId> beginning() const;
  Json leaders_records() const;
  Manifest manifest(const DatasetId& id);

 private:
  void keep_holding(const std::stop_token& stop);

  std::string job_;
  std::shared_ptr<Transfer> transfer_;
  Client renewer_;
  Json request_;
  std::atomic<bool> has_failed_ = false;
  std::optional<std::string> why_uncounted_;
  Json held_;
  Case settings_;
  std::jthread holder_;
};

// Calls `use` with such a job. If the hold lapses and its data goes, as when this machine is cut
// off for a minute, it begins again with the latest save. A part fails instead, since another may
// have finished with the earlier one.
void with_held_job(const Client& client, const std::string& job, const std::optional<Part>& part,
                   HeldFor purpose, Try turn, const std::function<void(HeldJob&)>& use);

}  // namespace millrace::inline client
