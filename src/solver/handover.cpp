#include "solver/handover.hpp"

#include <cstring>
#include <queue>

#include "base/json.hpp"

namespace millrace::inline solver {
namespace {

// Each part is a coded brick. Enough are asked for at once to keep each connection full.
constexpr Index kValuesAhead = Index{1} << 20;
constexpr Index kMostPartsAhead = 128;

struct Request {
  Index piece = 0;
  Box box;
};

Message message_of(Mesh& mesh, ByteView bytes) {
  Message message = mesh.allocate(std::ssize(bytes));
  std::ranges::copy(bytes, message.bytes().begin());
  return message;
}

std::array<Expected, kLanes> streams_from(Rank peer, const HandoverTags& tags) {
  return {Expected{peer, tags[0]}, Expected{peer, tags[1]}};
}

// The profile at the brick's heights, or zeros, and then the brick's code.
Message part_of(Mesh& mesh, BrickCoder& coder, const SplitView& array, const Box& brick) {
  std::vector<double> profile;
  for (Index j = brick.y.begin; j < brick.y.end; ++j) profile.push_back(array.profile_at(j));
  const ByteView first = bytes_of(std::span(profile));
  const ByteView code = bytes_of(coder.encode(array.fluctuation, brick));
  Message part = mesh.allocate(std::ssize(first) + std::ssize(code));
  std::ranges::copy(code, std::ranges::copy(first, part.bytes().begin()).out);
  return part;
}

}  // namespace

MILLRACE_JSON(HandoverNote, simulation, observers, records, tags, settling, unsaved, save, sum)

void hand_over(const HandoverNote& note, std::span<const NamedArray> arrays, Mesh& mesh,
               Rank successor, const HandoverTags& tags) {
  std::vector<Piece> pieces;
  pieces.reserve(arrays.size());
  for (const NamedArray& array : arrays) pieces.push_back(Piece::of(array));
  mesh.send(successor, tags[0], message_of(mesh, encode(Json{note, pieces})));

  const auto streams = streams_from(successor, tags);
  BrickCoder coder;
  for (Request request;;) {
    const Tag tag = tags[mesh.wait_any(streams)];
    const Message asked = mesh.receive(successor, tag);
    if (asked.size() != sizeof request) fail("the successor's request is malformed");
    std::memcpy(&request, asked.bytes().data(), sizeof request);
    if (!Range{0, std::ssize(arrays)}.contains(request.piece)) fail("no such array is offered");
    mesh.send(successor, tag, part_of(mesh, coder, arrays[request.piece].view, request.box));
  }
}

HandedState::HandedState(Mesh& mesh, Rank predecessor, const HandoverTags& tags)
    : mesh_(mesh), streams_(streams_from(predecessor, tags)) {
  for (const Tag tag : tags) mesh.prepare(predecessor, tag);
}

HandoverNote HandedState::await_note() {
  const Json offer = parse_cbor(mesh_.receive(streams_[0].from, streams_[0].tag).bytes());
  offer.at(1).get_to(pieces_);
  return offer.at(0);
}

void HandedState::read(std::string_view name, const View& into) {
  fetch(name, into.box, [&](const SplitView& part) { copy_overlap(part, into); });
}

WordSum HandedState::read_split(std::string_view name, const AnyView& fluctuation,
                                std::span<double> profile) {
  fetch(name, box_of(fluctuation),
        [&](const SplitView& part) { copy_parts(part, fluctuation, profile); });
  return word_sum(fluctuation, profile);  // the note's sum covers the way here
}

void HandedState::fetch(std::string_view name, const Box& box, const Take& take) {
  Index cells = 0;
  for (Index piece = 0; piece < std::ssize(pieces_); ++piece) {
    const Box shared = pieces_[piece].box.intersect(box);
    if (pieces_[piece].array != name || shared.empty()) continue;
    fetch(piece, shared, take);
    cells += shared.size();
  }
  if (cells < box.size()) fail("the rank that is taken over lacks part of \"{}\"", name);
}

// A lane is asked for another part as each one arrives on it, so the quicker one carries more.
void HandedState::fetch(Index piece, const Box& box, const Take& take) {
  const Bricks parts(box);
  Index unasked = 0;
  std::array<std::queue<Box>, kLanes> awaited;
  const auto ask_on = [&](Index lane) {
    if (unasked == parts.count()) return;
    const Request request{piece, awaited[lane].emplace(parts[unasked++])};
    const auto& [from, tag] = streams_[lane];
    mesh_.send(from, tag, message_of(mesh_, bytes_of(std::span(&request, 1))));
  };
  const Index ahead = std::min(kValuesAhead / parts[0].size(), kMostPartsAhead);
  for (Index turn = 0; turn < ahead; ++turn) ask_on(turn % kLanes);

  const ArrayForm form = pieces_[piece].form;
  for (Index left = parts.count(); left > 0; --left) {
    const Index lane = mesh_.wait_any(streams_);
    if (awaited[lane].empty()) fail("the rank that is taken over sent a part unasked");
    const Message part = mesh_.receive(streams_[lane].from, streams_[lane].tag);
    ask_on(lane);
    const Box& brick = awaited[lane].front();
    const ByteView code = part.bytes().subspan(brick.y.size() * sizeof(double));
    const auto* const profile = reinterpret_cast<const double*>(part.bytes().data());
    take({coder_.decode({reinterpret_cast<const BrickCoder::Word*>(code.data()),
                         code.size() / sizeof(BrickCoder::Word)},
                        brick, form.is_float),
          form.has_profile ? profile - brick.y.begin : nullptr});
    awaited[lane].pop();
  }
}

// What is not a field is small, and a restore may use its place as scratch.
KeptState::KeptState(std::vector<NamedArray> arrays, const Box& block)
    : arrays_(std::move(arrays)) {
  for (auto& [name, view] : arrays_)
    if (view.box() != block) view = copies_.emplace_back(view).view();
}

void KeptState::read(std::string_view name, const View& into) {
  copy_overlap(find(name, into.box), into);
}

WordSum KeptState::read_split(std::string_view name, const AnyView& fluctuation,
                              std::span<double> profile) {
  copy_parts(find(name, box_of(fluctuation)), fluctuation, profile);
  return word_sum(fluctuation, profile);
}

const SplitView& KeptState::find(std::string_view name, const Box& box) const {
  const auto found = std::ranges::find(arrays_, name, &NamedArray::name);
  if (found == arrays_.end() || found->view.box().intersect(box).size() < box.size())
    fail("a rank that stays lacks part of \"{}\"", name);
  return found->view;
}

}  // namespace millrace::inline solver
