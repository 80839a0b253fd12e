#include "cluster/worker/witness.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cluster/protocol/hello.hpp"

namespace millrace::inline worker {
namespace {

constexpr Index kFormat = 1;
constexpr Seconds kWriteInterval{5};
// The file is one sector, written in place. That is atomic, and works on a full disk.
constexpr std::size_t kFileBytes = 512;

// An empty file that outlasts the note.
Path trace_of(Path file) { return file.replace_extension("written"); }

Path receipts_beside(Path file) { return file.replace_filename("receipts.json"); }
Path place_beside(Path file) { return file.replace_filename("relay.json"); }

std::string text_of(const Path& file) {
  return std::filesystem::exists(file) ? read_file(file) : "";
}

std::string with_checksum(const char* name, const Json& contents, std::uint64_t cluster) {
  return Json{{"format", kFormat}, {name, contents}, {"sum", checksum(encode(contents), cluster)}}
      .dump();
}

// Nothing if the file's text is damaged, or another cluster's.
std::optional<Json> checked(const char* name, const Path& file, const std::string& text,
                            std::uint64_t cluster) {
  Json stored = Json::parse(text, nullptr, false);
  if (!stored.is_object() || stored["sum"] != checksum(encode(stored[name]), cluster))
    return std::nullopt;
  if (stored["format"] > kFormat)
    fail<BadInput>("{} was written by a newer millrace", file.string());
  return std::optional<Json>(std::in_place, std::move(stored[name]));
}

Testimony read_testimony(const Path& file, std::uint64_t cluster) {
  const std::string text = text_of(file);
  // Earlier releases left no trace, and one that was killed in its first write left an empty note.
  if (text.empty()) return {.is_lost = std::filesystem::exists(trace_of(file))};
  const std::optional<Json> stored = checked("testimony", file, text, cluster);
  return stored ? stored->get<Testimony>() : Testimony{.is_lost = true};
}

Receipts read_receipts(const Path& file, std::uint64_t cluster) {
  const std::optional<Json> stored = checked("receipts", file, text_of(file), cluster);
  return stored ? stored->get<Receipts>() : Receipts();
}

// A relay of another protocol could not say so.
std::optional<TreePlace> read_place(const Path& file, std::uint64_t cluster) {
  const std::optional<Json> stored = checked("place", file, text_of(file), cluster);
  if (!stored || stored->is_null() || stored->at("protocol") != kProtocolVersion)
    return std::nullopt;
  return TreePlace{stored->at("relay").get<Address>(),
                   stored->at("heartbeat_seconds").get<double>()};
}

}  // namespace

Witness::Witness(Path file, const ClusterKey& key)
    : file_(std::move(file)),
      cluster_(key.ring().cluster),
      latest_(read_testimony(file_, cluster_)),
      stored_(latest_),
      receipts_(read_receipts(receipts_beside(file_), cluster_)),
      place_(read_place(place_beside(file_), cluster_)),
      writer_(std::bind_front(&Witness::keep_writing, this)) {}

void Witness::note(const Mark& mark, const DiskAges& ages, const RevokedTokens& revoked) {
  const std::lock_guard lock(mutex_);
  if (mark < latest_.mark) return;
  const bool was_stored = latest_.mark == stored_.mark;
  latest_ = {.mark = mark, .ages = ages, .revoked = revoked};
  if (is_urgent() || (was_stored && mark != stored_.mark)) changed_.notify_one();
}

// A backup is made between two terms, so a new term's first mark is what shows it to be old. And
// with no ages a worker is no witness at all, though a new cluster's first orders have no mark.
bool Witness::is_urgent() const {
  return latest_.mark.author != stored_.mark.author || latest_.revoked != stored_.revoked ||
         (stored_.ages.empty() && !latest_.ages.empty());
}

void Witness::when_durable(std::function<void()> act) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(std::move(act));
  changed_.notify_one();
}

void Witness::keep(const Receipts& receipts) {
  bool is_news = false;
  for (const Receipt& receipt : receipts) is_news |= add_receipt(receipts_, receipt);
  if (is_news)
    when_durable([this, all = receipts_] { write(receipts_beside(file_), "receipts", all); });
}

// The period changes with each worker that joins a large cluster.
void Witness::keep(const std::optional<TreePlace>& place) {
  const auto roughly = [](std::optional<TreePlace> exact) {
    if (exact) exact->heartbeat_seconds = std::floor(2 * exact->heartbeat_seconds) / 2;
    return exact && exact->heartbeat_seconds > kHeartbeatSeconds ? exact : std::nullopt;
  };
  if (std::exchange(place_, roughly(place)) == roughly(place)) return;
  Json stored;
  if (place_)
    stored = {{"protocol", kProtocolVersion},
              {"relay", place_->relay},
              {"heartbeat_seconds", place_->heartbeat_seconds}};
  when_durable([this, stored] { write(place_beside(file_), "place", stored); });
}

void Witness::keep_writing(const std::stop_token& stop) {
  const auto is_awaited = [&] { return !waiting_.empty() || is_urgent(); };
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return is_awaited() || latest_.mark != stored_.mark; })) {
    const Testimony testimony = latest_;
    const bool is_new = is_urgent() || testimony.mark != stored_.mark;
    stored_ = testimony;
    const auto acts = std::exchange(waiting_, {});
    lock.unlock();
    if (is_new) write(testimony);
    for (const auto& act : acts) act();
    lock.lock();
    changed_.wait_for(lock, stop, kWriteInterval, is_awaited);
  }
}

// A failure holds nothing up, for a full disk is cured only by the deletions that wait here.
void Witness::write(const Testimony& testimony) const {
  std::string text = with_checksum("testimony", testimony, cluster_);
  try {
    const bool is_new =
        !std::filesystem::exists(file_) || !std::filesystem::exists(trace_of(file_));
    File file(file_, O_WRONLY | O_CREAT);
    // The ages of many coordinators take more, and none of a longer note may be left.
    text.resize(round_up(std::max(std::ssize(text), file.size()), kFileBytes), ' ');
    file.write_at(0, bytes_of(text));
    file.sync();
    if (!is_new) return;
    sync_folder(file_.parent_path());
    write_file_durably(trace_of(file_), {});
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

// A receipt that is lost costs no data: restored records then wait for what it covered.
void Witness::write(const Path& file, const char* name, const Json& contents) const {
  try {
    write_file_durably(file, bytes_of(with_checksum(name, contents, cluster_)));
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace millrace::inline worker
