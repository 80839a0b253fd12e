#include "leader/target_model.hpp"

#include "leader/couriers.hpp"
#include "leader/protection_audit.hpp"

namespace millrace::model {

Target::Target(World& world, double every) : world_(world) {
  const Reply reply = world.ask("keep", "", {{"place", KeptPlace{"/kept"}}, {"every", every}});
  require(reply.status == 200, "refused: {}", reply.body.dump());
  world.watchers.emplace_back([this](bool is_shown) {
    if (is_shown) tend();
  });
}

void Target::tend() {
  for (const auto& [job, seen] : world_.seen)
    if (const auto progress = progress_of(world_.store, job))
      for (const Generation& each : progress->kept.generations)
        require(has_original || generations.contains(each.place + "/" + each.index),
                "job {} counts on a generation that has been removed", job);
  for (const auto& errand : world_.leader().errands()) {
    double& due = due_.try_emplace(errand->id, world_.now + seconds).first->second;
    if (due > world_.now) continue;
    due = std::numeric_limits<double>::infinity();
    if (denies_until > world_.now)
      report(errand->id, {{"error", "access is denied"}});
    else if (const auto* const task = std::get_if<CopyErrand>(&errand->task))
      copy(*errand, *task);
    else
      fetch(*errand, std::get<FetchErrand>(errand->task));
  }
}

void Target::copy(const Errand& errand, const CopyErrand& task) {
  if (task.items.front().is_pending) {
    unlisted_.insert(task.items.front().dataset);
    return report(errand.id, Json::object());
  }
  if (std::exchange(is_taken, false))
    return report(errand.id, {{"is_taken", true}, {"error", "taken"}});
  require(progress_of(world_.store, task.job)->kept.begun == task.record.begun,
          "a generation is written before its number is durable");
  const std::string folder = errand.place.address + "/", index = std::to_string(task.record.begun);
  std::vector<Manifest> written;
  std::vector<DatasetId> absent;
  for (const CopyErrand::Item& item : task.items) {
    const Manifest* const manifest = world_.store.manifest(item.dataset);
    require(manifest != nullptr, "{} was deleted while it was being copied", item.dataset.text());
    const bool is_readable = world_.machines.exists(*manifest, true);
    if (is_readable && task.unsound.contains(item.dataset)) damaged.erase(item.dataset);
    if (is_readable || has_sound(errand.place.address, item.dataset))
      written.push_back(*manifest);
    else if (!item.is_unreadable)
      return report(errand.id, {{"error", "too few copies"}});
    else
      absent.push_back(item.dataset);
  }
  const bool lacks_output = written.size() < task.items.size();
  unlisted_.clear();
  if (const auto& last = task.items.back(); last.is_pending && written.back().id == last.dataset) {
    unlisted_.insert(last.dataset);
    written.pop_back();
  }
  require(generations.emplace(folder + index, std::move(written)).second, "an index is replaced");
  ++copies;
  report(errand.id,
         {{"index", index},
          {"lacks_output", lacks_output},
          {"absent", absent},
          {"unread", unread_indexes}},
         [=, this](const Reply& reply) {
           if (reply.status != 200) return;
           scrubs += reply.body.at("scrubs") == true ? 1 : 0;
           if (reply.body.at("scrubs") == true && ends_scrubs)
             world_.send({"",
                          true,
                          "keep_scrub",
                          errand.id,
                          {{"place", ""}, {"dataset", task.items[0].dataset}, {"is_done", true}}});
           const std::set<std::string> staying = reply.body.at("staying");
           std::erase_if(generations, [&](const auto& each) {
             if (!each.first.starts_with(folder)) return false;
             const std::string number = each.first.substr(folder.size());
             return !staying.contains(number) && std::stoll(number) > task.record.inherited;
           });
         });
}

void Target::fetch(const Errand& errand, const FetchErrand& task) {
  if (unreadable.contains(task.source)) return report(errand.id, {{"error", "Input/output error"}});
  if (!has_sound(errand.place.address, task.source))
    return report(errand.id, {{"error", "it fails its checksum"}, {"is_damage", true}});
  Json body = Json::object();
  if (!task.index.empty()) {
    const auto found = generations.find(errand.place.address + "/" + task.index);
    if (found == generations.end())
      return report(errand.id, {{"error", "no index"}, {"is_damage", true}});
    body["manifest"] = found->second.front();
  }
  world_.send({"", true, "keep_open", errand.id, body}, [this, id = errand.id](const Reply& reply) {
    if (reply.status != 200) return report(id, reply.body);
    fetch_shards(id, reply.body.at("sources"));
  });
}

void Target::fetch_shards(const std::string& errand,
                          const std::vector<std::pair<Rank, Copy>>& sources) {
  Json slabs = Json::array();
  for (const auto& [slab, copy] : sources) slabs.push_back({{"slab", slab}});
  world_.send({"", true, "keep_place", errand, {{"slabs", slabs}}}, [=, this](const Reply& places) {
    if (places.status != 200) return report(errand, places.body);
    Json done = Json::array();
    for (const auto& [slab, copy] : sources) {
      Json stored = store_slab(world_, places.body.at(done.size()));
      if (stored.is_null()) return report(errand, {{"error", "a worker has failed"}});
      stored["record"]["checksum"] = copy.shard_checksum;
      done.push_back(std::move(stored));
      ++shards_fetched;
    }
    world_.send({"", true, "keep_done", errand, {{"slabs", done}}},
                [=, this](const Reply& taken) { report(errand, taken.body); });
  });
}

void Target::report(const std::string& errand, Json body, std::function<void(const Reply&)> then) {
  world_.send({"", true, "keep_report", errand, std::move(body)}, std::move(then));
}

bool Target::has_sound(const std::string& place, const DatasetId& id) const {
  if (damaged.contains(id)) return false;
  return unlisted_.contains(id) || std::ranges::any_of(generations, [&](const auto& each) {
           return each.first.starts_with(place + "/") &&
                  std::ranges::count(each.second, id, &Manifest::id) > 0;
         });
}

}  // namespace millrace::model
