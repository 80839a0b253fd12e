#include "leader/couriers.hpp"

#include "case/packed_rows.hpp"
#include "cluster/leader/state/records.hpp"

namespace millrace::model {
namespace {

constexpr Index kParts = 2;

// The model's jobs have only settings, and a pack's must agree with its text.
Bytes with_case_text(const Bytes& packed) {
  auto spec = leader::unpack<leader::JobSpec>(packed);
  const Grid& grid = spec.settings.grid;
  spec.case_text = fmt::format(
      "grid = {{size = [6, 2, 3], cells = [{}, {}, {}]}}\nflow.re_bulk = 2800\ntime.steps = 1\n",
      grid.nx, grid.ny(), grid.nz);
  return leader::pack(spec);
}

}  // namespace

Json upload_of(const Grid& grid, Index slabs) {
  std::vector<Box> boxes(slabs, grid.cells());
  for (Index slab = 0; slab < slabs; ++slab) boxes[slab].y = boxes[slab].y.part(slab, slabs);
  return {{"grid", grid}, {"slabs", boxes}};
}

Json store_slab(World& world, const Json& place) {
  const ShardRecord record = place["record"];
  Machine& owner = world.machines.all.at(record.placement.owner);
  if (!owner.up ||
      !world.machines.protect(owner, {place["shard"]["dataset"], record}).error.empty())
    return {};
  return {{"record", record}, {"boots", place.value("boots", Json())}};
}

Pack::Pack(World& world, const Json& held, Index parts) {
  const Step step = held["status"]["saved_step"];
  const std::vector<DatasetId> snapshots = held["snapshots"];
  std::vector<DatasetId> ids;
  for (const char* first : {"save", "start"})
    if (!held[first].is_null()) ids.push_back(held[first]);
  for (const char* list : {"snapshots", "records"})
    for (const DatasetId id : held[list])
      if (id != ids.front()) ids.push_back(id);
  Json datasets = Json::array();
  for (const DatasetId& id : ids) {
    Manifest& manifest = manifests.emplace_back(*world.leader().dataset(id).value().manifest);
    if (step == Step(0)) manifest.id = {"", Attempt(1)};
    Index bytes = 0;
    for (ShardRecord& shard : manifest.shards) {
      shard.bytes = std::ssize(shard.pieces) * shard.pieces[0].box.size() * Index{sizeof(double)};
      bytes += shard.bytes;
    }
    datasets.push_back({{"id", manifest.id},
                        {"shards", manifest.shards.size()},
                        {"bytes", bytes},
                        {"is_snapshot", std::ranges::count(snapshots, id) > 0}});
  }
  Json records = held["job_records"];
  records["spec"] = with_case_text(records["spec"]);
  for (Json& record : records) record = Json::binary(record.get<Bytes>());
  description = {{"pack", held["hold"]},
                 {"records", records},
                 {"step", step},
                 {"parts", parts},
                 {"datasets", datasets}};
  rows = pack_rows(std::span(world.store.logs[held["status"]["job"]]).first(step.value));
}

struct Couriers::Unpacking {
  Pack pack;
  Made made;
  JobId job;
  Index parts_left = kParts;
};

Couriers::Couriers(World& world) : world_(world) {
  world.watchers.emplace_back([this](bool /*is_shown*/) {
    while (!agenda_.empty() && agenda_.begin()->first <= world_.now)
      agenda_.extract(agenda_.begin()).mapped()();
  });
}

void Couriers::ask(const std::string& action, const std::string& target, Json body,
                   std::function<void(const Reply&)> then) {
  world_.send({"ada", false, action, target, std::move(body)},
              [this, then = std::move(then)](const Reply& reply) {
                agenda_.emplace(world_.now + world_.uniform(0, world_.pick(6) == 0 ? 6 : 0.5),
                                [then, reply] { then(reply); });
              });
}

void Couriers::send_slabs(const std::string& upload, const std::vector<Index>& slabs,
                          const Then& then) {
  if (slabs.empty()) return then();
  const auto left = std::make_shared<Index>(std::ssize(slabs));
  for (const Index slab : slabs)
    send_slab(upload, slab, [left, then] {
      if (--*left == 0) then();
    });
}

void Couriers::send_slab(const std::string& upload, Index slab, const Then& then) {
  ask("slab_place", upload, {{"slab", slab}}, [=, this](const Reply& place) {
    if (place.status == 404) return then();
    const Json report = place.status == 200 ? store_slab(world_, place.body) : Json();
    if (report.is_null()) return send_slab(upload, slab, then);
    agenda_.emplace(world_.now + world_.uniform(0, 2), [=, this] {
      ask("slab_done", upload, report, [then](const Reply& /*unused*/) { then(); });
    });
  });
}

void Couriers::upload(Case settings, const Made& made) {
  settings.initial.kind = StartKind::file;
  send_field(upload_of(settings.grid, 2 + world_.pick(7)), world_.submission(settings, "ada").body,
             made);
}

void Couriers::send_field(const Json& field, const Json& submission, const Made& made) {
  ask("upload", "", field, [=, this](const Reply& opened) {
    Json resumed = field, with_upload = submission;
    if (opened.status == 200) resumed["resume"] = with_upload["upload"] = opened.body["upload"];
    const Then again = [=, this] { send_field(resumed, submission, made); };
    if (opened.status != 200) return again();
    if (!opened.body["missing"].empty())
      return send_slabs(opened.body["upload"], opened.body["missing"], again);
    ask("submit", "", with_upload, [=](const Reply& reply) {
      if (reply.status == 200) return made(reply.body["job"]);
      require(reply.status == 404 || reply.status == 409, "a submission got {}", reply.body.dump());
      if (reply.status == 404) again();
    });
  });
}

void Couriers::branch(const JobId& parent, Case settings, const Made& made) {
  settings.initial = {.kind = StartKind::job, .job = parent};
  ask("submit", "", world_.submission(settings, "ada").body, [made](const Reply& reply) {
    if (reply.status == 200) made(reply.body["job"]);
  });
}

void Couriers::pack_and_unpack(const JobId& source, const Made& made) {
  world_.send({"ada", false, "hold", source, {{"pack", true}}}, [=, this](const Reply& held) {
    if (held.status != 200 || !world_.leader().position(source)) return;
    const auto unpacking =
        std::make_shared<Unpacking>(Unpacking{Pack(world_, held.body, kParts), made});
    for (Index part = 1; part <= kParts; ++part)
      agenda_.emplace(world_.now + world_.uniform(0, 10),
                      [=, this] { run_part(unpacking, part, false); });
  });
}

void Couriers::run_part(const std::shared_ptr<Unpacking>& unpacking, Index part, bool is_last) {
  ask("unpack", "begin", unpacking->pack.description, [=, this](const Reply& begun) {
    if (begun.status == 409) return run_part(unpacking, part, is_last);
    require(begun.status == 200, "an unpacking got {}", begun.body.dump());
    const JobId job = begun.body["job"];
    require(unpacking->job.empty() || unpacking->job == job, "one pack made two jobs");
    unpacking->job = job;
    if (is_last) {
      // Until now nobody else has known of it, and so cannot have cancelled it.
      if (--unpacking->parts_left > 0) return;
      world_.follow(job);
      return unpacking->made(job);
    }
    send_datasets(unpacking, part, 0, [=, this] {
      Json body = unpacking->pack.description;
      body["job"] = job;
      ask("unpack", "finish", body, [=, this](const Reply& finished) {
        require(finished.status == 200, "an unpacking got {}", finished.body.dump());
        run_part(unpacking, part, finished.body["is_whole"]);
      });
    });
  });
}

void Couriers::send_datasets(const std::shared_ptr<Unpacking>& unpacking, Index part,
                             std::size_t first, const Then& then) {
  const Pack& pack = unpacking->pack;
  if (first == pack.manifests.size()) {
    if (part > 1) return then();
    return ask("unpack", "rows", {{"job", unpacking->job}, {"rows", Json::binary(pack.rows)}},
               [then](const Reply& /*unused*/) { then(); });
  }
  const Range share = Range{0, std::ssize(pack.manifests[first].shards)}.part(part - 1, kParts);
  ask("unpack", "dataset", {{"job", unpacking->job}, {"manifest", pack.manifests[first]}},
      [=, this](const Reply& opened) {
        if (opened.status == 409) return then();
        require(opened.status == 200, "an unpacking got {}", opened.body.dump());
        std::vector<Index> slabs = opened.body["missing"];
        std::erase_if(slabs, [&](Index slab) { return !share.contains(slab); });
        send_slabs(opened.body["upload"], slabs,
                   [=, this] { send_datasets(unpacking, part, first + 1, then); });
      });
}

}  // namespace millrace::model
