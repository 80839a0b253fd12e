#include "places/place.hpp"

#include <thread>

#include "places/folder_place.hpp"
#include "places/s3_place.hpp"

namespace millrace::inline places {
namespace {

Bytes read_with_tries(const Place& place, const std::string& name, Index offset, Index bytes) {
  constexpr int kMostTries = 3;
  constexpr Seconds kPause{0.2};
  for (int tries = 1;; ++tries) {
    try {
      return place.read(name, offset, bytes);
    } catch (const UnreadableFile&) {
      if (tries == kMostTries) throw;
    }
    std::this_thread::sleep_for(kPause);
  }
}

}  // namespace

std::unique_ptr<Place> Place::open(const PlaceAccess& access, const PlaceOptions& options) {
  return is_in_s3(access.address) ? open_s3_place(access, options)
                                  : open_folder_place(access.address, options);
}

void Place::write_whole(const std::string& name, ByteView contents) const {
  write(name, std::ssize(contents), [&](const auto& add) { add(contents); });
}

Bytes Place::read_whole(const std::string& name) const {
  Bytes whole;
  payload(name)([&](ByteView run) { whole.insert(whole.end(), run.begin(), run.end()); });
  return whole;
}

std::optional<Bytes> Place::read_if_there(const std::string& name) const {
  try {
    return read_whole(name);
  } catch (const NoSuchFile&) {
    return std::nullopt;
  }
}

Payload Place::payload(std::string name) const {
  return [this, name = std::move(name)](const auto& add) {
    constexpr Index kRunBytes = 8 << 20;
    for (Index offset = 0;; offset += kRunBytes) {
      const Bytes run = read_with_tries(*this, name, offset, kRunBytes);
      add(run);
      if (std::ssize(run) < kRunBytes) return;
    }
  };
}

}  // namespace millrace::inline places
