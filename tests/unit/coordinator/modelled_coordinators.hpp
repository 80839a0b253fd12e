// Coordinators that do what succession.hpp decides, with a model of etcd and of the workers.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>
#include <utility>
#include <vector>

#include "cluster/coordinator/store/succession.hpp"

namespace millrace::coordinator {

// Each method throws std::logic_error, with the story so far, if a promise is broken.
class ModelledCoordinators {
 public:
  enum class Fate { kept, emptied, copied, backup, snapshot };

  explicit ModelledCoordinators(int count) : nodes_(count) {
    for (int index = 0; index < count; ++index) {
      nodes_[index].name = std::string(1, static_cast<char>('a' + index));
      voters_[kFirstEpoch].insert(index + 1);
      members_[index + 1] = nodes_[index].name;
      start(index);
    }
    settle();
    change();
    back_up();
  }

  int count() const { return static_cast<int>(nodes_.size()); }
  bool is_up(int index) const { return nodes_[index].is_up; }
  Index epochs() const { return std::ssize(voters_); }
  int commands() const { return commands_; }

  void start(int index) {
    tell("start", index);
    if (!std::exchange(nodes_[index].is_up, true)) greet_all(nodes_[index]);
  }
  void stop(int index) {
    tell("stop", index);
    Node& node = nodes_[index];
    node = {node.name, node.folder, node.backup, node.address, node.side};
    elect();
  }
  void back_up() {
    tell("back up");
    for (Node& node : nodes_) node.backup = node.folder;
  }
  void move(int index) {
    stop(index);
    tell("move", index);
    nodes_[index].address += "'";
  }
  void befall(int index, Fate fate) {
    stop(index);
    tell(std::array{"keep", "empty", "copy", "back", "snapshot"}.at(static_cast<int>(fate)), index);
    Node& node = nodes_[index];
    has_lost_disks_ |= fate != Fate::kept;
    if (fate == Fate::emptied) node.folder = {};
    if (fate == Fate::backup || fate == Fate::snapshot) node.folder = node.backup;
    node.folder.is_copy |= fate == Fate::copied || fate == Fate::backup;
  }

  // Only those on one side reach each other.
  void put_on_side(int index, int side) {
    tell(fmt::format("put on side {}", side), index);
    nodes_[index].side = side;
    elect();
  }
  void greet(int index, int other) { greet(nodes_[index], nodes_[other]); }

  // Both return whether anything happened.
  bool step(int index) {
    greet_all(nodes_[index]);
    return step_on_old_greetings(index);
  }
  bool step_on_old_greetings(int index) {
    Node& node = nodes_[index];
    if (!node.is_up) return false;
    const Node before = node;
    const Assembly view = view_of(node);
    carry_out(decide(view), view, node);
    elect();
    return node != before;
  }
  void settle() {
    for (int round = 0; round < 100; ++round) {
      bool has_changed = false;
      for (int index = 0; index < count(); ++index) has_changed |= step(index);
      if (!has_changed) return;
    }
    require(false, "they never come to rest");
  }

  // As a file in its data folder does, whatever the messages say.
  void declare(int index) {
    tell("declare", index);
    nodes_[index].order = EpochOrder{.is_stored = true};
    ++commands_;
  }

  // As the message of the first that asks for a restore says. Returns whether one does.
  bool follow_advice() {
    for (Node& node : nodes_) {
      if (!node.is_up) continue;
      greet_all(node);
      const Decision decision = decide(view_of(node));
      const bool is_refuted = decision.wait == Wait::other_history && has_newest(node) &&
                              !has_newest(named(decision.other));
      if (decision.wait != Wait::restore && !is_refuted) continue;
      Node& source = named(is_refuted ? node.name : decision.other);
      tell("restore from " + source.name);
      source.order = EpochOrder{};
      ++commands_;
      return true;
    }
    return false;
  }

  // Returns whether a change was confirmed, which workers allow only if none has been lost.
  bool change() {
    const std::vector<Node*> quorum = confirming();
    if (quorum.empty()) return false;
    require(has_newest(*quorum.front()) || has_lost_disks_, "a quorum lacks a confirmed change");
    if (!has_newest(*quorum.front())) return false;
    tell("change");
    // Or there would be two leaders.
    require(quorum.front()->folder.record.epoch >= newest_.epoch, "an earlier epoch goes on");
    newest_ = {quorum.front()->folder.record.epoch, LastChange::kFromHead, 0, ++changes_};
    for (Node* node : quorum) node->folder.log->push_back(newest_);
    for (int second = 0; second < 2; ++second)
      for (Node* node : quorum)
        greet_all(*node), node->folder.record = after_ageing(view_of(*node));
    for (const Node* node : quorum) seen_by_workers_[node->name] = node->folder.record.age;
    return true;
  }
  void accept_loss() {
    const std::vector<Node*> quorum = confirming();
    if (quorum.empty()) return;
    tell("accept the loss");
    newest_ = last_of(*quorum.front()->folder.log);
    change();
  }

  // All are started, and the administrator does only what the messages say.
  void recover() {
    for (int index = 0; index < count(); ++index) nodes_[index].side = 0, start(index);
    elect();
    const bool exists = std::ranges::any_of(nodes_, [&](auto& node) { return has_newest(node); });
    settle();
    for (int tries = 0; tries < 2 && follow_advice(); ++tries) settle();
    if (std::ranges::none_of(nodes_, [](const Node& node) { return records_of(node) != nullptr; }))
      return;
    require(!confirming().empty(), "no quorum follows");
    if (exists)
      require(change(), "the newest change is lost");
    else
      accept_loss();
    settle();
    require(std::ssize(confirming()) == count(), "not all have joined");
  }

  void require(bool holds, std::string_view promise) const {
    if (!holds) throw std::logic_error(fmt::format("{} after:{}", promise, story_));
  }

 private:
  using Log = std::vector<LastChange>;

  struct Folder {
    DiskRecord record;
    std::optional<Log> log;
    std::optional<Log> aside;
    int member = 0;  // of etcd
    bool is_copy = false;
    bool operator==(const Folder&) const = default;
  };
  struct Node {
    std::string name;
    Folder folder;
    Folder backup;
    std::string address = "here";
    int side = 0;
    bool is_up = false;
    bool is_running = false;
    bool in_quorum = false;
    bool has_lapsed = false;  // it has run for a while with no quorum
    std::optional<EpochOrder> order;
    std::map<std::string, Contender> heard;
    bool operator==(const Node&) const = default;
  };

  void tell(const std::string& event, int index = -1) {
    story_ += ' ' + event + (index < 0 ? "" : ' ' + nodes_[index].name) + ',';
  }
  Node& named(const std::string& name) { return nodes_[name.front() - 'a']; }
  static LastChange last_of(const Log& log) { return log.empty() ? LastChange{} : log.back(); }
  static const Log* records_of(const Node& node) {
    const Folder& folder = node.folder;
    const std::optional<Log>& log = folder.record.joining ? folder.aside : folder.log;
    return log ? &*log : nullptr;
  }
  bool has_newest(const Node& node) const {
    const Log* const log = records_of(node);
    return log != nullptr && (newest_ == LastChange{} || std::ranges::count(*log, newest_) > 0);
  }

  Contender greeting_of(const Node& node) const {
    const DiskRecord& record = node.folder.record;
    const Log* const log = records_of(node);
    const LastChange last = log != nullptr ? last_of(*log) : LastChange{};
    const bool is_known = !node.is_running || node.in_quorum || node.has_lapsed || record.joining;
    const bool is_vouched_for = node.in_quorum && has_newest(node) && last.epoch == record.epoch;
    const auto seen = seen_by_workers_.find(node.name);
    return {
        .disk = record,
        .has_records = log != nullptr,
        .progress = is_known ? std::optional(last) : std::nullopt,
        .is_copy = node.folder.is_copy,
        .has_moved = log != nullptr && !record.address.empty() && record.address != node.address,
        .is_broken = node.has_lapsed && !voters_.at(record.epoch).contains(node.folder.member),
        .has_witnesses = true,
        .age_seen_by_workers = seen == seen_by_workers_.end() ? 0 : seen->second,
        .is_running = node.is_running,
        .in_quorum = node.in_quorum,
        .is_vouched_for = is_vouched_for,
        .order = node.order};
  }
  void greet(Node& node, const Node& other) const {
    if (other.is_up && other.side == node.side)
      node.heard[other.name] = greeting_of(other);
    else
      node.heard.erase(other.name);
  }
  void greet_all(Node& node) const {
    for (const Node& other : nodes_) greet(node, other);
  }
  Assembly view_of(const Node& own) const {
    Assembly view{own.name, own.heard, count()};
    view.answering[own.name] = greeting_of(own);
    return view;
  }

  void carry_out(const Decision& decision, const Assembly& view, Node& node) {
    Folder& folder = node.folder;
    const auto commit_to = [&](const DiskRecord& record) {
      require(!node.is_running, "it pledges while its etcd runs");
      folder.record = record;
      folder.is_copy = false;
    };
    switch (decision.action) {
      case Action::rest:
        node.is_running = node.has_lapsed = false;
        break;
      case Action::run:
        run(node);
        break;
      case Action::join:
        if (const Node& helper = named(decision.other);
            helper.side != node.side || !helper.in_quorum ||
            helper.folder.record.epoch != view.answering.at(helper.name).disk.epoch)
          return;
        if (node.is_running && folder.record.joining &&
            folder.record.epoch == named(decision.other).folder.record.epoch)
          return catch_up(node, named(decision.other));
        node.is_running = node.has_lapsed = false;
        elect();
        if (!named(decision.other).in_quorum) return;
        require(!has_newest(node) || has_newest(named(decision.other)), "it gives up the newest");
        tell(fmt::format("({} joins {})", node.name, decision.other));
        forget_member(node.name, named(decision.other).folder.record.epoch);
        if (!folder.record.joining) folder.aside = folder.log;
        commit_to(after_joining(view, decision.other));
        folder.log.reset();
        folder.member = 0;
        node.is_running = true;
        break;
      case Action::take:
        node.order = decision.order;
        break;
      case Action::withdraw:
        node.order.reset();
        break;
      case Action::propose:
        node.order->epoch = next_epoch(view, ++clock_ << 20, 0);
        commit_to(after_pledge(view, node.order->epoch));
        break;
      case Action::pledge:
        tell(fmt::format("({} pledges to {})", node.name, decision.other));
        node.order.reset();
        commit_to(after_pledge(view, view.answering.at(decision.other).disk.pledge));
        break;
      case Action::found:
        found(view, node);
        break;
    }
  }

  void run(Node& node) {
    Folder& folder = node.folder;
    if (!folder.log) {
      folder.log.emplace();
      folder.member = node.name.front() - 'a' + 1;
      voters_[kFirstEpoch].insert(folder.member);
    }
    node.has_lapsed = node.is_running && !node.in_quorum;
    node.is_running = true;
    if (!node.in_quorum) return;
    folder.record.founding = false;
    folder.record.address = node.address;
    folder.record.age = std::max<Index>(folder.record.age, 1);
  }

  void forget_member(const std::string& name, Index epoch) {
    std::erase_if(voters_[epoch], [&](int member) { return members_[member] == name; });
  }

  void catch_up(Node& node, const Node& helper) {
    Folder& folder = node.folder;
    folder.log = helper.folder.log;
    folder.record.progress = last_of(*folder.log);
    folder.record.joining = false;
    folder.record.address = node.address;
    folder.member = static_cast<int>(members_.size()) + 1;
    members_[folder.member] = node.name;
    voters_[folder.record.epoch].insert(folder.member);
  }

  void found(const Assembly& view, Node& node) {
    tell(fmt::format("({} founds)", node.name));
    const auto is_reached = [&](const Node& each) {
      return view.answering.contains(each.name) &&
             view.answering.at(each.name).progress >= newest_ && has_newest(each);
    };
    require(has_newest(node) || std::ranges::none_of(nodes_, is_reached),
            "an epoch begins without a change that is within reach");
    require(has_newest(node) || commands_ > 0 || node.order->origin == EpochOrigin::backup,
            "a change is lost unasked");
    Folder& folder = node.folder;
    if (folder.record.joining) folder.log = folder.aside;
    folder.record = after_founding(view);
    folder.record.address = node.address;
    folder.member = static_cast<int>(members_.size()) + 1;
    members_[folder.member] = node.name;
    voters_[folder.record.epoch] = {folder.member};
    node.order.reset();
  }

  // Raft: where most of an epoch's voters run, all of them get the longest log.
  void elect() {
    std::map<std::pair<Index, int>, std::vector<Node*>> running;
    for (Node& node : nodes_) {
      node.in_quorum = false;
      const Index epoch = node.folder.record.epoch;
      if (node.is_running && voters_[epoch].contains(node.folder.member))
        running[{epoch, node.side}].push_back(&node);
    }
    for (const auto& [place, members] : running) {
      if (2 * members.size() <= voters_[place.first].size()) continue;
      Log longest;
      for (const Node* node : members)
        if (node->folder.log->size() > longest.size()) longest = *node->folder.log;
      for (Node* node : members) {
        const Log& log = *node->folder.log;
        require(std::equal(log.begin(), log.end(), longest.begin()), "two histories meet in etcd");
        node->folder.log = longest;
        node->in_quorum = true;
        node->has_lapsed = false;
      }
    }
  }

  // The members of the quorum that is on most disks.
  std::vector<Node*> confirming() {
    std::map<std::pair<Index, int>, std::vector<Node*>> quorums;
    for (Node& node : nodes_)
      if (node.in_quorum) quorums[{node.folder.record.epoch, node.side}].push_back(&node);
    for (const auto& [place, members] : quorums)
      if (2 * std::ssize(members) > count()) return members;
    return {};
  }

  std::vector<Node> nodes_;
  std::map<int, std::string> members_;
  std::map<Index, std::set<int>> voters_;  // by epoch
  DiskAges seen_by_workers_;
  LastChange newest_;
  Index changes_ = 0;
  Index clock_ = 0;
  int commands_ = 0;
  bool has_lost_disks_ = false;
  std::string story_;
};

}  // namespace millrace::coordinator
