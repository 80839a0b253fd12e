#include "cluster/coordinator/store/advice.hpp"

#include <fmt/ranges.h>

#include "cluster/coordinator/store/head.hpp"

namespace millrace::coordinator {
namespace {

std::string command_for(const std::string& name) {
  return fmt::format("`millrace cluster restore --from {}`", name);
}

std::string fault_of(const Assembly& view, const std::string& name) {
  const Contender& each = view.answering.at(name);
  if (!each.has_records) return "has no records";
  if (each.is_broken) return "has damaged records, or an etcd that keeps stopping";
  if (each.disk.age < each.age_seen_by_workers)
    return "is out of date, with records older than those seen by workers";
  if (is_rolled_back(view, name)) return "is out of date";
  if (each.is_copy) return "has a copy of a data folder";
  if (each.disk.may_be_old) return "may be out of date";
  if (each.disk.joining) return "has yet to catch up";
  return each.has_moved ? "has moved" : "";
}

std::string ask_for_restore(const Assembly& view, const std::string& latest) {
  std::vector<std::string> faults;
  for (const auto& [name, each] : view.answering)
    if (const std::string fault = fault_of(view, name); !fault.empty())
      faults.push_back(fmt::format("{} {}", name, fault));
  if (faults.empty()) faults.emplace_back("the coordinators' records have gone different ways");
  return fmt::format(
      "there is no quorum: {}. {}{} goes on from the newest records that they have{}",
      fmt::join(faults, "; "),
      std::ssize(view.answering) == view.coordinators
          ? ""
          : "First start the coordinators that are down, since they may have newer records. If "
            "those are lost or unwanted, ",
      command_for(latest),
      view.answering.at(latest).is_broken
          ? ". If those cannot be mended, name another, and add --discard-newer"
          : "");
}

}  // namespace

std::string explain(const Decision& decision, const Assembly& view) {
  switch (decision.wait) {
    case Wait::majority:
      break;
    case Wait::new_cluster:
      return "there is no quorum yet: a new cluster begins once all its coordinators are up";
    case Wait::witnesses:
      return "there is no quorum yet: start the workers or the remaining coordinators, so that it "
             "can be told whether this coordinator's disk is up to date";
    case Wait::catching_up:
      return "this coordinator's disk is empty or out of date; it is catching up, for which the "
             "others need a quorum";
    case Wait::new_epoch:
      return fmt::format(
          "there is no quorum yet: the coordinators are going on from the records of {}",
          decision.other);
    case Wait::other_history:
      return fmt::format(
          "this coordinator has records that {0} may lack, and keeps them until workers have "
          "vouched for those of {0}. If the workers find those old, `millrace cluster restore "
          "--from {1}` goes on from these",
          decision.other, view.own);
    case Wait::restore:
      return ask_for_restore(view, decision.other);
  }
  return std::string(kNoQuorum);
}

std::optional<OtherRecords> other_records(const Assembly& view) {
  const Contender& own = view.answering.at(view.own);
  const std::pair<const std::string, Contender>* best = nullptr;
  for (const auto& each : view.answering)
    if (const Contender& other = each.second;
        other.has_records && other.progress && !other.in_quorum && !other.disk.joining &&
        (other.progress > own.progress || other.disk.pledge != own.disk.epoch) &&
        (best == nullptr || other.progress > best->second.progress))
      best = &each;
  if (best == nullptr) return std::nullopt;
  const std::string& name = best->first;
  if (best->second.progress > own.progress)
    return OtherRecords{true, fmt::format("{} has newer records than the leader, and {} goes on "
                                          "from those",
                                          name, command_for(name))};
  return OtherRecords{false, fmt::format("{} has records from before a restore. If they are the "
                                         "ones that the workers have seen, {} goes on from them",
                                         name, command_for(name + " --discard-newer"))};
}

std::optional<std::string> objection_to_restore(const Assembly& view, bool discards_newer) {
  const Contender& own = view.answering.at(view.own);
  for (const auto& [name, each] : view.answering)
    if (has_majority_quorum(view, name) && (name == view.own || each.is_vouched_for))
      return "the coordinators have a quorum. To go back to a backup, or if their volumes have "
             "been rolled back, stop them all first";
  if (!own.has_records) return fmt::format("{} has no records", view.own);
  const auto latest = latest_of(view);
  if (discards_newer || !latest || view.answering.at(*latest).progress <= own.progress)
    return std::nullopt;
  return fmt::format(
      "{} has later changes than {}. {} keeps those, and --discard-newer gives them up", *latest,
      view.own, command_for(*latest));
}

}  // namespace millrace::coordinator
