// Clusters in racks, and what a repair makes of a placement on them.
#pragma once

#include <random>
#include <set>

#include "saving/rebuilding.hpp"

namespace millrace {

// A rack of size 1 has no label.
inline std::vector<StorageNode> nodes_in_racks(const std::vector<Index>& sizes) {
  std::vector<StorageNode> nodes;
  for (std::size_t rack = 0; rack < sizes.size(); ++rack)
    for (Index i = 0; i < sizes[rack]; ++i)
      nodes.push_back(
          {fmt::format("n{}", nodes.size()), sizes[rack] == 1 ? "" : fmt::format("r{}", rack)});
  return nodes;
}

inline std::vector<NodeName> names_of(const std::vector<StorageNode>& nodes) {
  std::vector<NodeName> names;
  names.reserve(nodes.size());
  for (const StorageNode& node : nodes) names.push_back(node.name);
  return names;
}

inline std::vector<StorageNode> random_nodes(std::mt19937& random, Index most) {
  std::vector<Index> sizes;
  for (Index left = 1 + random() % most; left > 0; left -= sizes.back())
    sizes.push_back(random() % 2 == 0 ? 1 : 1 + random() % left);
  return nodes_in_racks(sizes);
}

inline Protection best_possible(const std::vector<StorageNode>& nodes) {
  std::set<std::string> racks;
  for (const StorageNode& node : nodes) racks.insert(node.rack.empty() ? node.name : node.rack);
  return {std::min<Index>(3, std::ssize(nodes) - 1), racks.size() > 1 ? 1 : 0};
}

inline void lose_some(std::vector<StorageNode>& nodes, std::mt19937& random) {
  std::shuffle(nodes.begin(), nodes.end(), random);
  nodes.resize(nodes.size() - random() % std::min<std::size_t>(nodes.size(), 5));
}

inline Sites sites_of(const std::vector<StorageNode>& nodes,
                      const std::set<NodeName>& leaving = {}) {
  Sites sites;
  for (const auto& [name, rack] : nodes) sites[name] = {rack, leaving.contains(name)};
  return sites;
}

// Every copy on `nodes` is sound.
inline std::optional<Placement> rebuilt_on(const Placement& placement,
                                           const std::vector<StorageNode>& nodes, Index salt = 0,
                                           const std::set<NodeName>& full = {},
                                           const std::set<NodeName>& leaving = {},
                                           Index racks = 0) {
  const Sites sites = sites_of(nodes, leaving);
  std::vector<StorageNode> targets = nodes;
  std::erase_if(
      targets, [&](auto& node) { return full.contains(node.name) || leaving.contains(node.name); });
  const auto is_there = [&](const NodeName& name) { return sites.contains(name); };
  const auto always = [](const auto&...) { return true; };
  return plan_rebuilding(
      {placement, only_where(placement, is_there)},
      {sites,
       Targets(targets),
       always,
       always,
       {std::max<Index>(3, depth_of(placement)), std::max(racks, best_possible(nodes).racks)}},
      salt);
}

}  // namespace millrace
