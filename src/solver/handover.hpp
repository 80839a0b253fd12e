// Passing one rank's state to the solver that takes it over, from memory to memory.
#pragma once

#include <list>

#include "cluster/protocol/attempt.hpp"
#include "grid/view.hpp"
#include "messages/mesh.hpp"

namespace millrace::inline solver {

// All that one rank contributes to a save.
struct RankState {
  SaveNotice notice;
  std::vector<NamedArray> arrays;
  std::vector<NamedArray> records;
};

// The two solvers have one rank, so each knows the other by a rank that the layout lacks.
inline Rank counterpart_in(const Layout& layout) { return Rank(layout.ranks()); }

// Serves `state` until `mesh` breaks.
[[noreturn]] void hand_over(const RankState& state, Mesh& mesh, Rank successor, Tag tag);

// The successor's end. It needs no memory beyond the arrays that are read into.
class HandedState final : public ArraySource {
 public:
  HandedState(Mesh& mesh, Rank predecessor, Tag tag);

  // Waits until the predecessor has stopped stepping. Call it first.
  const SaveNotice& await_notice();
  void read(std::string_view name, const View& into) override;
  // The whole state again. Arrays that are not among those `at_hand` are fetched, and live as long
  // as this object.
  RankState whole(std::span<const NamedArray> at_hand);

 private:
  NamedArray fetch_copy(Index piece);
  void fetch(Index piece, const View& into);

  Mesh& mesh_;
  Rank predecessor_;
  Tag tag_;
  SaveNotice notice_;
  std::vector<Piece> pieces_;  // the arrays, and then the records
  Index array_count_ = 0;
  std::list<std::vector<double>> copies_;
};

}  // namespace millrace::inline solver
