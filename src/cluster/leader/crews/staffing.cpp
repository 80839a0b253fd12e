#include "cluster/leader/crews/staffing.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/leader/crews/suspects.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"

namespace millrace::leader {
namespace {

constexpr Index kCountsCompared = 4;
constexpr Index kMisfitsBeforeLeap = 8;
constexpr Index kCountsAlwaysTried = 32;    // among so few, fewer workers may need fewer copies
constexpr double kWorthFewerWorkers = 0.8;  // of the step time
constexpr double kWorthNewLayout = 1.1;     // times as many workers
constexpr double kReserveSeconds = 60;
constexpr Index kRanksForEachSpare = 25;
constexpr Index kRanksForEachSpareIfUneven = 10;  // more gained nothing: journal/shadowing.md
constexpr Index kLeastPointsEach = 500'000;       // with fewer, the count is meant as a trial

// The job's own, unless the cluster has too few of those, and then the commonest. Steps that were
// shown need the build that made them; at a save, it need not shrink to keep that.
Arithmetic chosen_arithmetic(const Cluster& cluster, const Job& job) {
  if (const Author* const fixed = job.fixed_author()) return fixed->arithmetic;
  const std::vector<std::pair<Arithmetic, Index>> kinds = count_arithmetics(cluster);
  const bool is_saved = job.log.end() == job.progress().saved();
  for (const auto& [kind, count] : kinds)
    if (job.next.attempt && kind == job.next.attempt->arithmetic &&
        count >= std::max(is_saved ? job.next.attempt->layout.ranks() : 0, job.spec().fewest))
      return kind;
  return kinds.empty() ? Arithmetic{} : kinds.front().first;
}

void keep_one_arithmetic(const Cluster& cluster, const Job& job, std::vector<Worker*>& candidates) {
  const Arithmetic chosen = chosen_arithmetic(cluster, job);
  std::erase_if(candidates, [&](const Worker* worker) { return !worker->has(chosen); });
}

// The rank of the job's latest save whose shard it has been told to fetch.
std::optional<Rank> rank_fetched_by(const Worker& worker, const Job& job) {
  const std::optional<ProtectTask>& task = worker.fetch_ahead;
  return task && task->dataset == job.progress().save ? std::optional(task->record.rank)
                                                      : std::nullopt;
}

// Survivors keep their ranks, and so find their shards on their own disks.
std::vector<Worker*> assign_ranks(const Job& job, const std::vector<Worker*>& chosen) {
  std::unordered_multimap<std::string_view, std::size_t> former(chosen.size());
  if (job.next.attempt)
    for (std::size_t rank = 0; rank < std::min(job.members().size(), chosen.size()); ++rank)
      former.emplace(job.members()[rank].name, rank);
  std::vector<Worker*> ranked(chosen.size()), newcomers;
  for (Worker* const worker : chosen) {
    if (const auto [first, end] = former.equal_range(worker->name()); first != end)
      ranked[former.extract(std::min_element(first, end)).mapped()] = worker;
    else
      newcomers.push_back(worker);
  }
  std::vector<Rank> vacant;
  for (Rank rank; rank.value < std::ssize(ranked); ++rank)
    if (ranked[rank.value] == nullptr) vacant.push_back(rank);
  for (const auto& [rank, newcomer] : pair_with_newcomers(job, vacant, newcomers))
    ranked[rank.value] = newcomer;
  move_suspect_pencils(job, ranked);
  return ranked;
}

bool have_same_blocks(const Layout& a, const Layout& b, const Grid& grid) {
  for (Rank rank; rank.value < a.ranks(); ++rank)
    if (a.block(rank, grid) != b.block(rank, grid)) return false;
  return true;
}

// Clauses to end a sentence with. They name those for which `matters` holds.
std::string who_is_missing(const Cluster& cluster,
                           const std::function<bool(const Worker&)>& matters) {
  std::map<std::string_view, std::set<NodeName>> missing;
  for (const auto& [name, worker] : cluster.workers) {
    if (worker.is_healthy() || !matters(worker)) continue;
    if (worker.record.drain_causes.contains(DrainCause::wrong_bits))
      missing["drained for giving wrong bits"].insert(name);
    else if (worker.record.down)
      missing["down"].insert(name);
    else if (worker.record.drained)
      missing["drained"].insert(name);
  }
  std::string text;
  for (const auto& [how, names] : missing)
    text += fmt::format("; {} {} {}", list_of(names), names.size() == 1 ? "is" : "are", how);
  return text;
}

}  // namespace

std::map<Rank, Worker*> pair_with_newcomers(const Job& job, std::span<const Rank> vacant,
                                            std::span<Worker* const> newcomers) {
  std::map<Rank, Worker*> pairs;
  const std::set<Rank> open(vacant.begin(), vacant.end());
  std::vector<Worker*> others;
  for (Worker* const worker : newcomers) {
    const std::optional<Rank> rank = rank_fetched_by(*worker, job);
    if (!rank || !open.contains(*rank) || !pairs.emplace(*rank, worker).second)
      others.push_back(worker);
  }
  for (auto other = others.begin(); const Rank rank : vacant)
    if (other != others.end() && pairs.emplace(rank, *other).second) ++other;
  return pairs;
}

void sort_best_first(const Cluster& cluster, const Job& job, std::vector<Worker*>& candidates) {
  std::unordered_set<std::string_view> former(candidates.size());
  if (job.next.attempt)
    for (const Member& member : job.members()) former.insert(member.name);
  // Whatever the others have done before, one of them is a better guess.
  const auto ended_last_attempt = [&](const Worker& worker) {
    return job.setbacks > 0 && worker.demerit_at == job.stopped_at;
  };
  using Key =
      std::tuple<bool, bool, bool, bool, bool, bool, std::size_t, double, bool, bool, bool, double>;
  std::vector<std::pair<Key, Worker*>> keyed;
  keyed.reserve(candidates.size());
  for (Worker* const worker : candidates) {
    const bool is_former = former.contains(worker->name());
    keyed.emplace_back(Key(ended_last_attempt(*worker), is_repeat_offender(cluster, *worker),
                           is_suspect(job, worker->name(), is_former), is_doubted(cluster, *worker),
                           is_slow(cluster, *worker), !is_former, worker->record.strikes.size(),
                           std::round(demerits_of(cluster, *worker)),
                           worker->unfit_until > cluster.now, !rank_fetched_by(*worker, job),
                           !stands_by(cluster, *worker, job), slowness_of(cluster, *worker)),
                       worker);
  }
  std::stable_sort(keyed.begin(), keyed.end(), [](auto& a, auto& b) { return a.first < b.first; });
  for (std::size_t i = 0; i < keyed.size(); ++i) candidates[i] = keyed[i].second;
}

std::vector<Worker*> take_with_room(std::span<Worker* const> candidates, Index count,
                                    const Estimate& need, Room& room) {
  std::vector<Worker*> chosen;
  for (Worker* const worker : candidates)
    if (std::ssize(chosen) < count && room.take(*worker, need)) chosen.push_back(worker);
  return chosen;
}

const Layout* layout_for(const Cluster& cluster, Job& job, Index count) {
  const Layout* const last = job.next.attempt ? &job.next.attempt->layout : nullptr;
  const bool has_as_many = last != nullptr && last->upright && last->ranks() == count;
  if (has_as_many && !job.spec().settings.resources.layout) return last;
  const auto [entry, is_new] = job.layouts.try_emplace(count);
  if (is_new) {
    Case settings = job.spec().settings;
    if (last != nullptr) settings.solver.scheme = last->scheme;
    entry->second = choose_layout(settings, count, cluster.machine);
  }
  if (!entry->second) return nullptr;
  // A pinned layout may have been amended to another of the same count.
  return has_as_many && have_same_blocks(*last, *entry->second, job.spec().settings.grid)
             ? last
             : &*entry->second;
}

std::optional<Crew> choose_crew(Cluster& cluster, Job& job, std::vector<Worker*> candidates,
                                Index least, bool as_if_alone) {
  if (std::ssize(candidates) < least) return std::nullopt;
  return choose_crew(cluster, job, std::move(candidates), least, Room(cluster, job, as_if_alone));
}

std::optional<Crew> choose_crew(Cluster& cluster, Job& job, std::vector<Worker*> candidates,
                                Index least, const Room& room) {
  keep_one_arithmetic(cluster, job, candidates);
  sort_best_first(cluster, job, candidates);

  double seconds = 0;
  std::vector<Index> fitted;  // how many had room, for each count at which too few did
  const auto crew_of = [&](Index count) -> std::optional<Crew> {
    const Layout* const layout = layout_for(cluster, job, count);
    if (layout == nullptr) return std::nullopt;
    const Estimate need = estimate(job.spec().settings, *layout, cluster.machine);
    Room left = room;
    const auto chosen = take_with_room(candidates, count, need, left);
    if (std::ssize(chosen) < count) {
      fitted.push_back(std::ssize(chosen));
      return std::nullopt;
    }
    seconds = need.seconds_per_step;
    return Crew{*layout, assign_ranks(job, chosen)};
  };

  const Index wanted = full_count(job);
  const Index most = std::min(wanted, std::ssize(candidates));
  const Index before = job.next.attempt ? job.next.attempt->layout.ranks() : 0;
  if (most < wanted && least <= before && before <= most &&
      static_cast<double>(most) < kWorthNewLayout * static_cast<double>(before))
    if (auto same = crew_of(before)) return same;

  // A count such as a large prime can be much slower than one a little smaller.
  std::optional<Crew> best;
  double best_seconds = 0;
  for (Index count = most, compared = 0; count >= least && compared < kCountsCompared; --count) {
    if (best) ++compared;
    // Fewer workers need more room each, so no more of them will have it than at the counts above.
    if (std::ssize(fitted) >= kMisfitsBeforeLeap) {
      count = std::min(count, std::max(std::ranges::max(fitted), kCountsAlwaysTried));
      fitted.clear();
      if (count < least) break;
    }
    std::optional<Crew> crew = crew_of(count);
    if (!crew || (best && seconds > kWorthFewerWorkers * best_seconds)) continue;
    if (count == wanted) return crew;
    best = std::move(crew);
    best_seconds = seconds;
  }
  return best;
}

std::vector<Offer> offers_of(const Cluster& cluster, std::span<Worker* const> table,
                             std::span<Worker* const> hosts, Room& room, const Estimate& need,
                             Index most) {
  std::unordered_map<const Worker*, Index> held;
  for (const Worker* host : hosts) held[host] = 0;
  for (const Worker* worker : table)
    if (Index* const ranks = find(held, worker)) ++*ranks;
  std::multimap<double, std::pair<Worker*, Index>> next;  // with the ranks that it would have
  const auto offer = [&](Worker* host, Index ranks) {
    next.emplace(static_cast<double>(ranks) * slowness_of(cluster, *host), std::pair(host, ranks));
  };
  for (Worker* const host : hosts) offer(host, held[host] + 1);
  std::vector<Offer> offers;
  while (!next.empty() && std::ssize(offers) < most) {
    const auto best = next.extract(next.begin());
    const auto [host, ranks] = best.mapped();
    if (!room.take(*host, need)) continue;
    offers.push_back({host, {best.key(), ranks > 1}});
    offer(host, ranks + 1);
  }
  return offers;
}

std::optional<Crew> crew_sharing(const Cluster& cluster, const Job& job, const Layout& layout,
                                 std::vector<Worker*> candidates, Room room) {
  const Index ranks = layout.ranks();
  const Index fewest = std::min(job.spec().fewest, ranks);
  if (std::ssize(candidates) < fewest) return std::nullopt;
  sort_best_first(cluster, job, candidates);
  const Estimate need = estimate(job.spec().settings, layout, cluster.machine);
  std::vector<Worker*> chosen = take_with_room(candidates, ranks, need, room);
  if (std::ssize(chosen) < fewest) return std::nullopt;
  for (const Offer& offer :
       offers_of(cluster, chosen, chosen, room, need, ranks - std::ssize(chosen)))
    chosen.push_back(offer.worker);
  if (std::ssize(chosen) < ranks) return std::nullopt;
  return Crew{layout, assign_ranks(job, chosen)};
}

Index full_count(const Job& job) { return job.spec().wanted - job.spec().left_over; }

void reserve(const Cluster& cluster, const Job& job, const Crew& crew) {
  for (Worker* const worker : crew.workers) {
    worker->reserved_for = job.id;
    worker->reserved_until = cluster.now + kReserveSeconds;
  }
}

bool stands_by(const Cluster& cluster, const Worker& worker, const Job& job) {
  return worker.standby_for == job.id && worker.standby_until > cluster.now;
}

// About as many as are slow at any one time among shared machines.
Index spares_wanted(Index ranks) {
  return ranks < kFewestWithSpares ? 0 : ceil_div(ranks, kRanksForEachSpare);
}

namespace {

// More, if doing without the slowest machines would shorten a step by more than their work adds.
Index spares_that_pay(const Cluster& cluster, Index wanted) {
  const Index few = spares_wanted(wanted);
  // On one machine their speeds are noise, which must not choose a layout and so the bits.
  if (few == 0 || cluster.domains.share_a_machine) return few;
  std::vector<double> times;
  for (const auto& [name, worker] : cluster.workers)
    if (!worker.record.down && !worker.record.drained)
      times.push_back(slowness_of(cluster, worker));
  std::ranges::sort(times);
  const auto step_with = [&](Index spares) {
    const Index stepping = std::min(std::ssize(times) - spares, wanted);
    return times[stepping - 1] / static_cast<double>(stepping);
  };
  const Index many = ceil_div(wanted, kRanksForEachSpareIfUneven);
  return step_with(many) < step_with(few) ? many : few;
}

}  // namespace

Index left_over_by(const Cluster& cluster, const JobSpec& spec) {
  const Index healthy = std::ranges::count_if(cluster.workers, [](const auto& entry) {
    return !entry.second.record.down && !entry.second.record.drained;
  });
  Index most = spec.wanted;
  if (healthy >= spec.wanted && spec.settings.grid.points() >= kLeastPointsEach * spec.wanted)
    most = std::clamp(healthy - spares_that_pay(cluster, spec.wanted), spec.fewest, spec.wanted);
  Index stepping = stepping_workers(spec.settings, most, cluster.machine);
  if (stepping < spec.fewest || !choose_layout(spec.settings, stepping, cluster.machine))
    stepping = stepping_workers(spec.settings, spec.wanted, cluster.machine);
  return spec.wanted - stepping;
}

CrewPlan plan_of(const Crew& crew) {
  CrewPlan plan{crew.layout};
  for (const Worker* worker : crew.workers) plan.members.push_back(worker->name());
  return plan;
}

std::optional<Crew> crew_as_planned(const Job& job, const CrewPlan& plan,
                                    std::span<Worker* const> candidates) {
  std::unordered_map<std::string_view, Worker*> by_name;
  for (Worker* const worker : candidates) by_name[worker->name()] = worker;
  Crew crew{.layout = plan.layout};
  for (const NodeName& name : plan.members) {
    Worker* const* const worker = find(by_name, name);
    if (worker == nullptr || !(*worker)->has(job.next.attempt->arithmetic)) return std::nullopt;
    crew.workers.push_back(*worker);
  }
  return crew;
}

Index capacity_for(Cluster& cluster, Job& job) {
  if (job.capacity_as_of != cluster.health_changes) {
    const auto crew = choose_crew(cluster, job, healthy_workers(cluster), job.spec().fewest, true);
    job.capacity = crew ? crew->layout.ranks() : 0;
    job.capacity_as_of = cluster.health_changes;
    job.capacity_at = cluster.now;
  }
  return job.capacity;
}

std::string what_it_waits_for(const Cluster& cluster, const Job& job, std::vector<Worker*> free,
                              Index least) {
  const auto workers = [&](std::string_view kind) {
    return fmt::format("waiting for {} free worker{}{}", least, least == 1 ? "" : "s", kind);
  };
  const auto was_its_own = [&](const Worker& worker) {
    return job.next.attempt && std::ranges::count(job.members(), worker.name(), &Member::name) > 0;
  };
  if (std::ssize(free) < least) return workers(who_is_missing(cluster, was_its_own));
  keep_one_arithmetic(cluster, job, free);
  std::set<NodeName> full;
  for (const Worker* worker : free)
    if (is_full(*worker)) full.insert(worker->name());
  if (std::ssize(free) >= least && !full.empty())
    return fmt::format("waiting for room on the disk of {}", list_of(full));
  if (std::ssize(free) >= least) return "waiting for other jobs to free memory or disk space";
  return workers(fmt::format(
      " of one build and arithmetic, and has {} of build {}; `millrace nodes` shows the builds",
      free.size(), chosen_arithmetic(cluster, job).build));
}

std::string shortfall(Cluster& cluster, Job& job) {
  const JobSpec& spec = job.spec();
  std::vector<Worker*> workers = healthy_workers(cluster);
  const Index healthy = std::ssize(workers);
  if (healthy < spec.fewest)
    return fmt::format("it needs at least {} worker{}, and {} {} healthy{}", spec.fewest,
                       spec.fewest == 1 ? "" : "s", healthy, healthy == 1 ? "is" : "are",
                       who_is_missing(cluster, [](const Worker&) { return true; }));
  keep_one_arithmetic(cluster, job, workers);
  if (std::ssize(workers) < spec.fewest)
    return fmt::format(
        "it needs at least {} workers with the same build and arithmetic, and only {} of the {} "
        "healthy ones agree",
        spec.fewest, workers.size(), healthy);

  for (Index count = std::min(spec.wanted, std::ssize(workers)); count >= spec.fewest; --count) {
    const Layout* const layout = layout_for(cluster, job, count);
    if (layout == nullptr) continue;
    const Estimate need = estimate(spec.settings, *layout, cluster.machine);
    return Room(cluster, job, true).describe(workers, count, need);
  }
  return fmt::format("its grid cannot be cut for any count of workers from {} to {}", spec.fewest,
                     std::min(spec.wanted, std::ssize(workers)));
}

}  // namespace millrace::leader
