#include "solver/beginning_reader.hpp"

#include <algorithm>
#include <future>

#include "kernels/coding/exact_coding.hpp"

namespace millrace::inline solver {
namespace {

constexpr int kReaders = 6;
constexpr Index kLeastValuesEach = Index{1} << 17;

// Where nothing is waited for, readers beyond the cores only take more memory, and time to clear
// it.
int count_readers(const Manifest& manifest, const SolverLaunch& launch) {
  const Assignment& assignment = launch.assignment;
  const Box block = assignment.layout.block(assignment.rank, assignment.settings.grid);
  const bool is_at_hand = std::ranges::any_of(manifest.shards, [&](const ShardRecord& shard) {
    return shard.placement.owner == launch.node && !shard.pieces.empty() &&
           shard.pieces.front().box == block;
  });
  return is_at_hand ? std::min(launch.threads, kReaders) : kReaders;
}

}  // namespace

BeginningReader::BeginningReader(const Manifest& manifest, const SolverLaunch& launch) {
  for (int left = count_readers(manifest, launch); left > 0; --left)
    readers_.emplace_back(manifest, launch.assignment.directory, launch.key, launch.node,
                          launch.storage_folder);
}

WordSum BeginningReader::read_summed(std::string_view name, const View& into) {
  return share(into.box, [&](DatasetReader& reader, const Box& part) {
    return reader.read_summed(name, into.sub(part));
  });
}

WordSum BeginningReader::read_split(std::string_view name, const AnyView& fluctuation,
                                    std::span<double> profile) {
  const Box& box = box_of(fluctuation);
  return share(box, [&](DatasetReader& reader, const Box& part) {
    return reader.read_split(name, sub_view(fluctuation, part),
                             profile.subspan(part.y.begin - box.y.begin, part.y.size()));
  });
}

WordSum BeginningReader::share(
    const Box& box, const std::function<WordSum(DatasetReader&, const Box& part)>& read) {
  // No two read the same brick.
  constexpr Index kPlanes = Bricks::kPlanes;
  const Range layers{box.y.begin / kPlanes, ceil_div(box.y.end, kPlanes)};
  const Index parts =
      std::min({std::ssize(readers_), box.size() / kLeastValuesEach, layers.size()});
  if (parts < 2) return read(readers_.front(), box);
  std::vector<std::future<WordSum>> reads;
  for (Index part = 0; part < parts; ++part) {
    const auto [first, end] = layers.part(part, parts);
    reads.push_back(std::async(std::launch::async, read, std::ref(readers_[part]),
                               box.intersect({{first * kPlanes, end * kPlanes}, box.z, box.x})));
  }
  WordSum sum = 0;
  for (std::future<WordSum>& done : reads) sum += done.get();
  return sum;
}

std::vector<Damage> BeginningReader::damage() const {
  std::vector<Damage> all;
  for (const DatasetReader& reader : readers_)
    for (const Damage& damage : reader.damage())
      if (std::ranges::none_of(all, [&](const Damage& known) {
            return known.shard == damage.shard && known.node == damage.node;
          }))
        all.push_back(damage);
  return all;
}

}  // namespace millrace::inline solver
