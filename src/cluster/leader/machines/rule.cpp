#include "cluster/leader/machines/rule.hpp"

#include <algorithm>
#include <numeric>

#include "base/quantile.hpp"

namespace millrace::leader {
namespace {

// Of the pause, which is that of the slowest to move. It also leaves alone a machine that was
// slowest only by chance.
constexpr double kPriceOfEachRank = 0.05;
constexpr double kPriceOfOtherBits = 15;  // in seconds
// Every move must promise to earn the surcharge for what is owed. But the greater its share of a
// step, the less of that must first have been lost, and from this share on, none.
constexpr double kUrgentShare = 0.5;

// The time of the busiest machine in each second, the latest first.
using Paces = std::vector<double>;

void include(Paces& paces, std::span<const float> times, double factor) {
  for (std::size_t age = 0; age < paces.size(); ++age)
    paces[age] =
        std::max(paces[age], factor * (age < times.size() ? times[times.size() - 1 - age] : 1));
}

void include(Paces& paces, const Load& load) {
  include(paces, load.times, static_cast<double>(load.place));
}

Paces no_paces(const Past& past) {
  return Paces(static_cast<std::size_t>(std::clamp<Index>(past.seconds, 1, kSecondsReplayed)));
}

Paces paces_of(const Past& past) {
  Paces paces = no_paces(past);
  for (const Load& load : past.loads) include(paces, load);
  return paces;
}

Saving compare(const Past& past, const Paces& before, const Paces& staying, const Paces& coming) {
  Saving saving;
  double sum = 0;
  const Index recent = std::min(kRecentSeconds, std::ssize(before));
  for (Index age = 0; age < std::ssize(before); ++age) {
    const double share =
        (before[age] - std::max(staying[age], coming[age])) / (before[age] + past.overhead);
    sum += share;
    saving.seconds = std::max(saving.seconds, sum);
    if (age < recent) saving.share += share / static_cast<double>(recent);
  }
  return saving;
}

// Those that must move, and then the slowest.
std::vector<Index> order_of_leaving(const std::vector<Load>& loads) {
  std::vector<Index> order(loads.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](Index rank) {
    const Load& load = loads[rank];
    return std::pair(load.must_move, static_cast<double>(load.place) * load.slowness);
  });
  return order;
}

// How many of `order` can take the openings in turn.
Index most_movers(const Past& past, const Options& options, std::span<const Index> order) {
  Index count = 0;
  for (Index doubled = 0; count < std::min(std::ssize(order), std::ssize(options.openings));
       ++count) {
    const Load& load = past.loads[order[count]];
    if (options.openings[count].doubles_up &&
        (++doubled > options.most_doubled || !(load.is_faulty || load.must_move)))
      break;
  }
  return count;
}

// The paces of the first opening, of the first two, and so on. A newcomer will wander about its
// estimate as any machine does, so each borrows the ups and downs of an ordinary member.
std::vector<Paces> paces_of_newcomers(const Past& past, std::span<const Opening> openings,
                                      std::span<const Index> order) {
  std::vector<Paces> all;
  Paces paces = no_paces(past);
  for (std::size_t turn = order.size() / 2; const Opening& opening : openings) {
    const std::span<const float> times = past.loads[order[turn++ % order.size()]].times;
    const double usual = times.empty() ? 1 : median({times.begin(), times.end()});
    include(paces, times, opening.time / usual);
    all.push_back(paces);
  }
  return all;
}

}  // namespace

Saving replay(const Past& past, const Lineup& lineup) {
  Paces staying = no_paces(past);
  for (std::size_t rank = 0; rank < past.loads.size(); ++rank)
    if (lineup.stays[rank]) include(staying, past.loads[rank].times, lineup.work);
  return compare(past, paces_of(past), staying,
                 Paces(staying.size(), lineup.work * lineup.newcomers));
}

std::optional<Choice> choose(const Past& past, const Options& options) {
  const Index forced = std::ranges::count_if(past.loads, &Load::must_move);
  const double horizon = std::min<double>(kSecondsReplayed, options.left);
  std::optional<Choice> best;
  double best_score = forced > 0 ? -std::numeric_limits<double>::infinity() : 0;
  const auto consider = [&](Choice choice, double cost) {
    const double price = cost + kFreezeSeconds;
    const double surcharge = kPriceOfOwing * options.owed;
    const double score = choice.saving.share * horizon - price - surcharge;
    if (score <= best_score) return;
    const double patience = std::max(1 - choice.saving.share / kUrgentShare, 0.0);
    choice.is_due = forced > 0 || choice.saving.seconds > price + patience * surcharge;
    best = std::move(choice);
    best_score = score;
  };

  const std::vector<Index> order = order_of_leaving(past.loads);
  Index count = most_movers(past, options, order);
  if (forced > 0) count = count < forced ? 0 : forced;
  const Paces before = paces_of(past);
  const auto coming = paces_of_newcomers(past, std::span(options.openings).first(count), order);
  Paces staying = no_paces(past);
  for (const Index rank : std::span(order).subspan(count)) include(staying, past.loads[rank]);
  for (; count >= std::max<Index>(forced, 1); include(staying, past.loads[order[--count]]))
    consider({.movers = {order.begin(), order.begin() + count},
              .saving = compare(past, before, staying, coming[count - 1])},
             options.takeover_pause * (1 + kPriceOfEachRank * static_cast<double>(count)));

  if (options.smaller)
    consider({.shrinks = true, .saving = replay(past, *options.smaller)},
             options.restart_pause + kPriceOfOtherBits);
  return best;
}

}  // namespace millrace::leader
