#include "cluster/coordinator/store/circles.hpp"

#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/store/forks.hpp"

namespace millrace::coordinator {

Index choose_circle(const std::string& name, const Greetings& all) {
  const Disks::value_type own{name, all.at(name).disk};
  std::set<std::pair<bool, Index>> running;
  std::set<Index> restores;
  for (const auto& [other, each] : all) {
    if (other != name && have_forked(own, {other, each.disk})) continue;
    if (each.circle) running.emplace(each.has_quorum(), *each.circle);
    for (const auto& [spell, restore] : each.disk.restores) restores.insert(spell);
  }
  if (!running.empty()) return running.rbegin()->second;
  // Not after the latest alone, for a clock may have been set back.
  Index circle = kFirstCircle;
  for (const Index spell : restores) circle ^= spell;
  return circle;
}

const ClusterFolder& Circle::folder() {
  const Index circle = peers_.own().circle.value_or(chosen());
  if (std::exchange(certified_, std::nullopt) != circle)
    folder_ = circle == kFirstCircle
                  ? site_.cluster
                  : with_authority_named(fmt::format("millrace circle {}", circle),
                                         site_.data_folder / "certificates/circle", site_.cluster);
  certified_ = circle;
  return folder_;
}

const ClusterFolder& Circle::enter() {
  folder();
  peers_.set(&Greeting::circle, certified_);
  return folder_;
}

}  // namespace millrace::coordinator
