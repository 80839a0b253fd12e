#include "saving/store.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <sstream>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "saving/copy_file.hpp"

namespace millrace::inline saving::storage {
namespace {

// Late copies of a removed dataset are refused for this long. One that comes later still is removed
// again, unless it is of a fallback that was only making room.
constexpr double kRememberedDeadSeconds = 60;
constexpr Seconds kMeasureInterval{1};
constexpr Seconds kSurveyInterval{10};
constexpr Seconds kLongestSurvey{60};
constexpr Seconds kSpareLife{3600};  // longer than the longest default interval between saves
// The save before one that has committed is removed well within this, and then is the spare.
constexpr Seconds kAwaitDeadShard{2};
// A disk that is too small for one job's copies may still serve another's, so its trials shrink.
constexpr Seconds kTrialHalfLife{60};
// A new spare is cached a part at a time, so that no step bears much of the cost.
constexpr Index kSpareParts = 24;

constexpr double kNever = std::numeric_limits<double>::infinity();

void read_past_cache(const Path& path) {
  const File file(path, O_RDONLY);
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  Bytes first(std::min<Index>(file.size(), 1));
  file.read_at(0, first);
}

// The line that names a cluster. It checks itself, so that damage is not taken for another cluster.
std::string cluster_line(std::uint64_t cluster) {
  return fmt::format("cluster {:016x} {:016x}\n", cluster, checksum({}, cluster));
}

std::optional<std::uint64_t> cluster_in(const std::string& line) {
  std::istringstream words(line);
  std::string label;
  std::uint64_t cluster = 0;
  words >> label >> std::hex >> cluster;
  return line == cluster_line(cluster) ? std::optional(cluster) : std::nullopt;
}

}  // namespace

Store::Store(Path folder, const ClusterKey& key) : folder_(std::move(folder)) {
  create_folders(folder_);
  std::filesystem::remove_all(incoming_folder(folder_));
  std::filesystem::remove(spare_path(folder_));
  std::filesystem::remove_all(floor_path(folder_));
  survey();
  claim_disk(key);
  if (held_.empty()) stored_bytes_ = 0;
  measure();
  housekeeper_ = std::jthread([this](const std::stop_token& stop) { keep_house(stop); });
}

// Job numbers repeat between clusters, so a leader would take another's saves for its own dead
// ones.
void Store::claim_disk(const ClusterKey& key) {
  const Path path = folder_ / "disk-id";
  const std::string stored = std::filesystem::exists(path) ? read_file(path) : "";
  disk_id_ = stored.substr(0, stored.find('\n'));
  const std::optional<std::uint64_t> owner = cluster_in(stored.substr(stored.find('\n') + 1));
  const std::uint64_t ours = key.ring().cluster;
  if (owner == ours) return;
  if (owner && !held_.empty())
    fail<BadInput>(
        "{} holds the saves of a cluster with another node.key; give this worker a folder of its "
        "own, or remove that one. If the key was changed by hand, delete the second line of {}",
        folder_.string(), path.string());
  if (disk_id_.empty()) disk_id_ = to_hex(random_bytes(8));
  write_file_durably(path, bytes_of(disk_id_ + '\n' + cluster_line(ours)));
}

Store::Use::Use(Store& store, const DatasetId& dataset, std::stop_source work) : store_(store) {
  const std::lock_guard lock(store.mutex_);
  if (store.dead_.contains(dataset)) fail("{} has been removed", dataset.text());
  entry_ = store.uses_.emplace(store.uses_.end(), dataset, std::move(work));
}

Store::Use::~Use() {
  const std::lock_guard lock(store_.mutex_);
  // The work may have made the folder again.
  if (store_.dead_.contains(entry_->first)) {
    store_.to_delete_.insert(entry_->first);
    store_.wake_.notify_one();
  }
  store_.uses_.erase(entry_);
}

void Store::note(const DatasetId& dataset) {
  const std::lock_guard lock(mutex_);
  if (dead_.contains(dataset)) return;
  held_.insert(dataset);
  noted_.insert(dataset);
}

void Store::note_sound(const Copy& copy) {
  const std::lock_guard lock(mutex_);
  if (!dead_.contains(copy.shard.dataset)) watch_.add(copy);
}

void Store::note_written(const Copy& shard) {
  const DatasetId& dataset = shard.shard.dataset;
  if (!shard.is_bulk() || dataset.kind != DatasetKind::save) return;
  const std::lock_guard lock(mutex_);
  expected_bytes_.reset();
  if (!dead_.contains(dataset)) written_[dataset] = final_path(folder_, shard);
}

void Store::expect_shard(Index bytes) {
  const std::lock_guard lock(mutex_);
  expected_bytes_ = bytes > kLargestLightShard ? bytes : 0;
  expected_since_ = monotonic_seconds();
}

void Store::hold_floor(Index bytes) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(floor_bytes_, bytes) != bytes) wake_.notify_one();
}

Floor Store::floor() const {
  const std::lock_guard lock(mutex_);
  return floor_;
}

void Store::note_failed_write(Index bytes) {
  const std::lock_guard lock(mutex_);
  failed_bytes_ = bytes;
  failed_at_ = monotonic_seconds();
}

bool Store::is_unwritable() const {
  const std::lock_guard lock(mutex_);
  return failed_bytes_.has_value() || is_out_of_order();
}

std::vector<DatasetId> Store::inventory() const {
  const std::lock_guard lock(mutex_);
  if (is_out_of_order()) return {};
  return {held_.begin(), held_.end()};
}

void Store::list(const std::vector<DatasetId>& datasets) {
  const std::lock_guard lock(mutex_);
  auto earlier = std::exchange(listings_, {});
  for (const DatasetId& dataset : datasets) listings_[dataset] = std::move(earlier[dataset]);
}

std::vector<Listing> Store::listings() const {
  const std::lock_guard lock(mutex_);
  std::vector<Listing> ready;
  for (const auto& [dataset, listing] : listings_)
    if (listing) ready.push_back(*listing);
  return ready;
}

void Store::make_listings() {
  std::unique_lock lock(mutex_);
  std::vector<DatasetId> wanted;
  for (const auto& [dataset, listing] : listings_)
    if (!listing) wanted.push_back(dataset);
  for (const DatasetId& dataset : wanted) {
    lock.unlock();
    Listing listing = list_copies(folder_, dataset);
    lock.lock();
    if (listings_.contains(dataset)) listings_[dataset] = std::move(listing);
  }
}

std::optional<Index> Store::stored_bytes() const {
  const std::lock_guard lock(mutex_);
  return stored_bytes_;
}

void Store::remove(const DatasetId& dataset) {
  const std::lock_guard lock(mutex_);
  held_.erase(dataset);
  noted_.erase(dataset);
  watch_.forget(dataset);
  dead_[dataset] = monotonic_seconds();
  for (auto& [used, work] : uses_)
    if (used == dataset) work.request_stop();
  to_delete_.insert(dataset);
  wake_.notify_one();
}

void Store::discard(const Listing& copies) {
  const std::lock_guard lock(mutex_);
  for (const auto& [rank, kind] : copies.copies) discarded_.insert({{copies.dataset, rank}, kind});
  wake_.notify_one();
}

// An empty folder goes too, or the inventory would go on naming its dataset.
void Store::delete_discarded() {
  std::unique_lock lock(mutex_);
  const auto discarded = std::exchange(discarded_, {});
  lock.unlock();
  std::error_code ignored;  // a later listing shows whatever is left
  for (const auto& [shard, kind] : discarded) {
    const Copy copy{
        .shard = shard, .data_fragments = kind.data_fragments, .fragment = kind.fragment};
    remove_for_floor(folder_, final_path(folder_, copy));
    watch_.note_deleted(copy);
    std::filesystem::remove(folder_ / shard.dataset.text(), ignored);
  }
}

void Store::keep_house(const std::stop_token& stop) {
  double last_survey = monotonic_seconds();
  double last_look = last_survey;
  Index tried_floor = 0;
  for (bool is_last = false; !is_last;) {
    std::set<DatasetId> doomed;
    {
      std::unique_lock lock(mutex_);
      wake_.wait_for(lock, stop, kMeasureInterval, [&] {
        return !to_delete_.empty() || !discarded_.empty() || floor_bytes_ != tried_floor;
      });
      tried_floor = floor_bytes_;
      is_last = stop.stop_requested();
      doomed.swap(to_delete_);
      std::erase_if(dead_, [now = monotonic_seconds()](const auto& dead) {
        return now - dead.second > kRememberedDeadSeconds;
      });
    }
    try {
      std::error_code ignored;  // the next survey finds whatever is left
      for (const DatasetId& dataset : doomed) {
        recycle(dataset);
        remove_for_floor(folder_, folder_ / dataset.text());
      }
      delete_discarded();
      make_listings();
      // Before anything that a dead disk would cut short.
      if (monotonic_seconds() - last_look >= kMeasureInterval.count()) {
        last_look = monotonic_seconds();
        look_for_losses();
      }
      const bool surveys = monotonic_seconds() - last_survey > kSurveyInterval.count();
      if (surveys) {
        last_survey = monotonic_seconds();
        survey();
      }
      tend_floor(is_last);
      try_writing();
      prepare_spare();
      if (spare_until_ > 0 && (is_last || monotonic_seconds() > spare_until_)) {
        std::filesystem::remove(spare_path(folder_), ignored);
        spare_until_ = 0;
      }
      if (!is_last) count_stored(surveys);
    } catch (const std::exception& error) {
      spdlog::warn("cannot look after {}: {}", folder_.string(), error.what());
    }
  }
}

// A spare is kept only while its job has a later save here, so it goes when the job is deleted.
void Store::recycle(const DatasetId& dead) {
  std::unique_lock lock(mutex_);
  const auto shard = written_.extract(dead);
  if (shard.empty()) return;
  const auto later = written_.upper_bound(dead);
  const bool is_job_alive = later != written_.end() && later->first.job == dead.job;
  lock.unlock();

  std::error_code ignored;  // then the next save makes a new file
  if (is_job_alive) std::filesystem::rename(shard.mapped(), spare_path(folder_), ignored);
  spare_until_ = monotonic_seconds() + (is_job_alive ? kSpareLife.count() : 0);
  uncached_ = {};
}

void Store::prepare_spare() {
  std::unique_lock lock(mutex_);
  const bool is_due = monotonic_seconds() - expected_since_ > kAwaitDeadShard.count();
  const std::optional<Index> bytes = is_due ? std::exchange(expected_bytes_, {}) : std::nullopt;
  if (bytes == 0 && written_.empty() && spare_until_ > 0) spare_until_ = expected_since_;
  lock.unlock();

  if (bytes && *bytes > 0) {
    spare_until_ = monotonic_seconds() + kSpareLife.count();
    if (!std::filesystem::exists(spare_path(folder_)) && create_spare(folder_, *bytes))
      uncached_ = {0, *bytes};
  }
  if (uncached_.empty()) return;
  const Index end = std::min(uncached_.begin + uncached_.end / kSpareParts + 1, uncached_.end);
  uncached_.begin = cache_spare(folder_, {uncached_.begin, end}) ? end : uncached_.end;
}

// A disk that hangs here is out of order, as it would be in a survey.
void Store::look_for_losses() {
  std::unique_lock lock(mutex_);
  surveying_since_ = monotonic_seconds();
  lock.unlock();
  watch_.look();
  lock.lock();
  surveying_since_ = kNever;
}

// Finds what other processes have written, such as a solver that died before it could say so. A
// disk that has died may still list its files from the cache, but it reads none.
void Store::survey() {
  std::unique_lock lock(mutex_);
  surveying_since_ = monotonic_seconds();
  lock.unlock();
  std::set<DatasetId> found;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(folder_))
      if (const auto dataset = DatasetId::parse(entry.path().filename().string()))
        found.insert(*dataset);
    if (const Path id = folder_ / "disk-id"; may_exist(id)) read_past_cache(id);
  } catch (const std::system_error& error) {
    lock.lock();
    surveying_since_ = kNever;
    is_dead_ = is_dead_ || is_fault_of_disk(error.code());
    throw;
  }

  lock.lock();
  surveying_since_ = kNever;
  is_dead_ = false;
  for (const auto& [dataset, since] : dead_)
    if (found.erase(dataset) > 0) to_delete_.insert(dataset);
  // A copy that is on its way in has no folder yet.
  for (const auto& [dataset, work] : uses_)
    if (held_.contains(dataset)) found.insert(dataset);
  held_ = std::move(found);
  held_.merge(std::exchange(noted_, {}));
}

// With the mutex held.
bool Store::is_out_of_order() const {
  return is_dead_ || monotonic_seconds() - surveying_since_ > kLongestSurvey.count();
}

void Store::tend_floor(bool is_last) {
  std::unique_lock lock(mutex_);
  const Index asked = is_last ? 0 : floor_bytes_;
  lock.unlock();
  const Index held = saving::hold_floor(folder_, asked);
  measure();
  lock.lock();
  floor_ = {asked, held};
}

void Store::measure() {
  const std::filesystem::space_info space = std::filesystem::space(folder_);
  free_bytes_ = static_cast<Index>(space.available) + bytes_set_aside(folder_);
  total_bytes_ = static_cast<Index>(space.capacity);
}

void Store::try_writing() {
  std::unique_lock lock(mutex_);
  if (!failed_bytes_) return;
  const double since = failed_at_;
  const double bytes = static_cast<double>(*failed_bytes_) *
                       std::exp2(std::ceil((since - monotonic_seconds()) / kTrialHalfLife.count()));
  lock.unlock();
  const bool succeeded = can_write(folder_, static_cast<Index>(bytes) + 1);
  lock.lock();
  if (succeeded && failed_at_ == since) failed_bytes_.reset();
}

void Store::count_stored(bool has_surveyed) {
  std::unique_lock lock(mutex_);
  const std::set<DatasetId> held = held_, noted = noted_;
  lock.unlock();
  const Index bytes = stored_.count(held, has_surveyed ? held : noted);
  lock.lock();
  stored_bytes_ = bytes;
}

}  // namespace millrace::inline saving::storage
