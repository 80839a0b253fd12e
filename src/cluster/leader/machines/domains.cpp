#include "cluster/leader/machines/domains.hpp"

#include <numeric>

namespace millrace::leader {
namespace {

// Workers in groups, each of which goes by the number of its first worker.
class Groups {
 public:
  explicit Groups(std::span<Worker* const> workers) : workers_(workers), above_(workers.size()) {
    std::iota(above_.begin(), above_.end(), 0);
  }

  // Joins the groups of workers that have the same key, unless it is empty.
  void join_by(const auto& key_of) {
    std::unordered_map<decltype(key_of(*workers_[0])), Index> firsts(workers_.size());
    for (Index worker = 0; worker < std::ssize(workers_); ++worker) {
      const auto key = key_of(*workers_[worker]);
      if (key.empty()) continue;
      const Index own = of(worker), other = of(firsts.try_emplace(key, worker).first->second);
      above_[std::max(own, other)] = std::min(own, other);
    }
  }

  Index of(Index worker) {
    while (above_[worker] != worker) worker = above_[worker] = above_[above_[worker]];
    return worker;
  }

  // The group and its size.
  std::pair<Index, Index> largest(bool counts_those_down = true) {
    std::vector<Index> sizes(above_.size());
    for (Index worker = 0; worker < std::ssize(workers_); ++worker)
      if (counts_those_down || !workers_[worker]->record.down) ++sizes[of(worker)];
    const auto most = std::ranges::max_element(sizes);
    return {most - sizes.begin(), *most};
  }

 private:
  std::span<Worker* const> workers_;
  std::vector<Index> above_;
};

// The kernels whose id several machines have, as do those that were resumed from one image of
// memory. That shows where one network namespace has other names at another address.
std::set<std::string_view> find_copied_kernels(std::span<Worker* const> workers) {
  std::set<std::string_view> copied;
  std::unordered_map<std::string, const Worker*> firsts(workers.size());
  for (const Worker* worker : workers) {
    const Surroundings& around = worker->info().surroundings;
    const std::string space = around.kernel + around.network.substr(0, around.network.find(' '));
    const Worker& first = *firsts.try_emplace(space, worker).first->second;
    if (first.host() != worker->host() && first.info().surroundings.network != around.network)
      copied.insert(around.kernel);
  }
  return copied;
}

// Nothing survives the loss of a cluster's only machine. There, containers stand in for machines,
// and failing those the workers do.
Groups find_machines(std::span<Worker* const> workers, Domains& domains) {
  Groups containers(workers);
  containers.join_by([](const Worker& worker) { return worker.host(); });
  containers.join_by([](const Worker& worker) {
    const Surroundings& around = worker.info().surroundings;
    return around.kernel.empty() || around.network.empty() ? "" : around.kernel + around.network;
  });
  Groups machines = containers;
  machines.join_by([copied = find_copied_kernels(workers)](const Worker& worker) {
    const std::string_view kernel = worker.info().surroundings.kernel;
    return copied.contains(kernel) ? std::string_view() : kernel;
  });
  // No protection counts on a worker that is down, such as a machine's former name.
  domains.most_on_a_machine = std::max<Index>(machines.largest(false).second, 1);
  domains.share_a_machine = machines.largest().second == std::ssize(workers);
  if (!domains.share_a_machine) return machines;
  return containers.largest().second < std::ssize(workers) ? containers : Groups(workers);
}

}  // namespace

bool update_domains(Cluster& cluster) {
  cluster.domains = {};
  std::vector<Worker*> workers;
  for (auto& [name, worker] : cluster.workers) workers.push_back(&worker);
  if (workers.empty()) return false;

  Groups machines = find_machines(workers, cluster.domains);
  Groups racks = machines;
  racks.join_by([](const Worker& worker) { return std::string_view(worker.info().rack); });
  const auto [largest, size] = racks.largest();
  Index machines_in_it = 0;
  for (Index number = 0; number < std::ssize(workers); ++number)
    if (machines.of(number) == number && racks.of(number) == largest) ++machines_in_it;
  const bool splits = size > kMostLopsided * (std::ssize(workers) - size) && machines_in_it > 1 &&
                      machines_in_it < size;
  cluster.domains.are_racks = !splits;

  bool has_changed = false;
  for (Index number = 0; number < std::ssize(workers); ++number) {
    Worker& worker = *workers[number];
    const Index rack = racks.of(number);
    const std::string before = worker.rack();
    if (splits && rack == largest)
      worker.domain = "the machine of " + workers[machines.of(number)]->name();
    else if (const WorkerInfo& first = workers[rack]->info(); first.rack != worker.info().rack)
      worker.domain = first.rack;
    else
      worker.domain.clear();
    has_changed = has_changed || worker.rack() != before;
  }
  return has_changed;
}

Index machines_survived(const Domains& domains, const Protection& protection) {
  if (protection.workers < 0) return protection.workers;
  if (domains.share_a_machine) return 0;
  return std::max(protection.racks, protection.workers / domains.most_on_a_machine);
}

}  // namespace millrace::leader
