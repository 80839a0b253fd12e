#include "saving/kept/courier.hpp"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/pause.hpp"
#include "saving/kept/kept_shard.hpp"
#include "saving/shard_fetcher.hpp"
#include "saving/shard_upload.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr double kOutcomeSeconds = 3600;  // for which an outcome waits to be asked for
// Longer than a coordinator's, since all the workers share the place at once.
constexpr Seconds kPlacePatience{90};
constexpr double kLeastBytesPerSecond = 4e6;

// Sleeps so as to keep a rate, but only while a job is stepping on this machine. Time that was lost
// is not made up, since a burst would hold up the step's messages.
std::function<void(Index)> pace_for(const Delivery& delivery, const SharedForeground& foreground,
                                    const std::stop_token& stop) {
  constexpr double kSlackSeconds = 0.02;
  const double passes = delivery.only_checks ? 1 : 2;
  const double seconds_per_byte =
      std::min(delivery.seconds / passes / static_cast<double>(delivery.shard.record.bytes + 1),
               1 / kLeastBytesPerSecond);
  return [&foreground, stop, seconds_per_byte, due = monotonic_seconds()](Index bytes) mutable {
    const double now = monotonic_seconds();
    if (foreground.step_seconds > 0) due += seconds_per_byte * static_cast<double>(bytes);
    due = std::max(due, now - kSlackSeconds);
    if (due > now) pause_unless_stopped(stop, Seconds(due - now));
  };
}

Payload payload_from(ShardFetcher& fetcher, const Copy& whole, const Placement& placement) {
  return [&](const auto& add) {
    for (Index first = 0; first < whole.chunks(); first += ShardFetcher::kBatchChunks) {
      std::vector<Index> numbers(std::min(ShardFetcher::kBatchChunks, whole.chunks() - first));
      std::iota(numbers.begin(), numbers.end(), first);
      const ByteView chunks = fetcher.fetch(whole, placement, numbers);
      for (const Index number : numbers)
        add(chunks_at(chunks, number - first)
                .first(std::min(kPayloadBytes, whole.shard_bytes - number * kPayloadBytes)));
    }
  };
}

// Throws unless the place has that shard.
void read_back(const Place& place, const Copy& whole, const std::function<void(Index)>& pace) {
  kept_payload(place, whole)([&](ByteView run) { pace(std::ssize(run)); });
}

bool is_sound(const Place& place, const Copy& whole, const std::function<void(Index)>& pace) {
  try {
    read_back(place, whole, pace);
    return true;
  } catch (const KeptFault&) {
    return false;
  }
}

}  // namespace

Courier::Courier(Home home, Store& store, StorageServer::Protect protect)
    : home_(std::move(home)), store_(store), protect_(std::move(protect)) {}

Courier::~Courier() {
  for (Trip& trip : trips_) trip.stop.request_stop();
}

StorageReply Courier::ask(const Delivery& delivery) {
  const std::pair work(ShardId{delivery.shard.dataset, delivery.shard.record.rank},
                       delivery.only_checks);
  const double now = monotonic_seconds();
  const std::lock_guard lock(mutex_);
  trips_.remove_if([&](const Trip& trip) {
    return trip.has_ended() && (trip.work == work ? trip.token != delivery.token
                                                  : now - trip.asked_at > kOutcomeSeconds);
  });
  const auto trip = std::ranges::find(trips_, work, &Trip::work);
  if (trip == trips_.end()) {
    const RenewablePlace place(delivery.place);
    if (const std::stop_source stop;
        std::ranges::count(trips_, false, &Trip::has_ended) < kMostDeliveriesOfAWorker)
      trips_.push_back(
          {delivery.token, work, now, stop, place,
           std::async(std::launch::async, &Courier::run, this, delivery, place, stop)});
  } else if (trip->token != delivery.token) {
    trip->stop.request_stop();
  } else if (trip->has_ended()) {
    StorageReply outcome = trip->outcome.get();
    trips_.erase(trip);
    return outcome;
  } else {
    trip->asked_at = now;
    trip->place.renew(delivery.place);
  }
  return {StorageOutcome::ready};
}

StorageReply Courier::run(const Delivery& delivery, const RenewablePlace& kept,
                          const std::stop_source& stop) const {
  try {
    validate(delivery.shard.record);
    if (delivery.only_checks) {
      check(delivery, kept, stop.get_token());  // the cluster may no longer have the dataset
    } else {
      const Store::Use use(store_, delivery.shard.dataset, stop);
      if (delivery.fetched) return fetch(delivery, kept, stop.get_token());
      write(delivery, kept, stop.get_token());
    }
    return {.outcome = StorageOutcome::done, .digest = delivery.shard.record.checksum};
  } catch (const std::exception& error) {
    if (!stop.stop_requested()) spdlog::warn("{}: {}", delivery.place.address, error.what());
    const bool is_damage = dynamic_cast<const KeptDamage*>(&error) != nullptr;
    return {StorageOutcome::failed, error.what(), is_damage ? error.what() : ""};
  }
}

void Courier::write(const Delivery& delivery, const RenewablePlace& kept,
                    const std::stop_token& stop) const {
  const ProtectTask& shard = delivery.shard;
  const Copy whole = Copy::whole(shard.dataset, shard.record);
  const auto pace = [&] { return pace_for(delivery, home_.foreground, stop); };
  const auto place = kept.open(home_.key, {stop, kPlacePatience, pace()});
  if (is_sound(*place, whole, pace())) return;
  ShardFetcher fetcher(CopySource(shard.directory, home_.key, home_.name, home_.folder, stop));
  place->write(kept_name(whole), whole.shard_bytes, [&](const auto& add) {
    if (!pass_on_shard(whole, payload_from(fetcher, whole, shard.record.placement), add))
      fail("{} fails its checksum on {}", whole.name(), home_.name);
  });
  try {
    read_back(*place, whole, pace());
  } catch (const KeptDamage&) {
    // Or the next copy would go by its name and size. A removal could arrive after it is mended.
    place->write_whole(kept_name(whole) + kDoubtMark, {});
    fail("{} does not read back as it was written", kept_name(whole));
  }
}

void Courier::check(const Delivery& delivery, const RenewablePlace& kept,
                    const std::stop_token& stop) const {
  read_back(*kept.open(home_.key, {stop, kPlacePatience}),
            Copy::whole(delivery.shard.dataset, delivery.shard.record),
            pace_for(delivery, home_.foreground, stop));
}

StorageReply Courier::fetch(const Delivery& delivery, const RenewablePlace& kept,
                            const std::stop_token& stop) const {
  const auto place = kept.open(home_.key, {stop, kPlacePatience});
  ProtectTask shard = delivery.shard;
  store_.note(shard.dataset);
  shard.record =
      write_shard(home_.folder, shard.dataset, shard.record,
                  kept_payload(*place, delivery.fetched.value()), std::nullopt, shard.purpose);
  const auto promise = std::make_shared<std::promise<ProtectResult>>();
  std::future<ProtectResult> future = promise->get_future();
  protect_(shard, [promise](ProtectResult result) { promise->set_value(std::move(result)); });
  while (future.wait_for(Seconds(0.1)) != std::future_status::ready)
    if (stop.stop_requested()) fail("the fetch was stopped");
  const ProtectResult result = future.get();
  if (!result.error.empty()) return {.error = result.error, .failed = result.failed};
  return {.outcome = StorageOutcome::done, .digest = shard.record.checksum};
}

}  // namespace millrace::inline saving::storage
