// A turn's file has three lines: the holder's seat, a random mark, and a count that rises.
#include "cli/jobs/place_lock.hpp"

#include "base/error.hpp"
#include "base/path_lock.hpp"
#include "base/pause.hpp"

namespace millrace::inline cli {
namespace {

constexpr Seconds kBeatInterval{4};
constexpr Seconds kLookInterval{0.5};
constexpr std::string_view kEnded = "ended\n";

bool is_over(const Place& place, const std::string& file, const std::string& seat) {
  const std::optional<std::string> first = text_in(place, file);
  if (!first || first == kEnded || first->starts_with(seat + "\n")) return true;
  for (const double began = monotonic_seconds();
       monotonic_seconds() - began < kLockSilenceSeconds;) {
    std::this_thread::sleep_for(kLookInterval);
    if (const auto text = text_in(place, file); text != first) return text == kEnded;
  }
  return true;
}

}  // namespace

std::optional<std::string> text_in(const Place& place, const std::string& name) {
  try {
    return std::string(text_of(place.read_whole(name)));
  } catch (const NoSuchFile&) {
    return std::nullopt;
  }
}

std::unique_ptr<PlaceLock> PlaceLock::try_take(const Place& place, const std::string& name,
                                               const std::string& seat) {
  const auto file_of = [&](Index turn) { return fmt::format(".turns/{}.{}", name, turn); };
  const FileSizes found = place.list();
  Index turn = 1;
  while (found.contains(file_of(turn))) ++turn;
  if (turn > 1 && !is_over(place, file_of(turn - 1), seat)) return nullptr;
  const std::string head = fmt::format("{}\n{}\n", seat, to_hex(random_bytes(8)));
  for (;; ++turn) {
    const Bytes holder = place.write_if_absent(file_of(turn), bytes_of(head));
    if (text_of(holder) == head) break;
    // The request of one that was killed may have arrived only now.
    if (!text_of(holder).starts_with(seat + "\n")) return nullptr;
  }
  return std::unique_ptr<PlaceLock>(new PlaceLock(place, file_of(turn), file_of(turn + 1), head));
}

PlaceLock::PlaceLock(const Place& place, std::string file, std::string next_file, std::string head)
    : place_(place),
      file_(std::move(file)),
      next_file_(std::move(next_file)),
      head_(std::move(head)),
      beater_([this](const std::stop_token& stop) {
        for (Index beat = 1; pause_unless_stopped(stop, kBeatInterval); ++beat)
          write_if_held(head_ + std::to_string(beat));
      }) {}

PlaceLock::~PlaceLock() {
  beater_ = {};
  // After a failure, the place may be away, and would keep the command from saying so.
  if (std::uncaught_exceptions() == 0) write_if_held(kEnded);
}

// Where the place has no conditional write, two may both have made the file.
bool PlaceLock::is_held() const {
  return text_in(place_, file_).value_or("").starts_with(head_) && !text_in(place_, next_file_);
}

bool PlaceLock::has_ended(const Place& place, const std::string& file) {
  return text_in(place, file) == kEnded;
}

void PlaceLock::write_if_held(std::string_view text) const {
  try {
    if (is_held()) place_.write_whole(file_, bytes_of(text));
  } catch (const std::exception&) {
    // Others then find the holder silent.
  }
}

}  // namespace millrace::inline cli
