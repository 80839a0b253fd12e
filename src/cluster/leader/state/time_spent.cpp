#include "cluster/leader/state/time_spent.hpp"

#include <algorithm>

#include "base/json.hpp"

namespace millrace::leader {
namespace {

constexpr double kStretchSeconds = 300;
constexpr std::size_t kStretches = 12;

void add(TimeSpent& sum, const TimeSpent& more) {
  sum = {sum.all + more.all, sum.computing + more.computing, sum.saves + more.saves,
         sum.losses + more.losses};
}

}  // namespace

MILLRACE_JSON(TimeSpent, all, computing, saves, losses)

void add(LastHour& hour, const TimeSpent& more) {
  if (hour.empty() || hour.back().all >= kStretchSeconds) hour.emplace_back();
  if (hour.size() > kStretches) hour.erase(hour.begin());
  add(hour.back(), more);
}

// The parts are measured separately, so each gets no more than the surer ones leave.
Json last_hour_view(const LastHour& hour) {
  TimeSpent sum;
  for (const TimeSpent& stretch : hour) add(sum, stretch);
  if (sum.all <= 0) return {};
  double left = 1;
  const auto take = [&](double seconds) {
    const double share = std::clamp(seconds / sum.all, 0.0, left);
    left -= share;
    return share;
  };
  const double losses = take(sum.losses), saves = take(sum.saves), computing = take(sum.computing);
  return {{"seconds", sum.all},
          {"computing", computing},
          {"saves", saves},
          {"losses", losses},
          {"waiting", left}};
}

}  // namespace millrace::leader
