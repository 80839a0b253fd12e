#include "saving/store.hpp"

#include <spdlog/spdlog.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "saving/copy_file.hpp"

namespace millrace {
namespace {

constexpr std::size_t kRememberedDead = 1024;
constexpr Seconds kMeasureInterval{1};
constexpr Seconds kSurveyInterval{10};

std::string disk_id_of(const Path& folder) {
  const Path path = folder / "disk-id";
  if (!std::filesystem::exists(path)) write_file_durably(path, bytes_of(to_hex(random_bytes(8))));
  return read_file(path);
}

}  // namespace

Store::Store(Path folder) : folder_(std::move(folder)) {
  create_folders(folder_);
  std::filesystem::remove_all(incoming_folder(folder_));
  disk_id_ = disk_id_of(folder_);
  survey();
  measure();
  housekeeper_ = std::jthread([this](const std::stop_token& stop) { keep_house(stop); });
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

std::vector<DatasetId> Store::inventory() const {
  const std::lock_guard lock(mutex_);
  return {held_.begin(), held_.end()};
}

void Store::remove(const DatasetId& dataset) {
  const std::lock_guard lock(mutex_);
  held_.erase(dataset);
  noted_.erase(dataset);
  if (dead_.insert(dataset).second) dead_in_order_.push_back(dataset);
  if (dead_in_order_.size() > kRememberedDead) {
    dead_.erase(dead_in_order_.front());
    dead_in_order_.pop_front();
  }
  for (auto& [used, work] : uses_)
    if (used == dataset) work.request_stop();
  to_delete_.insert(dataset);
  wake_.notify_one();
}

void Store::keep_house(const std::stop_token& stop) {
  double last_survey = monotonic_seconds();
  for (bool is_last = false; !is_last;) {
    std::set<DatasetId> doomed;
    {
      std::unique_lock lock(mutex_);
      wake_.wait_for(lock, stop, kMeasureInterval, [&] { return !to_delete_.empty(); });
      is_last = stop.stop_requested();
      doomed.swap(to_delete_);
    }
    try {
      std::error_code ignored;  // the next survey finds whatever is left
      for (const DatasetId& dataset : doomed)
        std::filesystem::remove_all(folder_ / dataset.text(), ignored);
      measure();
      if (monotonic_seconds() - last_survey > kSurveyInterval.count()) {
        last_survey = monotonic_seconds();
        survey();
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot look after {}: {}", folder_.string(), error.what());
    }
  }
}

// Finds what other processes have written, such as a solver that died before it could say so.
void Store::survey() {
  std::set<DatasetId> found;
  for (const auto& entry : std::filesystem::directory_iterator(folder_))
    if (const auto dataset = DatasetId::parse(entry.path().filename().string()))
      found.insert(*dataset);

  const std::lock_guard lock(mutex_);
  for (const DatasetId& dataset : dead_)
    if (found.erase(dataset) > 0) to_delete_.insert(dataset);
  held_ = std::move(found);
  held_.merge(std::exchange(noted_, {}));
}

void Store::measure() {
  const std::filesystem::space_info space = std::filesystem::space(folder_);
  free_bytes_ = static_cast<Index>(space.available);
  total_bytes_ = static_cast<Index>(space.capacity);
}

}  // namespace millrace
