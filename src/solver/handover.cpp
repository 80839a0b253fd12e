#include "solver/handover.hpp"

#include <atomic>

#include "base/json.hpp"

namespace millrace::inline solver {
namespace {

using Stage = SuccessorNews::Stage;

Message message_of(Mesh& mesh, std::initializer_list<ByteView> parts) {
  Index size = 0;
  for (const ByteView part : parts) size += std::ssize(part);
  Message message = mesh.allocate(size);
  for (auto next = message.bytes().begin(); const ByteView part : parts)
    next = std::ranges::copy(part, next).out;
  return message;
}

// Returns the bytes that follow.
template <class T>
ByteView take_from(ByteView bytes, std::span<T> into) {
  if (bytes.size() < into.size_bytes()) fail("a message of a takeover is cut short");
  std::ranges::copy(bytes.first(into.size_bytes()), writable_bytes_of(into).begin());
  return bytes.subspan(into.size_bytes());
}

Index count_bricks(const Box& box) { return box.empty() ? 0 : Bricks(box).count(); }

// Its id, the profile at the brick's heights or zeros, and the brick's code.
Message part_of(Mesh& mesh, BrickCoder& coder, const SplitView& array, std::array<Index, 2> id) {
  const Box brick = Bricks(array.box())[id[1]];
  std::vector<double> profile;
  for (Index j = brick.y.begin; j < brick.y.end; ++j) profile.push_back(array.profile_at(j));
  return message_of(mesh, {bytes_of(std::span(&id, 1)), bytes_of(std::span(profile)),
                           bytes_of(coder.encode(array.fluctuation, brick))});
}

}  // namespace

MILLRACE_JSON(HandoverNote, takeover, simulation, observers, records, tags, unsaved, save)

Successor::Successor(Mesh& mesh, Rank peer, const HandoverTags& tags, std::function<bool()> wait)
    : mesh_(mesh), peer_(peer), tags_(tags), wait_(std::move(wait)) {
  while (mesh.try_receive(peer, tags.words)) continue;  // of one that was called off
}

void Successor::give(const HandoverNote& note, std::span<const NamedArray> arrays,
                     ThreadPool& threads, Index room) {
  std::vector<Piece> pieces;
  pieces.reserve(arrays.size());
  for (const NamedArray& array : arrays) pieces.push_back(Piece::of(array));
  mesh_.send(peer_, tags_.words, message_of(mesh_, {encode(Json{note, pieces})}));

  std::vector<BrickCoder> coders(threads.size());
  std::atomic<Index> sent = 0;
  const auto has_room = [&](const SuccessorNews& now) {
    return sent - now.bytes_read <= std::min(room, now.room);
  };
  for (Index piece = 0; piece < std::ssize(arrays); ++piece) {
    const Index bricks = count_bricks(pieces[piece].box);
    for (Index first = 0; first < bricks; first += threads.size()) {
      if (!await(has_room)) return;
      threads.for_each(std::min<Index>(bricks - first, threads.size()), [&](Index n, int thread) {
        Message part = part_of(mesh_, coders[thread], arrays[piece].view, {piece, first + n});
        sent += part.size();
        mesh_.send(peer_, tags_.parts[(first + n) % kLanes], std::move(part));
      });
    }
  }
}

void Successor::tell(std::span<const double> values) {
  mesh_.send(peer_, tags_.words, mesh_.copy_of(values));
}

const SuccessorNews& Successor::news() {
  while (const std::optional<Message> message = mesh_.try_receive(peer_, tags_.words))
    if (news_.stage != Stage::failed) take_from(message->bytes(), std::span(&news_, 1));
  return news_;
}

bool Successor::await(const std::function<bool(const SuccessorNews&)>& satisfies) {
  while (news().stage != Stage::failed && !satisfies(news_))
    if (!wait_()) count_as_failed();
  return news_.stage != Stage::failed;
}

Predecessor::Predecessor(Mesh& mesh, Rank peer, const HandoverTags& tags,
                         std::function<Index()> room)
    : mesh_(mesh), peer_(peer), tags_(tags), room_(std::move(room)) {
  for (const Tag tag : tags.parts) mesh.prepare(peer, tag);
}

HandoverNote Predecessor::await_note() {
  const Json offer = parse_cbor(mesh_.receive(peer_, tags_.words).bytes());
  offer.at(1).get_to(pieces_);
  return offer.at(0);
}

void Predecessor::hear(std::span<double> values) {
  take_from(mesh_.receive(peer_, tags_.words).bytes(), values);
}

void Predecessor::send_news() {
  news.room = room_();
  mesh_.send(peer_, tags_.words, message_of(mesh_, {bytes_of(std::span(&news, 1))}));
}

void Predecessor::read(std::string_view name, const View& into) {
  fetch(name, into.box, [&](const SplitView& part) { copy_overlap(part, into); });
}

WordSum Predecessor::read_split(std::string_view name, const AnyView& fluctuation,
                                std::span<double> profile) {
  fetch(name, box_of(fluctuation),
        [&](const SplitView& part) { copy_parts(part, fluctuation, profile); });
  return word_sum(fluctuation, profile);  // the two solvers' sums are compared in the end
}

void Predecessor::fetch(std::string_view name, const Box& box, const Take& take) {
  Index cells = 0;
  for (Index piece = 0; piece < std::ssize(pieces_); ++piece) {
    const auto& [array, whole, form] = pieces_[piece];
    const Box shared = whole.intersect(box);
    if (array != name || shared.empty()) continue;
    const Bricks bricks(whole);
    for (const Index number : bricks.meeting(shared)) {
      const Box brick = bricks[number];
      std::vector<double> profile(brick.y.size());
      const ByteView rest = take_from(await_part({piece, number}).bytes().subspan(sizeof(PartId)),
                                      std::span(profile));
      const BrickCoder::Code code(reinterpret_cast<const BrickCoder::Word*>(rest.data()),
                                  rest.size() / sizeof(BrickCoder::Word));
      const AnyConstView values = coder_.decode(code, brick, form.is_float);
      if (!BrickCoder::is_code_of(code, values))
        fail("\"{}\" changed while it was being handed over", name);
      take({values, form.has_profile ? profile.data() - brick.y.begin : nullptr});
      if (brick.intersect(shared) == brick) parts_.at({piece, number}) = {};
    }
    cells += shared.size();
  }
  if (cells < box.size()) fail("the rank that is taken over lacks part of \"{}\"", name);
}

const Message& Predecessor::await_part(PartId id) {
  const std::array streams{Expected{peer_, tags_.parts[0]}, Expected{peer_, tags_.parts[1]}};
  while (!parts_.contains(id)) {
    Message part = mesh_.receive(peer_, streams.at(mesh_.wait_any(streams)).tag);
    news.bytes_read += part.size();
    send_news();
    PartId arrived{};
    take_from(part.bytes(), std::span(&arrived, 1));
    parts_[arrived] = std::move(part);
  }
  const Message& part = parts_.at(id);
  if (!part.allocated()) fail("\"{}\" is read twice in a takeover", pieces_.at(id[0]).array);
  return part;
}

}  // namespace millrace::inline solver
