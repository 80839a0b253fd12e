// The link between a rank's solver and the one that is to take it over.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/thread_pool.hpp"
#include "cluster/protocol/attempt.hpp"
#include "kernels/coding/exact_coding.hpp"
#include "messages/mesh.hpp"

namespace millrace::inline solver {

// All that a successor begins from but the arrays.
struct HandoverNote {
  Takeover takeover;
  Bytes simulation;
  Bytes observers;
  Bytes records;
  Index tags = 0;                  // that the mesh has given
  double unsaved = 0;              // seconds since the last save
  std::optional<SaveNotice> save;  // that is due at this step
};

// The two solvers have one rank, so each knows the other by a rank that the layout lacks.
inline Rank counterpart_in(const Layout& layout) { return Rank(layout.ranks()); }

struct HandoverTags {
  explicit HandoverTags(Mesh& mesh)
      : parts{mesh.new_tag(Lane::bulk), mesh.new_tag(Lane::express)},
        words(mesh.new_tag(Lane::express)) {}

  // Networks that spread connections over several paths limit each one.
  std::array<Tag, kLanes> parts;
  Tag words;  // all else, both ways
};

// How far a successor has come.
struct SuccessorNews {
  enum class Stage : Index { reading, stepping, at_rest, failed };

  Stage stage = Stage::reading;
  Index bytes_read = 0;
  Step step;
  Index room = 4 << 20;   // in bytes, for more messages; a guess until it has spoken
  std::uint64_t sum = 0;  // of its state, at rest
};

// The predecessor's end.
class Successor {
 public:
  // `wait` lets a moment pass, and returns false if the successor has been lost.
  Successor(Mesh& mesh, Rank peer, const HandoverTags& tags, std::function<bool()> wait);

  // Returns once all is coded and on its way. It waits while more bytes are unread than `room`, or
  // than the successor has room for.
  void give(const HandoverNote& note, std::span<const NamedArray> arrays, ThreadPool& threads,
            Index room);
  void tell(std::span<const double> values);

  const SuccessorNews& news();
  // Returns false if the successor fails first.
  bool await(const std::function<bool(const SuccessorNews&)>& satisfies);
  void count_as_failed() { news_.stage = SuccessorNews::Stage::failed; }

 private:
  Mesh& mesh_;
  Rank peer_;
  HandoverTags tags_;
  std::function<bool()> wait_;
  SuccessorNews news_;
};

// The successor's end. Each cell of the arrays can be read once.
class Predecessor final : public ArraySource {
 public:
  // Its news gives the `room` that is left.
  Predecessor(Mesh& mesh, Rank peer, const HandoverTags& tags, std::function<Index()> room);

  // Waits until the takeover begins. Call it first.
  HandoverNote await_note();
  void read(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;
  // Waits for what is told next.
  void hear(std::span<double> values);

  SuccessorNews news;
  void send_news();

 private:
  using Take = std::function<void(const SplitView& part)>;
  using PartId = std::array<Index, 2>;  // of a piece, and of a brick in that

  void fetch(std::string_view name, const Box& box, const Take& take);
  const Message& await_part(PartId id);

  Mesh& mesh_;
  Rank peer_;
  HandoverTags tags_;
  std::function<Index()> room_;
  std::vector<Piece> pieces_;
  std::map<PartId, Message> parts_;  // that have come; empty once they have been read whole
  BrickCoder coder_;
};

}  // namespace millrace::inline solver
