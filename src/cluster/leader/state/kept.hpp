// What the leader knows of the copies that are kept outside the cluster, at a *target*.
#pragma once

#include <memory>
#include <set>
#include <variant>

#include "base/json.hpp"
#include "saving/dataset.hpp"
#include "saving/kept/kept_place.hpp"

namespace millrace::leader {

struct KeepTarget {
  KeptPlace place;
  double every = 0;        // seconds between the beginnings of a running job's copies
  double named = 0;        // the steady date when the administrator last named it
  bool is_marked = false;  // a folder that has been given its mark, and takes no copy without it
  std::vector<KeptPlace>
      former;  // earlier targets in S3 that still had generations, for their keys
};

// One committed copy of a job.
struct Generation {
  Index number = 0;
  std::string place;  // the address of the job's folder in the target
  std::string index;  // the name of its index there
  DatasetId save;
  double time = 0;            // of the flow
  std::string edition;        // of the job's case, and whether the job had finished
  bool lacks_output = false;  // some snapshots or records could not be read for it
  double saved_date = 0;
  double began = 0;  // a steady date
  double date = 0;   // of its commit
  bool operator==(const Generation&) const = default;
};

// The stored part, for one job.
struct KeptRecord {
  std::string place;               // where its next generation goes; empty until that is chosen
  Index begun = 0;                 // the number of the latest generation that was begun
  std::optional<Step> begun_step;  // of that one, until it commits
  // The leaders that have begun one since the last commit, each with the number of its last.
  std::vector<std::pair<Index, Index>> beginners;
  std::vector<Generation> generations;  // the oldest first
  bool owes_scrub = false;  // until its place has been read back, and any damage has been mended
  // `begun`, as of the last cold start. That may have been from a snapshot of another cluster,
  // which still counts on the generations up to this one. So they are never removed.
  Index inherited = 0;
  bool operator==(const KeptRecord&) const = default;
};

// The part that a new leader finds out again, for one job.
struct Keeping {
  // Of its copies, or of its fetches.
  struct Tries {
    std::string trouble;  // why the last failed; empty after a success
    Index failures = 0;   // in a row
    double next_at = 0;
  };
  // A generation's save that has been brought back as an upload, for a rebuild to begin at.
  struct Fetched {
    DatasetId save;
    DatasetId upload;
  };

  using Kept = std::pair<std::string, DatasetId>;  // a dataset in a place

  enum class Scrub { none, begun, done };

  Scrub scrub = Scrub::none;  // of the one that KeptRecord owes
  Tries copies;
  Tries fetches;
  bool hurries = false;                // its last copy was given up for room
  bool owes_look = false;              // the records may be older than what its place has
  std::map<Kept, std::string> unread;  // why each could not be read back
  std::set<Kept> tried_in_vain;  // those that the last copy wrote again, and still could not read
  std::map<Kept, Index> failed_fetches;
  std::set<Kept> unsound;  // found damaged, or not there
  std::string damage;      // the last that was found
  double damage_at = 0;
  std::vector<DatasetId> wanted;  // to fetch, the most urgent first
  std::optional<Fetched> fetched;
  // Of a rebuild: how far it has passed through each lost join, since a save may have no records.
  std::map<DatasetId, Step> pieces_to;
  std::optional<DatasetId> written_join;  // the pending item of its last copy, if that had one
};

// Writing one generation. If its only item is pending, it writes that and makes no generation.
struct CopyErrand {
  struct Item {
    DatasetId dataset;
    bool is_snapshot = false;
    bool is_unreadable = false;
    // Joined records that have yet to replace their parts. They get files, but no place in the
    // index.
    bool is_pending = false;
  };

  JobId job;
  std::string user;
  double submitted = 0;
  std::string edition;
  Json records;             // as a pack has them
  std::vector<Item> items;  // the save first
  KeptRecord record;        // with this generation begun
  Index author = 0;
  bool needs_mark = false;            // since the folder is known to have had that, or generations
  std::vector<Generation> landmarks;  // of any job, by which an unmarked folder is known
  std::vector<DatasetId> lost;        // whose manifests only the place may still have
  std::set<DatasetId> unsound;  // whose files are read, and written again unless they are sound
  double seconds = 0;           // as in Delivery
};

// Bringing one dataset's missing shards into the cluster.
struct FetchErrand {
  DatasetId source;   // as the kept copy names it
  std::string index;  // that has its manifest; empty if the leader has that
};

// I/O that the leading coordinator does in the background, for as long as the leader lists it. It
// reports by the requests of kept/errands.hpp.
struct Errand {
  std::string id;  // no leader uses it again
  KeptPlace place;
  std::variant<CopyErrand, FetchErrand> task;
};

struct RunningCopy {
  std::shared_ptr<const Errand> errand;
  Generation generation;  // as far as it is known
  double began = 0;

  const CopyErrand& task() const { return std::get<CopyErrand>(errand->task); }
};

struct RunningFetch {
  std::shared_ptr<const Errand> errand;
  std::string upload;  // that takes its shards; empty until the manifest is known
  // For each of that upload's shards, its rank and its checksum in the kept copy.
  std::vector<std::pair<Rank, std::uint64_t>> shards;
  bool is_for_unpacking = false;
  std::string error;  // of one for unpacking, which has ended and waits to tell its client
};

MILLRACE_HAS_JSON(KeepTarget);
MILLRACE_HAS_JSON(KeptRecord);

}  // namespace millrace::leader
