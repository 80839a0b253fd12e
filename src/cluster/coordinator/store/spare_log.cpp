#include "cluster/coordinator/store/spare_log.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/json.hpp"
#include "cluster/coordinator/store/seals.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::string_view kHeader = "millrace spare log 1\n";
constexpr std::size_t kSealedSizeBytes = 2 * sizeof(std::uint64_t);
constexpr Index kLeastGrowthBytes = 4 << 20;
constexpr double kRetrySeconds = 10;

Path path_of(const Site& site) { return site.data_folder / "spare-log"; }

std::string frame_of(const Json& contents) {
  const std::string body = sealed("body", text_of(Json::to_cbor(contents)));
  const std::uint64_t size = body.size();
  return sealed("size", text_of(bytes_of(std::span(&size, 1)))) + body;
}

// Nothing if one is damaged. The last may have been cut short, and was then never acknowledged.
std::optional<std::vector<Json>> frames_in(std::string_view rest) {
  std::vector<Json> frames;
  while (rest.size() >= kSealedSizeBytes) {
    const auto size_bytes = unsealed("size", rest.substr(0, kSealedSizeBytes));
    rest.remove_prefix(kSealedSizeBytes);
    std::uint64_t size = 0;
    if (size_bytes) std::memcpy(&size, size_bytes->data(), sizeof size);
    if (size > rest.size()) break;
    const auto body = size_bytes ? unsealed("body", rest.substr(0, size)) : std::nullopt;
    rest.remove_prefix(size);
    if (body)
      frames.push_back(Json::from_cbor(*body));
    else if (rest.find_first_not_of('\0') != std::string_view::npos)
      return std::nullopt;
  }
  return frames;
}

void replay(const Json& frame, SparedEntries& spared) {
  Changes& changes = spared.last.emplace();
  frame.at("removed_prefixes").get_to(changes.removed_prefixes);
  frame.at("values").get_to(changes.values);
  for (const std::string& prefix : changes.removed_prefixes) take_under(prefix, spared.entries);
  for (const auto& [key, value] : changes.values) {
    if (value)
      spared.entries[key] = *value;
    else
      spared.entries.erase(key);
  }
}

}  // namespace

std::optional<SparedEntries> read_spare_log(const Site& site) {
  const Path path = path_of(site);
  std::string stored;
  try {
    stored = read_file(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) spdlog::warn("{}", error.what());
    return std::nullopt;
  }
  const auto frames = stored.starts_with(kHeader)
                          ? frames_in(std::string_view(stored).substr(kHeader.size()))
                          : std::nullopt;
  if (!frames || frames->empty()) {
    spdlog::warn("{} is damaged", path.string());
    return std::nullopt;
  }
  SparedEntries spared{.head = {.term = frames->front().at("term")},
                       .entries = frames->front().at("entries")};
  read_member(frames->back(), "sequence", spared.head.sequence);
  for (const Json& frame : std::span(*frames).subspan(1)) replay(frame, spared);
  return spared;
}

SpareLog::SpareLog(const Site& site) : path_(path_of(site)) {}

bool SpareLog::is_due() const {
  return file_ ? size_ > 2 * first_size_ + kLeastGrowthBytes : monotonic_seconds() >= retry_at_;
}

void SpareLog::begin(const Head& next, const Values& entries) {
  const std::string stored =
      std::string(kHeader) +
      frame_of({{"term", next.term}, {"sequence", next.sequence - 1}, {"entries", entries}});
  try {
    write_file_durably(path_, bytes_of(stored));
    file_.emplace(path_, O_WRONLY);
    size_ = first_size_ = std::ssize(stored);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
    remove();
  }
}

// A full disk must not stop the changes that would make room.
void SpareLog::add(const Head& next, const Changes& changes) {
  if (!file_) {
    if (std::filesystem::exists(path_)) remove();
    return;
  }
  const std::string frame = frame_of({{"sequence", next.sequence},
                                      {"removed_prefixes", changes.removed_prefixes},
                                      {"values", changes.values}});
  try {
    file_->write_at(size_, bytes_of(frame));
    file_->sync();
    size_ += std::ssize(frame);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
    remove();
  }
}

void SpareLog::remove() {
  file_.reset();
  retry_at_ = monotonic_seconds() + kRetrySeconds;
  std::filesystem::remove(path_);
  sync_folder(path_.parent_path());
}

}  // namespace millrace::coordinator
