// The two kinds of PackSource, for packing.hpp.
#include "cluster/client/pack_source.hpp"

#include <fmt/ranges.h>

#include <fcntl.h>
#include <set>

#include "cluster/client/packing.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::inline client {
namespace {

constexpr std::size_t kMostGenerationsTried = 5;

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
  return is_in_s3(address) || (!has_entry("part-") && (has_entry("kept-") || has_entry("job-")));
}

Unpacked unpack_kept_copy(const Client& client, const std::string& address,
                          std::optional<Index> workers) {
  const PlaceAccess access{address, S3Settings::from_environment()};
  const auto place = Place::open(access);
  FileSizes files = place->list();
  std::vector<GenerationName> names = generations_in(files);
  if (names.empty()) refuse_place(address, files);
  for (std::set<std::string> tried;;) {
    const GenerationName name = names.front();
    try {
      const PackIndex index = read_generation(*place, name.text());
      require_files(index, files);
      const auto for_each_run = [&](const std::function<void(ByteView)>& visit) {
        for (const PackedRows& run : index.rows) visit(read_rows(*place, run));
      };
      for_each_run([](ByteView) {});
      return unpack_job(client,
                        {{&index, 1},
                         [&](Index, const PackedShard& shard) {
                           return kept_payload(*place, index.copy_of(shard));
                         },
                         for_each_run,
                         place_for_workers(client, access)},
                        workers);
    } catch (const KeptDamage& damage) {
      // A cluster that still runs the job may have replaced that generation by a later one.
      tried.insert(name.text());
      files = place->list();
      names = generations_in(files);
      std::erase_if(names, [&](const GenerationName& each) { return tried.contains(each.text()); });
      const std::string why =
          fmt::format("the copy of step {} is damaged: {}", name.step, damage.what());
      if (names.empty() || tried.size() == kMostGenerationsTried)
        fail<BadInput>("{} has no whole generation; {}", address, why);
      client.announce(fmt::format("Trying step {}, since {}", names.front().step, why));
    }
  }
}

}  // namespace millrace::inline client
