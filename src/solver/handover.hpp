// Passing one rank's state to the solver that takes it over, from memory to memory.
#pragma once

#include <array>
#include <functional>
#include <list>

#include "cluster/protocol/attempt.hpp"
#include "grid/split_array.hpp"
#include "kernels/coding/exact_coding.hpp"
#include "messages/mesh.hpp"

namespace millrace::inline solver {

// All of a rank's state but its arrays.
struct HandoverNote {
  Bytes simulation;
  Bytes observers;
  Bytes records;
  Index tags = 0;                  // that the mesh has given
  double settling = 0;             // seconds since the last step
  double unsaved = 0;              // seconds from the last save to that step
  std::optional<SaveNotice> save;  // that the ranks go on with
  std::uint64_t sum = 0;           // of the bits of all the arrays
};

// The two solvers have one rank, so each knows the other by a rank that the layout lacks.
inline Rank counterpart_in(const Layout& layout) { return Rank(layout.ranks()); }

// A stream on each lane. Networks that spread connections over several paths limit each one, and
// some paths are far slower than others.
using HandoverTags = std::array<Tag, kLanes>;
inline HandoverTags new_handover_tags(Mesh& mesh) {
  return {mesh.new_tag(Lane::bulk), mesh.new_tag(Lane::express)};
}

// Serves the state until `mesh` breaks.
[[noreturn]] void hand_over(const HandoverNote& note, std::span<const NamedArray> arrays,
                            Mesh& mesh, Rank successor, const HandoverTags& tags);

// The successor's end. It needs no memory beyond the arrays that are read into.
class HandedState final : public ArraySource {
 public:
  HandedState(Mesh& mesh, Rank predecessor, const HandoverTags& tags);

  // Waits until the predecessor has stopped stepping. Call it first.
  HandoverNote await_note();
  void read(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;

 private:
  using Take = std::function<void(const SplitView& part)>;

  void fetch(std::string_view name, const Box& box, const Take& take);
  void fetch(Index piece, const Box& box, const Take& take);

  Mesh& mesh_;
  std::array<Expected, kLanes> streams_;
  std::vector<Piece> pieces_;
  BrickCoder coder_;
};

// The state of a rank that stays. Restoring is a collective, so it takes part, but an array that is
// read into the place where it already lies is not touched.
class KeptState final : public ArraySource {
 public:
  KeptState(std::vector<NamedArray> arrays, const Box& block);

  void read(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;

 private:
  const SplitView& find(std::string_view name, const Box& box) const;

  std::vector<NamedArray> arrays_;
  std::list<SplitArray> copies_;
};

}  // namespace millrace::inline solver
