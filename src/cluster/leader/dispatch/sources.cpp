#include "cluster/leader/dispatch/sources.hpp"

#include <algorithm>

#include "analysis/converted.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::leader {
namespace {

Box reach_of_average(const Piece& average, const Box& block) {
  constexpr Range kAll{-(Index{1} << 40), Index{1} << 40};
  return {kAll, average.array.ends_with("_x") ? kAll : block.z,
          average.array.ends_with("_z") ? kAll : block.x};
}

// Narrows the shards down to a few that may be needed.
class ShardIndex {
 public:
  explicit ShardIndex(const Manifest& manifest) {
    std::map<std::pair<Index, Index>, Fields> by_z;
    for (Index place = 0; const ShardRecord& shard : manifest.shards) {
      const auto file = [&](const Box& box) {
        Fields& fields = by_z[{box.z.begin, box.z.end}];
        if (fields.empty() || fields.back() != std::pair(box, place))
          fields.emplace_back(box, place);
      };
      if (!shard.pieces.empty()) file(shard.pieces.front().box);
      for (const Piece& piece : shard.pieces) {
        if (piece.is_statistic())
          for (Index y = piece.box.y.begin; y < piece.box.y.end; ++y) add(by_height_[y], place);
        else if (piece.is_average())
          file(reach_of_average(piece, shard.pieces.front().box));
        else if (piece.box != shard.pieces.front().box)
          add(with_other_arrays_, place);
      }
      ++place;
    }
    for (auto& [z, fields] : by_z) by_z_.emplace_back(Range{z.first, z.second}, std::move(fields));
  }

  std::vector<Index> candidates(const std::vector<Box>& cells, Range heights) const {
    std::vector<Index> found = with_other_arrays_;
    for (const Box& wanted : cells)
      for (const auto& [z, fields] : by_z_)
        if (!z.intersect(wanted.z).empty())
          for (const auto& [box, place] : fields)
            if (!box.intersect(wanted).empty()) found.push_back(place);
    for (auto kept = by_height_.lower_bound(heights.begin);
         kept != by_height_.end() && kept->first < heights.end; ++kept)
      found.insert(found.end(), kept->second.begin(), kept->second.end());
    std::ranges::sort(found);
    found.erase(std::unique(found.begin(), found.end()), found.end());
    return found;
  }

 private:
  using Fields = std::vector<std::pair<Box, Index>>;

  static void add(std::vector<Index>& places, Index place) {
    if (places.empty() || places.back() != place) places.push_back(place);
  }

  std::vector<std::pair<Range, Fields>> by_z_;
  std::map<Index, std::vector<Index>> by_height_;
  std::vector<Index> with_other_arrays_;
};

}  // namespace

Sources find_sources(const Manifest& beginning, const SheetTask& task, bool resumes) {
  const ShardIndex index(beginning);
  const Grid& grid = task.settings.grid;
  const Index ranks = task.layout.ranks();
  Sources sources{.shards = std::ssize(beginning.shards)};
  std::vector<Index> readers(beginning.shards.size());
  for (Rank rank; rank.value < ranks; ++rank) {
    const Box block = task.layout.block(rank, grid);
    const Range heights = resumes ? kept_heights(task.layout, rank, grid.ny()) : Range{};
    const std::vector<Box> cells =
        resumes ? std::vector{block}
                : cells_to_start_from(beginning.header.field.grid,
                                      task.conversion.value_or(Conversion{}), task.settings, block);
    std::vector<Index>& places = sources.others.emplace_back(index.candidates(cells, heights));
    std::erase_if(places, [&](Index place) {
      return !beginning.shards[place].is_needed_for(cells, heights);
    });
    for (const Index place : places)
      if (++readers[place] == ranks) sources.shared.push_back(place);
  }
  for (std::vector<Index>& places : sources.others)
    std::erase_if(places, [&](Index place) { return readers[place] == ranks; });
  return sources;
}

}  // namespace millrace::leader
