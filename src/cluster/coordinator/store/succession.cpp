#include "cluster/coordinator/store/succession.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

namespace millrace::coordinator {
namespace {

// A witness that is down may have seen an age a little beyond what the others remember.
constexpr Index kAgeLeap = 100;
constexpr int kRandomBits = 20;
constexpr Index kAgesOfAnEpoch = Index{1} << 32;

Index age_witnessed(const Assembly& view, const std::string& name) {
  const Contender& each = view.answering.at(name);
  Index age = each.age_seen_by_workers;
  // Earlier releases counted the ages anew in each history.
  for (const auto& [other, witness] : view.answering)
    if (witness.disk.pledge >= each.disk.epoch && witness.disk.witnessed.contains(name))
      age = std::max(age, witness.disk.witnessed.at(name));
  return age;
}

// A candidate, and what the others make of it.
struct Judged : Contender {
  std::string name;
  bool remembers = false;  // all that it has pledged
  bool is_whole = false;   // moreover, it has all the changes that it ever stored

  bool is_readable() const { return is_whole && !is_broken; }
  bool is_intact() const { return is_readable() && has_witnesses; }
  bool is_sound() const { return is_whole && disk.pledge == disk.epoch && !has_moved; }
  bool can_vote() const { return is_sound() && !is_broken; }
  bool can_help() const { return is_sound() && in_quorum && !disk.founding; }
};

Judged judge(const Assembly& view, const std::string& name) {
  Judged each{view.answering.at(name), name};
  each.remembers =
      !each.is_copy && !is_rolled_back(view, name) && (each.has_records || each.disk.age > 0);
  each.is_whole = each.remembers && each.has_records && !each.disk.may_be_old && !each.disk.joining;
  return each;
}

class Succession {
 public:
  explicit Succession(const Assembly& view)
      : view_(view), own_(judge(view, view.own)), majority_(view.coordinators / 2 + 1) {
    for (const auto& [name, each] : view.answering) all_.push_back(judge(view, name));
  }

  Decision decide() const {
    const Judged* const helper = best_helper();
    const bool is_overtaken = helper != nullptr && helper->disk.epoch > own_.disk.epoch;
    if (own_.disk.founding && own_.is_sound() && !own_.order && !rival() && !is_overtaken)
      return {Action::run, Wait::new_epoch, own_.name};
    if (const auto decision = obey()) return *decision;
    if (helper != nullptr && needs_help(*helper)) {
      if (may_set_aside_for(*helper)) return {Action::join, Wait::catching_up, helper->name};
      return {Action::rest, Wait::other_history, helper->name};
    }
    const auto latest = is_stuck() ? latest_of(view_) : std::nullopt;
    const auto origin = latest ? origin_without_a_command(*latest) : std::nullopt;
    if (origin && latest == own_.name)
      return {
          .action = Action::take, .wait = Wait::new_epoch, .other = *latest, .order = {*origin}};
    Decision decision{may_run() ? Action::run : Action::rest};
    if (latest) decision.other = *latest;
    decision.wait = origin ? Wait::new_epoch : reason_to_wait(latest.has_value());
    return decision;
  }

  bool has_majority_quorum(const Judged& each) const {
    return each.can_help() && backers_of(each.disk.epoch) >= majority_;
  }

 private:
  Index count(const std::function<bool(const Judged&)>& passes) const {
    return std::ranges::count_if(all_, passes);
  }
  const Judged* find(const std::function<bool(const Judged&)>& passes) const {
    const auto found = std::ranges::find_if(all_, passes);
    return found == all_.end() ? nullptr : &*found;
  }
  bool most_answer() const { return std::ssize(all_) >= majority_; }
  bool all_answer() const { return std::ssize(all_) == view_.coordinators; }
  bool is_new() const {
    return count([](const Judged& each) {
             return each.disk.age > 0 || (each.has_records && !each.remembers);
           }) == 0;
  }
  Index backers_of(Index epoch) const {
    return count([&](const Judged& each) { return each.remembers && each.disk.pledge == epoch; });
  }
  bool can_resume(Index epoch) const {
    return count([&](const Judged& each) { return each.can_vote() && each.disk.epoch == epoch; }) >=
           majority_;
  }
  bool can_any_resume() const {
    return find([&](const Judged& each) { return can_resume(each.disk.epoch); }) != nullptr;
  }
  // No order overrules that.
  const Judged* working_quorum() const {
    return find(
        [&](const Judged& each) { return each.is_vouched_for && has_majority_quorum(each); });
  }

  // Another with the latest order, unless this one has agreed to a later epoch.
  const Judged* rival() const {
    const Judged* found = nullptr;
    for (const Judged& each : all_)
      if (each.name != own_.name && each.order && each.order->epoch != 0 &&
          each.order->epoch == each.disk.pledge && each.disk.pledge >= own_.disk.pledge &&
          (found == nullptr || each.disk.pledge > found->disk.pledge))
        found = &each;
    return found;
  }
  static bool would_lose(const Judged& giver, const Judged& each) {
    return each.has_records && each.progress &&
           each.progress > std::max(giver.progress.value_or(LastChange{}), giver.order->gives_up);
  }
  // A disk that may lack changes cannot promise that none is lost.
  static bool counts_for(const EpochOrder& order, const Judged& each) {
    return order.origin != EpochOrigin::majority || each.is_intact();
  }
  // A running etcd may store a change at any moment.
  Decision once_stopped(Action action, const Judged& giver) const {
    return {own_.is_running ? Action::rest : action, Wait::new_epoch, giver.name};
  }

  std::optional<Decision> obey() const {
    if (const Judged* const quorum = working_quorum())
      return own_.order ? std::optional(Decision{.action = Action::withdraw, .other = quorum->name})
                        : std::nullopt;
    if (const Judged* const giver = rival()) {
      if (giver->disk.pledge == own_.disk.pledge && own_.remembers)
        return Decision{Action::rest, Wait::new_epoch, giver->name};
      if (giver->progress && !would_lose(*giver, own_) && counts_for(*giver->order, own_) &&
          (own_.progress || own_.disk.founding || own_.disk.joining))
        return once_stopped(Action::pledge, *giver);
    }
    return own_.order ? carry_out(*own_.order) : std::nullopt;
  }

  std::optional<Decision> carry_out(const EpochOrder& order) const {
    const auto is_newer = [&](const Judged& each) { return would_lose(own_, each); };
    const auto counts = [&](const Judged& each) { return counts_for(order, each); };
    if (!own_.has_records || (own_.progress && count(is_newer) > 0) ||
        (!order.is_stored && count(counts) < majority_))
      return Decision{Action::withdraw};
    const bool is_proposed = order.epoch != 0 && order.epoch == own_.disk.pledge;
    if (!is_proposed && !most_answer()) return std::nullopt;
    if (!is_proposed && !latest_of(view_))
      return own_.is_running ? std::nullopt : std::optional(once_stopped(Action::rest, own_));
    if (!is_proposed || !own_.remembers ||
        find([&](const Judged& each) { return each.disk.pledge > order.epoch; }) != nullptr)
      return once_stopped(Action::propose, own_);
    const Index pledged = count([&](const Judged& each) {
      return each.remembers && each.disk.pledge == order.epoch && counts(each);
    });
    return once_stopped(pledged >= majority_ ? Action::found : Action::rest, own_);
  }

  // A quorum of etcd's members may be a lone founder whom the others have since given up.
  const Judged* best_helper() const {
    const Judged* found = nullptr;
    for (const Judged& each : all_) {
      if (each.name == own_.name || !each.can_help()) continue;
      const Index epoch = each.disk.epoch;
      const bool adds_a_backer = own_.is_intact() && own_.disk.pledge < epoch;
      if (backers_of(epoch) + Index{adds_a_backer} >= majority_ &&
          (found == nullptr || epoch > found->disk.epoch))
        found = &each;
    }
    return found;
  }
  bool needs_help(const Judged& helper) const {
    if (!own_.can_vote()) return true;
    return own_.disk.epoch != helper.disk.epoch && !can_resume(own_.disk.epoch);
  }
  // If workers refute the others, these records may yet be wanted.
  bool may_set_aside_for(const Judged& helper) const {
    if (!own_.has_records || helper.is_vouched_for) return true;
    if (own_.remembers && own_.disk.pledge == helper.disk.epoch) return true;
    const auto &own = own_.progress, &theirs = helper.progress;
    return own && theirs && own <= theirs && own->epoch == theirs->epoch;
  }

  // No quorum will form unless more coordinators start, or an epoch begins.
  bool is_stuck() const {
    const auto is_under_way = [&](const Judged& each) {
      return each.order || has_majority_quorum(each) || (each.disk.founding && each.can_vote());
    };
    return most_answer() && !is_new() && !can_any_resume() && count(is_under_way) == 0;
  }

  // Every confirmed change is on one of any majority of intact disks. Or else every disk answers,
  // and `cluster replace` has moved too many for the rest to make a quorum.
  std::optional<EpochOrigin> origin_without_a_command(const std::string& latest) const {
    if (view_.answering.at(latest).is_broken) return std::nullopt;
    const Index epoch = view_.answering.at(latest).disk.epoch;
    const auto is_later = [&](const Judged& each) {
      return each.is_intact() && each.disk.epoch > epoch;
    };
    if (count(&Judged::is_intact) >= majority_)
      return count(is_later) == 0 ? std::optional(EpochOrigin::majority) : std::nullopt;
    if (all_answer() && count(&Judged::has_records) >= majority_ &&
        view_.coordinators - count(&Judged::has_moved) < majority_)
      return EpochOrigin::backup;
    return std::nullopt;
  }

  // An etcd that has forgotten its promises must have stopped before a sound one meets it.
  bool may_run() const {
    if (!own_.has_records && own_.disk.age == 0)
      return is_new() && (all_answer() || own_.is_running);
    if (!own_.is_sound()) return false;
    const auto is_a_danger = [&](const Judged& each) {
      return each.is_running && each.disk.epoch == own_.disk.epoch && each.has_records &&
             !each.remembers;
    };
    return own_.is_running || (most_answer() && own_.has_witnesses && count(is_a_danger) == 0);
  }

  Wait reason_to_wait(bool knows_the_latest) const {
    if (!most_answer()) return Wait::majority;
    if (is_new() && !own_.has_records) return Wait::new_cluster;
    if (count(&Judged::is_whole) >= majority_ && own_.is_whole && !own_.has_witnesses)
      return Wait::witnesses;
    if (const Index readable = count(&Judged::is_readable);
        knows_the_latest && (readable < majority_ || readable == count(&Judged::is_intact)))
      return Wait::restore;
    return own_.is_sound() ? Wait::majority : Wait::catching_up;
  }

  const Assembly& view_;
  Judged own_;
  Index majority_;
  std::vector<Judged> all_;
};

DiskRecord with_ages_witnessed(const Assembly& view) {
  DiskRecord record = view.answering.at(view.own).disk;
  // It has missed a restore by an earlier release, at which the ages went back instead of leaping.
  for (const auto& [name, each] : view.answering)
    if (each.disk.epoch > std::max(record.pledge, each.disk.age)) record.witnessed.clear();
  for (const auto& [name, each] : view.answering)
    if (name != view.own) record.witnessed[name] = std::max(record.witnessed[name], each.disk.age);
  return record;
}

}  // namespace

Decision decide(const Assembly& view) { return Succession(view).decide(); }

std::optional<std::string> latest_of(const Assembly& view) {
  const auto rank = [&](const std::string& name) {
    const Judged each = judge(view, name);
    return std::tuple(each.progress, !each.is_broken, each.is_whole, each.disk.epoch);
  };
  std::optional<std::string> latest;
  for (const auto& [name, each] : view.answering) {
    if (!each.has_records) continue;
    if (!each.progress) return std::nullopt;
    if (!latest || rank(name) > rank(*latest)) latest = name;
  }
  return latest;
}

bool has_majority_quorum(const Assembly& view, const std::string& name) {
  return Succession(view).has_majority_quorum(judge(view, name));
}

bool is_rolled_back(const Assembly& view, const std::string& name) {
  return view.answering.at(name).disk.age < age_witnessed(view, name);
}

Index next_epoch(const Assembly& view, Index now, Index chance) {
  Index known = 0;
  for (const auto& [name, each] : view.answering) {
    known = std::max({known, each.disk.pledge, each.disk.age, each.age_seen_by_workers});
    for (const auto& [other, age] : each.disk.witnessed) known = std::max(known, age);
  }
  return std::max(now << kRandomBits, known + kAgesOfAnEpoch) + chance % (Index{1} << kRandomBits);
}

// Its new age hides that it was rolled back, so that is stored.
DiskRecord after_pledge(const Assembly& view, Index epoch) {
  DiskRecord record = with_ages_witnessed(view);
  record.may_be_old = !judge(view, view.own).is_intact();
  record.pledge = epoch;
  record.age = std::max({record.age, age_witnessed(view, view.own), epoch}) + kAgeLeap;
  record.founding = false;
  return record;
}

DiskRecord after_founding(const Assembly& view) {
  const Contender& own = view.answering.at(view.own);
  DiskRecord record = with_ages_witnessed(view);
  // Until a change is made in an epoch, no worker has vouched for what that began with.
  EpochOrigin origin = record.may_be_old && own.order->origin == EpochOrigin::majority
                           ? EpochOrigin::backup
                           : own.order->origin;
  if (own.progress->epoch != record.epoch) origin = std::max(origin, record.origin);
  record.origin = origin;
  record.epoch = record.pledge;
  record.progress = *own.progress;
  record.may_be_old = record.joining = false;
  record.founding = true;
  return record;
}

DiskRecord after_joining(const Assembly& view, const std::string& helper) {
  const Contender& own = view.answering.at(view.own);
  const DiskRecord& theirs = view.answering.at(helper).disk;
  DiskRecord record = after_pledge(view, theirs.epoch);
  if (record.epoch != theirs.epoch) record.key_in_use.clear();
  record.epoch = theirs.epoch;
  record.origin = theirs.origin;
  record.progress = own.has_records ? own.progress.value_or(record.progress) : LastChange{};
  record.may_be_old = false;
  record.joining = true;
  return record;
}

// Backups that run with no worker's word must not outgrow the ages that show them to be old.
DiskRecord after_ageing(const Assembly& view) {
  const Contender& own = view.answering.at(view.own);
  DiskRecord record = with_ages_witnessed(view);
  if (own.is_vouched_for || record.age == 0) ++record.age;
  record.progress = own.progress.value_or(record.progress);
  return record;
}

}  // namespace millrace::coordinator
