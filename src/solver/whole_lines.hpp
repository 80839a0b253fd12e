// Reading upright blocks from a field that is stored in whole lines along x.
//
// Storage is checked in chunks of 16 kB, so a block that took its own short piece of each line
// would fetch the whole field many times over. Instead the ranks in line along x each read whole
// lines at a share of the heights, and hand each other their pieces.
#pragma once

#include <functional>
#include <optional>

#include "grid/split_array.hpp"
#include "messages/all_to_all.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline solver {

class WholeLines : public SummingSource {
 public:
  // `source` gives arrays on `grid` from the dataset of `stored`, and is used as it is unless that
  // is whole in x. Every rank constructs it at the same point.
  WholeLines(ArraySource& source, const Manifest& stored, const Grid& grid, Team& team);

  // The ranks along x read their own blocks together: the same arrays, at the same heights.
  WordSum read_summed(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;

 private:
  using ReadLines = std::function<WordSum(const PackedParts& lines)>;
  using Take = std::function<void(const PackedParts& piece)>;

  bool is_shared(const Box& box) const;
  WordSum share(const Box& box, bool is_float, const ReadLines& read_lines, const Take& take);

  ArraySource& source_;
  const Grid& grid_;
  Team& team_;
  std::optional<AllToAll> along_x_;
};

}  // namespace millrace::inline solver
