#include "cluster/client/transfer.hpp"

#include "base/clock.hpp"
#include "base/lanes.hpp"
#include "messages/link.hpp"

namespace millrace::inline client {
namespace {

constexpr double kSlabSeconds = 60;
constexpr double kSlowestStoringBytesPerSecond = 5e6;
// Long enough for machines to start again after a power cut.
constexpr double kLongestStallSeconds = 600;
constexpr double kRoundSeconds = 2;
constexpr Seconds kRetryPause{0.5};

// A firewall may drop calls without a word, and a route may take seconds to wake. So after this
// long the transfer begins through a coordinator, and changes over if a worker answers later.
constexpr double kFirstCallSeconds = 0.5;
// On a large cluster routes wake more slowly, and a coordinator is of less use.
constexpr double kFirstCallSecondsForAWorker = 0.01;
constexpr Seconds kCallPatience{10};
constexpr Index kWorkersToCall = 3;

}  // namespace

Transfer::Transfer(const Client& model) : model_(model.another()) {}

Transfer::~Transfer() { stop_calling_.request_stop(); }

void Transfer::persist(const std::function<void(Client&)>& requests) {
  std::list<Client> own;
  std::unique_lock lock(mutex_);
  if (idle_.empty()) idle_.push_back(model_.another());
  own.splice(own.end(), idle_, idle_.begin());
  for (bool done = false; !done; lock.lock()) {
    own.front().set_patience(carried_at_ ? kRoundSeconds : Client::kUsualPatience);
    lock.unlock();
    try {
      requests(own.front());
      done = true;
    } catch (const Unreachable& error) {
      wait_or_rethrow(error);
    }
  }
  idle_.splice(idle_.begin(), own);
}

void Transfer::wait_or_rethrow(const Unreachable& error) {
  std::unique_lock lock(mutex_);
  if (dynamic_cast<const Postponed*>(&error) == nullptr &&
      (!carried_at_ || monotonic_seconds() - *carried_at_ > kLongestStallSeconds))
    throw;
  if (!std::exchange(is_waiting_, true)) model_.announce(fmt::format("Waiting: {}", error.what()));
  lock.unlock();
  std::this_thread::sleep_for(kRetryPause);
}

// A coordinator that has lost power never answers, and looks like one that is still at work. So
// the first try is given up early, and each later one is allowed longer.
std::string Transfer::carry(HttpRequest request) {
  request.work_seconds = static_cast<double>(request.body.size()) / kSlowestStoringBytesPerSecond;
  std::string answer;
  persist([&](Client& client) {
    for (;; request.work_seconds = std::min(2 * request.work_seconds + 5, kSlabSeconds)) {
      try {
        answer = client.send(request);
        return;
      } catch (const Unanswered&) {
        if (request.work_seconds == kSlabSeconds) throw;
      }
    }
  });
  note_progress();
  return answer;
}

void Transfer::note_progress() {
  model_.check();
  const std::lock_guard lock(mutex_);
  carried_at_ = monotonic_seconds();
  is_waiting_ = false;
}

bool Transfer::reaches_workers(const Directory& directory, const TlsKey& right) {
  std::unique_lock lock(mutex_);
  if (!is_direct_ && !is_calling_ && !directory.empty() && monotonic_seconds() >= call_again_at_) {
    is_calling_ = true;
    if (!caller_.joinable())
      relay_after_ = monotonic_seconds() + kFirstCallSeconds +
                     kFirstCallSecondsForAWorker * static_cast<double>(directory.size());
    caller_ = std::jthread(std::bind_front(&Transfer::call_workers, this, directory, right,
                                           stop_calling_.get_token()));
  }
  called_.wait_for(lock, Seconds(std::max(relay_after_ - monotonic_seconds(), 0.0)),
                   [&] { return is_direct_ || !is_calling_; });
  return is_direct_;
}

void Transfer::call_workers(const Directory& directory, const TlsKey& right,
                            const std::stop_token& stop) {
  const Index count = std::min(kWorkersToCall, std::ssize(directory));
  std::string failure;
  for_each_in_lanes(0, count, count, [&](Index number) {
    const auto worker = std::next(directory.begin(), number * std::ssize(directory) / count);
    try {
      BlockingLink::connect(worker->second, right, kCallPatience, stop);
      const std::lock_guard lock(mutex_);
      is_direct_ = true;
      called_.notify_all();
    } catch (const LinkError& error) {
      const std::lock_guard lock(mutex_);
      failure = error.what();
    }
  });
  const std::lock_guard lock(mutex_);
  if (!is_direct_ && call_again_at_ == 0 && !stop.stop_requested())
    model_.announce(fmt::format(
        "The workers are out of reach, so data passes through a coordinator ({})", failure));
  is_calling_ = false;
  call_again_at_ = monotonic_seconds() + kCallPatience.count();
  called_.notify_all();
}

}  // namespace millrace::inline client
