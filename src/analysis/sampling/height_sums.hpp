// Sums over the whole job, each of which ends on the rank that keeps its height.
#pragma once

#include <span>
#include <vector>

#include "analysis/sampling/whole_round.hpp"
#include "analysis/statistics/kinds.hpp"
#include "base/bit_sum.hpp"

namespace millrace::inline analysis {

// Parts are summed along x and then along z, in the order of the ranks. No rank receives much more
// than it sends, and only the parts that were added travel.
class HeightSums {
 public:
  HeightSums(const Case& settings, Team& team);

  // To the row at height j, from its value `first` on.
  void add(Statistic statistic, Index j, Index first, std::span<const double> values);

  // Every rank calls these three in turn.
  void send();
  void relay();
  void receive();

  // Of a height that this rank keeps, until the next `receive`. The keeper may change it.
  std::span<double> total(Statistic statistic, Index j) { return along_z_.row(statistic, j); }

 private:
  // One exchange, and the rows in which its parts meet.
  class Hop {
   public:
    Hop(const Case& settings, Team& team, std::vector<Rank> group, Range heights);

    void add(Index member, Statistic statistic, Index j, Index first,
             std::span<const double> values);
    void send();
    void receive();
    std::span<double> row(Statistic statistic, Index j);

    struct Row {
      Index start = 0, width = 0;
      Range touched;         // by the parts last received
      bool is_stale = true;  // its values are left from an earlier round, and stand for zeros
    };
    Range heights;
    ByStatistic<std::vector<Row>> rows;

   private:
    std::span<double> values_at(Row& place);
    std::uint64_t sum_of_places() const;

    Mesh& mesh_;
    AllToAll exchange_;
    std::vector<std::vector<double>> outgoing_;
    BitSum<double> added_ = 0;  // the bits that `outgoing_` was given
    std::uint64_t places_ = 0;
    WholeRound received_;
    std::vector<double> values_;
  };

  Rank keeper_of(Index j) const;

  const Layout& layout_;
  Index ny_;
  Hop along_x_, along_z_;
};

}  // namespace millrace::inline analysis
