#include "cli/jobs/job_follower.hpp"

#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"

namespace millrace::inline cli {
namespace {

constexpr double kPatienceSeconds = 2;
constexpr double kWaitSeconds = 0.25;
// A small job makes rows faster than they are worth asking for.
constexpr double kShortestPollSeconds = 0.02;

}  // namespace

JobFollower::JobFollower(const Client& client, const std::string& job, Step first)
    : client_(client.another(kPatienceSeconds)), job_(job), rows_(client_, job, first) {}

std::span<const Row> JobFollower::poll() {
  if (caught_up())
    std::this_thread::sleep_for(Seconds(polled_at_ + kShortestPollSeconds - monotonic_seconds()));
  polled_at_ = monotonic_seconds();
  try {
    if (caught_up() && progress_.is_due())
      progress_.show(client_.get(brief_status_path(job_)), latest_);
    const auto rows = rows_.next(kWaitSeconds);
    if (!rows.empty()) latest_ = rows.back();
    return rows;
  } catch (const Unreachable& error) {
    progress_.announce(fmt::format("Waiting: {}", error.what()));
    return {};
  }
}

void require_success(const Json& status) {
  const std::string job = status.at("job");
  if (status.at("state") == "cancelled") fail("job {} was cancelled", job);
  if (status.at("state") == "failed")
    fail("job {} failed: {}", job, status.at("reason").get<std::string>());
}

}  // namespace millrace::inline cli
