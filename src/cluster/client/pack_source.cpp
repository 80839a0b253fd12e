// The two kinds of PackSource, for packing.hpp.
#include "cluster/client/pack_source.hpp"

#include <fmt/ranges.h>

#include <fcntl.h>
#include <set>

#include "cluster/client/packing.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::inline client {
namespace {

constexpr Index kMostReplaced = 20;  // generations that go while they are being read

[[noreturn]] void refuse_place(const std::string& address, const FileSizes& files) {
  std::set<std::string> places;
  for (const auto& [name, bytes] : files)
    if (const Path path(name); GenerationName::parse(path.filename()))
      places.insert(fmt::format("\n  {}/{}", address, path.parent_path().string()));
  if (places.empty())
    fail<BadInput>("{} holds no kept copy, or only one that was not finished", address);
  fail<BadInput>("{} is not one job's place; name one of these:{}", address, fmt::join(places, ""));
}

// Nobody else's keys would be used, so they stay on this machine.
Json place_for_workers(const Client& client, const PlaceAccess& access) {
  Json place{{"place", access.address}};
  if (is_in_s3(access.address) && client.another().get("/v1/user").at("name") == "admin")
    place["s3"] = access.s3;
  return place;
}

// How many of them, the latest first, are of the last two steps. Any others have been left since
// the cluster last started, and may be far older.
Index count_recent(const std::vector<GenerationName>& names) {
  std::set<Step> steps;
  return std::ranges::count_if(names, [&](const GenerationName& each) {
    steps.insert(each.step);
    return steps.size() <= 2;
  });
}

class KeptSource {
 public:
  KeptSource(const Client& client, const std::string& address, std::optional<Index> workers)
      : client_(client),
        access_{address, S3Settings::from_environment()},
        place_(Place::open(access_)),
        files_(place_->list()),
        workers_(workers) {}

  // Damaged output is left out, unless one of `before` does without its files and so can give it
  // whole.
  Unpacked unpack(const GenerationName& name, std::span<const GenerationName> before = {}) {
    const PackIndex index = read_generation(*place_, name.text());
    std::vector<std::set<DatasetId>> others;
    for (const GenerationName& each : before)
      if (auto ids = datasets_of(each)) others.push_back(std::move(*ids));
    const auto can_lack = [&](const DatasetId& id) {
      if (std::ranges::all_of(others, [&](auto& ids) { return ids.contains(id); })) return true;
      has_refused_output_ = true;
      return false;
    };
    for (const PackedDataset& dataset : index.datasets)
      if (const auto lack = lack_of(files_of(dataset.manifest), files_);
          lack && (&dataset == index.datasets.data() || !can_lack(dataset.manifest.id)))
        throw KeptDamage(*lack);
    // Only the last run goes when the generation is replaced, so it is not read twice.
    Bytes last_run;
    for (const PackedRows& run : index.rows) last_run = read_rows(*place_, run);
    const auto for_each_run = [&](const std::function<void(ByteView)>& visit) {
      for (const PackedRows& run : index.rows)
        visit(&run == &index.rows.back() ? last_run : read_rows(*place_, run));
    };
    return unpack_job(client_,
                      {{&index, 1},
                       [&](Index, const PackedShard& shard) {
                         return kept_payload(*place_, index.copy_of(shard));
                       },
                       for_each_run,
                       place_for_workers(client_, access_),
                       [&](const DatasetId& id) { return is_still_there(name) && can_lack(id); }},
                      workers_);
  }

  Unpacked unpack_latest() {
    std::vector<GenerationName> names = generations_in(files_);
    if (names.empty()) refuse_place(access_.address, files_);
    std::optional<GenerationName> last_resort;  // the latest that failed only for its output
    std::string advice;
    Index replaced = 0, recent = count_recent(names);
    for (std::set<std::string> tried;;) {
      const GenerationName name = names.front();
      std::string why;
      try {
        return unpack(name, std::span(names).subspan(1, std::max<Index>(recent - 1, 0)));
      } catch (const KeptDamage& damage) {
        why = fmt::format("is damaged: {}", damage.what());
      } catch (const KeptReadError& error) {
        why = fmt::format("cannot be read: {}", error.what());
        advice =
            ". A file that cannot be read may be sound, so try again. To do without a snapshot or "
            "records, move their folder out of the place";
      }
      if (has_refused_output_.exchange(false) && !last_resort) last_resort = name;
      tried.insert(name.text());
      files_ = place_->list();
      if (!files_.contains(name.text())) {
        why = "has been replaced";
        if (++replaced == kMostReplaced)
          fail(
              "{} gets new copies faster than one can be read; pause the job, or copy it less "
              "often",
              access_.address);
      }
      names = generations_in(files_);
      const auto is_tried = [&](const GenerationName& each) { return tried.contains(each.text()); };
      recent =
          std::count_if(names.begin(), names.begin() + count_recent(names), std::not_fn(is_tried));
      std::erase_if(names, is_tried);
      if (recent == 0 && last_resort) names = {*std::exchange(last_resort, std::nullopt)};
      why = fmt::format("the copy of step {} {}", name.step, why);
      if (names.empty())
        fail<BadInput>("{} has no whole generation; {}{}", access_.address, why, advice);
      client_.announce(fmt::format("Trying step {}, since {}", names.front().step, why));
    }
  }

 private:
  std::optional<std::set<DatasetId>> datasets_of(const GenerationName& name) const {
    try {
      const PackIndex index = read_generation(*place_, name.text());
      std::set<DatasetId> ids;
      for (const PackedDataset& dataset : index.datasets) ids.insert(dataset.manifest.id);
      return ids;
    } catch (const KeptFault&) {
      return std::nullopt;
    }
  }

  // An index goes before its files, so those of a generation that has been replaced are not
  // damaged.
  bool is_still_there(const GenerationName& name) const { return may_have(*place_, name.text()); }

  const Client& client_;
  PlaceAccess access_;
  std::unique_ptr<Place> place_;
  FileSizes files_;
  std::optional<Index> workers_;
  std::atomic<bool> has_refused_output_ = false;
};

}  // namespace

Unpacked unpack_folder(const Client& client, const Path& folder, const std::optional<Part>& only,
                       std::optional<Index> workers) {
  const std::vector<PackIndex> parts = open_pack(folder, only);
  std::vector<File> data;
  data.reserve(parts.size());
  for (const PackIndex& part : parts) data.emplace_back(part.data_path(folder), O_RDONLY);
  return unpack_job(
      client,
      {parts,
       [&](Index part, const PackedShard& shard) {
         return payload_in(data[part], parts.front(), shard);
       },
       [&](const auto& visit) { for_each_run_of_rows(parts.front(), folder, visit); }},
      workers);
}

bool is_kept_copy(const std::string& address) {
  std::error_code ignored;
  const auto has_entry = [&](std::string_view prefix) {
    return std::ranges::any_of(
        std::filesystem::directory_iterator(address, ignored),
        [&](const auto& entry) { return entry.path().filename().string().starts_with(prefix); });
  };
  return is_in_s3(address) || GenerationName::parse(Path(address).filename()) ||
         (!has_entry("part-") && (has_entry("kept-") || has_entry("job-")));
}

Unpacked unpack_kept_copy(const Client& client, const std::string& address,
                          std::optional<Index> workers) {
  if (const auto name = GenerationName::parse(Path(address).filename()))
    return KeptSource(client, address.substr(0, address.rfind('/')), workers).unpack(*name);
  return KeptSource(client, address, workers).unpack_latest();
}

}  // namespace millrace::inline client
