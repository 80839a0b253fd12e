// A target for kept copies, with the coordinator that does the leader's errands there.
#pragma once

#include "leader/world.hpp"
#include "saving/copy.hpp"

namespace millrace::model {

using leader::CopyErrand, leader::Errand, leader::FetchErrand, leader::Generation;

class Target {
 public:
  // Names it as the cluster's.
  Target(World& world, double every);
  Target(const Target&) = delete;
  Target& operator=(const Target&) = delete;

  double seconds = 2;  // that each errand takes
  double denies_until = 0;
  bool is_taken = false;        // the next copy finds another cluster's index
  bool has_original = false;    // which may remove generations that this cluster counts on
  std::set<DatasetId> damaged;  // until they are written again
  std::set<DatasetId> unreadable;
  std::map<std::string, std::string> unread_indexes;  // with why

  std::map<std::string, std::vector<Manifest>> generations;  // by the address of their index
  bool ends_scrubs = true;
  Index scrubs = 0;  // that have begun
  Index copies = 0;
  Index shards_fetched = 0;

  bool has_sound(const std::string& place, const DatasetId& id) const;

 private:
  void tend();
  void copy(const Errand& errand, const CopyErrand& task);
  void fetch(const Errand& errand, const FetchErrand& task);
  void fetch_shards(const std::string& errand, const std::vector<std::pair<Rank, Copy>>& sources);
  void report(const std::string& errand, Json body, std::function<void(const Reply&)> then = {});

  World& world_;
  std::map<std::string, double> due_;  // by errand
  std::set<DatasetId> unlisted_;       // joined records that have files, and are in no generation
};

}  // namespace millrace::model
