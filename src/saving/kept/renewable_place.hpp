// A kept place whose keys may be replaced while it is being read or written.
#pragma once

#include <mutex>

#include "places/place.hpp"
#include "saving/kept/kept_place.hpp"

namespace millrace::inline saving {

// Its copies share the keys. Thread-safe.
class RenewablePlace {
 public:
  explicit RenewablePlace(const KeptPlace& place) { renew(place); }

  void renew(const KeptPlace& place) const {
    const std::lock_guard lock(shared_->mutex);
    shared_->place = place;
  }

  KeptPlace latest() const {
    const std::lock_guard lock(shared_->mutex);
    return shared_->place;
  }

  std::unique_ptr<Place> open(const ClusterKey& key, PlaceOptions options) const {
    options.renewed = [*this, key] { return latest().access(key).s3; };
    return Place::open(latest().access(key), options);
  }

 private:
  struct Shared {
    std::mutex mutex;
    KeptPlace place;
  };

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace millrace::inline saving
