#include "cluster/coordinator/store/damage_watch.hpp"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/store/entries.hpp"

namespace millrace::coordinator {
namespace {

constexpr double kCheckingSeconds = 20;
constexpr Index kChecksWhileLeading = 5;
constexpr int kEntriesBetweenLooks = 500;

}  // namespace

DamageWatch::DamageWatch(const Site& site, EtcdClient& etcd, Peers& peers)
    : site_(site),
      etcd_(etcd),
      peers_(peers),
      checker_("checking the records", [this] { return check_entries(); }) {}

void DamageWatch::stop() {
  is_stopping_ = true;
  checker_.stop();
}

void DamageWatch::begin_again() {
  ++joins_;
  peers_.set(&Greeting::has_sound_entries, std::nullopt);
  checker_.wake();
}

// A lone coordinator's entries are checked and mended as each term begins.
Seconds DamageWatch::check_entries() {
  if (site_.alone()) return Seconds(3600);
  if (!peers_.own().ready) return Seconds(0.2);
  const double began = monotonic_seconds();
  const Index joins = joins_;
  // In a large store this is long work, which must not hold up a new leader.
  const bool is_sound = has_sound_entries(etcd_, [this, count = 0]() mutable {
    const auto is_loading = [](const Greeting& each) { return each.leading && each.loading; };
    if (++count % kEntriesBetweenLooks != 0) return;
    while (!is_stopping_ && (is_loading(peers_.own()) || peers_.count(is_loading) > 0))
      std::this_thread::sleep_for(Seconds(0.1));
  });
  if (joins != joins_) return Seconds(0);
  if (!is_sound && !peers_.own().is_damaged())
    spdlog::error("some of this coordinator's records are damaged");
  failed_checks_ = is_sound ? 0 : failed_checks_ + 1;
  peers_.set(&Greeting::has_sound_entries, is_sound);
  const double rest = std::max(kCheckingSeconds, 100 * (monotonic_seconds() - began));
  return Seconds(is_sound ? rest : rest / 10);
}

// Until the others can do without its vote, it is of more use as it is. They go one at a time.
bool DamageWatch::should_rejoin() const {
  const Greeting own = peers_.own();
  if (!own.is_damaged() || !own.has_quorum()) return false;
  // A leader mends what was damaged before its term, with no break in its service.
  if (own.leading && failed_checks_ < kChecksWhileLeading) return false;
  for (const auto& [name, other] : peers_.answering())
    if (other.is_damaged() && other.has_quorum() && name < site_.own.name &&
        (other.has_damaged_head || !own.has_damaged_head))
      return false;
  const auto can_help = [&](const Greeting& other) {
    return other.ready && (own.has_damaged_head || other.has_sound_entries == true);
  };
  const auto goes_first = [&](const Greeting& other) {
    return other.has_damaged_head && !own.has_damaged_head;
  };
  return peers_.count(&Greeting::has_quorum) >= site_.majority() && peers_.count(can_help) > 0 &&
         peers_.count(goes_first) == 0;
}

}  // namespace millrace::coordinator
