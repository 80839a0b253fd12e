#include "stepping/halo.hpp"

#include <cstring>

#include "base/dispatch.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline stepping {
namespace {

// A message begins with the range of its planes.
constexpr Index kHeaderBytes = sizeof(Range);

// A large plane does not stay in the cache, so it is prepared in strips of at least this size.
constexpr Index kStripBytes = 64'000;
// The correction reads three planes of phi, and finds two in the cache if it follows a strip
// upwards.
constexpr Index kPlanesTogether = 8;

Range planes_of(const Message& message) {
  Range y;
  std::memcpy(static_cast<void*>(&y), message.bytes().data(), kHeaderBytes);
  return y;
}

}  // namespace

template <class Real>
HaloFields<Real> halo_fields(const FieldsOf<Real>& fields, const BasicView<Real>& pressure) {
  HaloFields<Real> all{fields[kU], fields[kV], fields[kW], pressure};
  std::copy(fields.begin() + kComponents, fields.end(), all.begin() + kComponents + 1);
  return all;
}

template <class Real>
Halo<Real>::Settled::Settled(const Message& message)
    : sum(word_sum(message.bytes().first(kHeaderBytes))) {}

template <class Real>
void Halo<Real>::Settled::extend(const GhostCoder<Real>& coder) {
  for (Index n = 0; const ByteView part : coder.settled()) {
    const Index end = part.size() / sizeof sum * sizeof sum;
    sum += word_sum(part.first(end).subspan(std::exchange(bytes[n++], end)));
  }
}

template <class Real>
Halo<Real>::Stream::Stream(const Halo& halo, Tag given_tag, Side towards, bool ghosts)
    : tag(given_tag),
      boxes(halo.boxes_towards(towards.x, towards.z, ghosts)),
      side(ghosts ? towards : Side{-towards.x, -towards.z}),
      plan(halo.plan_for(*this, {})),
      past(plan, GhostCoder<Real>::kCodesClosely ? halo.block_.box.y.end : 0),
      messages(halo.block_.team.threads.size()),
      settled(messages.size()) {
  while (coders.size() < messages.size()) coders.emplace_back(plan, past);
}

template <class Real>
Halo<Real>::Neighbour::Neighbour(Halo& halo, Index x, Index z, Tag to, Tag from)
    : rank(halo.block_.team.layout.rank(halo.block_.team.x_place() + x,
                                        halo.block_.team.z_place() + z)),
      part(z == 0 ? HaloPart::across_x : HaloPart::all),
      out(halo, to, {x, z}, false),
      in(halo, from, {x, z}, true) {}

template <class Real>
Halo<Real>::Halo(const Block& block, Index depth, const Case& settings, RestingSums<Real>& sums,
                 bool x_first)
    : block_(block),
      settings_(settings),
      all_sums_(sums),
      depth_(depth),
      kinds_(advanced_fields(settings)) {
  kinds_.insert(kinds_.begin() + kComponents, pressure_field(settings));
  Team& team = block.team;
  const int threads = team.threads.size();
  chunks_ = std::min<Index>(block.box.y.size(), 2 * threads);
  strips_ =
      std::clamp<Index>(block.box.z.size() * block.box.x.size() * Index{sizeof(Real)} / kStripBytes,
                        1, block.box.z.size());
  // The faces across x are coded from every row of a plane, which should then be warm.
  planes_together_ = team.layout.in_x() == 1 ? kPlanesTogether : 1;
  // A message's tag tells the direction in which it goes.
  std::array<Tag, 9> tags;
  for (Tag& tag : tags) tag = team.mesh.new_tag();
  for (Index n = 0; n < 9; ++n) {
    const Index x = n % 3 - 1;
    const Index z = n / 3 - 1;
    if ((x == 0 && z == 0) || (x != 0 && team.layout.in_x() == 1) ||
        (z != 0 && team.layout.in_z() == 1))
      continue;
    team.mesh.prepare(neighbours_.emplace_back(*this, x, z, tags[n], tags[8 - n]).rank, tags[n]);
  }
  for (Neighbour& neighbour : neighbours_)
    if (x_first && neighbour.part == HaloPart::all) neighbour.held.resize(chunks_);
  expected_.reserve(neighbours_.size());
  arrivals_.reserve(neighbours_.size() * block.box.y.size());
}

template <class Real>
void Halo<Real>::round_for(GhostNeeds needs) {
  for (Neighbour& neighbour : neighbours_)
    for (Stream* stream : {&neighbour.out, &neighbour.in}) stream->plan = plan_for(*stream, needs);
}

template <class Real>
GhostPlan Halo<Real>::plan_for(const Stream& stream, GhostNeeds needs) const {
  return {stream.boxes, stream.side,
          ghost_roundings<Real>(settings_, block_.team.layout, kinds_, stream.side, needs),
          kVectorValues<Real>};
}

template <class Real>
void Halo<Real>::forget_messages() {
  for (Neighbour& neighbour : neighbours_)
    for (Stream* stream : {&neighbour.out, &neighbour.in}) stream->past.forget();
}

template <class Real>
Box Halo<Real>::filled(std::optional<int> face) const {
  const auto along = [&](Range own, int axis) {
    return Range{own.begin - depth_, own.end + depth_ + (face == axis ? 1 : 0)};
  };
  return {block_.box.y, along(block_.box.z, kW), along(block_.box.x, kU)};
}

// The ghosts on one side, or else the cells that are ghosts of the neighbour there.
template <class Real>
std::vector<Box> Halo<Real>::boxes_towards(Index x, Index z, bool ghosts) const {
  Boxes boxes(count());
  for (Index field = 0; field < count(); ++field) {
    const auto part = [&](Range own, Index side, int axis) -> Range {
      if (side == 0) return own;
      const Index cut = side > 0 ? own.end : own.begin;
      if ((side > 0) == ghosts) return {cut, cut + far_depth(field, axis)};
      return {cut - depth_, cut};
    };
    boxes[field] = {block_.box.y, part(block_.box.z, z, kW), part(block_.box.x, x, kU)};
  }
  return boxes;
}

template <class Real>
void Halo<Real>::begin_messages(Range y, int thread) {
  for (Neighbour& neighbour : neighbours_) {
    GhostCoder<Real>& coder = neighbour.out.coders[thread];
    Message& message = neighbour.out.messages[thread];
    message = block_.team.mesh.allocate(kHeaderBytes + coder.most_bytes(y.size()));
    std::memcpy(message.bytes().data(), &y, kHeaderBytes);
    neighbour.out.settled[thread] = Settled(message);
    coder.begin_encoding(message.bytes().subspan(kHeaderBytes), y.size());
  }
}

template <class Real>
void Halo<Real>::add_rows(const HaloFields<Real>& fields, Index j, Range rows, int thread) {
  const Box& own = block_.box;
  for (int c = 0; c < kComponents; ++c) {
    const Box strip = wrap_in_x(fields, c, j, {own.y, rows, own.x});
    if (rows.begin == own.z.begin)
      sums_[c]->take_rims(j, strip);
    else
      sums_[c]->add_rims(j, strip);
    if (rows.end < own.z.end) continue;
    const Range z = wrap_in_z(fields, c, j, {own.y, own.z, strip.x}).z;
    for (const Range ghosts : {Range{z.begin, own.z.begin}, Range{own.z.end, z.end}})
      if (!ghosts.empty()) sums_[c]->add_rims(j, {own.y, ghosts, strip.x});
  }
  if (rows.end < own.z.end) return;

  const Spacing below = spacing_below(j);
  for (Neighbour& neighbour : neighbours_) {
    Stream& out = neighbour.out;
    out.coders[thread].encode(fields, j, below);
    out.settled[thread].extend(out.coders[thread]);
  }
  for (Index field = kComponents; field < count(); ++field)
    sums_[field]->take_rims(j, wrap_uncut(fields, field, j, own));
}

template <class Real>
void Halo<Real>::send_messages(Index chunk, int thread) {
  for (Neighbour& neighbour : neighbours_) {
    Message& message = neighbour.out.messages[thread];
    GhostCoder<Real>& coder = neighbour.out.coders[thread];
    const Index bytes = kHeaderBytes + coder.finish_encoding();
    Settled again(message);
    again.extend(coder);
    require_same_sum(again.sum, neighbour.out.settled[thread].sum, "ghosts that were being coded");
    message.shrink(bytes);
    if (neighbour.held.empty())
      block_.team.mesh.send(neighbour.rank, neighbour.out.tag, std::move(message));
    else
      neighbour.held[chunk].push(std::move(message));
  }
}

// Once the neighbours' faces across x are here, ours have probably left.
template <class Real>
void Halo<Real>::send_held() {
  for (const Neighbour& neighbour : neighbours_)
    if (neighbour.part == HaloPart::across_x && neighbour.planes_awaited > 0) return;
  for (Neighbour& neighbour : neighbours_)
    for (CheckedQueue& held : neighbour.held)
      if (!held.empty()) block_.team.mesh.send(neighbour.rank, neighbour.out.tag, held.pop());
}

// A sender cuts its planes into chunks to suit its threads, and sends them in any order.
template <class Real>
void Halo<Real>::receive(const HaloFields<Real>& fields, HaloPart part) {
  const Profile::Phase phase(block_.team.profile, "halo");
  Mesh& mesh = block_.team.mesh;

  for (;;) {
    expected_.clear();
    for (const Neighbour& neighbour : neighbours_)
      if (neighbour.part <= part && neighbour.planes_awaited > 0)
        expected_.push_back({neighbour.rank, neighbour.in.tag});
    if (expected_.empty()) return;
    mesh.wait_any(expected_);
    for (Neighbour& neighbour : neighbours_) {
      while (neighbour.planes_awaited > 0) {
        std::optional<Message> message = mesh.try_receive(neighbour.rank, neighbour.in.tag);
        if (!message) break;
        neighbour.planes_awaited -= planes_of(*message).size();
        const WordSum sum = word_sum(message->bytes());
        arrivals_.push_back({&neighbour, std::move(*message), sum});
      }
    }
    send_held();
    block_.team.threads.for_each(std::ssize(arrivals_),
                                 [&](Index n, int thread) { unpack(fields, n, thread); });
    arrivals_.clear();
  }
}

// The first arrival with some planes decodes all that have them, a plane at a time, since the
// ghosts at the end of one row share a cache line with those before the next.
template <class Real>
void Halo<Real>::unpack(const HaloFields<Real>& fields, Index arrival, int thread) const {
  const Range y = planes_of(arrivals_[arrival].message);
  std::array<const Arrival*, 8> together{};
  std::size_t found = 0;
  for (Index n = 0; n < std::ssize(arrivals_); ++n) {
    const auto& [from, message, sum] = arrivals_[n];
    if (planes_of(message) != y) continue;
    if (n < arrival) return;
    from->in.coders[thread].begin_decoding(message.bytes().subspan(kHeaderBytes));
    together[found++] = &arrivals_[n];
  }
  for (Index j = y.begin; j < y.end; ++j) {
    const Spacing below = spacing_below(j);
    for (const Arrival* each : std::span(together).first(found)) {
      Stream& in = each->from->in;
      in.coders[thread].decode(fields, j, below);
      for (Index field = 0; field < count(); ++field)
        sums_[field]->add_rims(j, wrap_uncut(fields, field, j, in.boxes[field]));
    }
  }
  for (const Arrival* each : std::span(together).first(found)) {
    const auto& [from, message, sum] = *each;
    require_same_sum(word_sum(message.bytes()), sum, "ghosts that were being decoded");
    // Either end may be at fault.
    if (!from->in.coders[thread].agrees_with_sender())
      throw MeshBroken(fmt::format("rank {} had coded its ghosts from another past", from->rank),
                       from->rank, true);
  }
}

// Along an axis that is not cut, a block is its own neighbour, and may be thinner than its halo.
// Each ghost is copied from one period nearer, which is a cell of the block or an earlier ghost.
template <class Real>
Box Halo<Real>::wrap_in_x(const HaloFields<Real>& fields, Index field, Index j, Box filled) const {
  if (block_.team.layout.in_x() > 1) return filled;
  const Index nx = block_.grid.nx;
  const Index far = far_depth(field, kU);
  for (Index k = filled.z.begin; k < filled.z.end; ++k) {
    Real* line = fields[field].line(j, k);
    for (Index i = 1; i <= depth_; ++i) line[-i] = line[nx - i];
    for (Index i = 0; i < far; ++i) line[nx + i] = line[i];
  }
  return {filled.y, filled.z, {-depth_, nx + far}};
}

template <class Real>
Box Halo<Real>::wrap_in_z(const HaloFields<Real>& fields, Index field, Index j, Box filled) const {
  if (block_.team.layout.in_z() > 1) return filled;
  const BasicView<Real>& view = fields[field];
  const Index nz = block_.grid.nz;
  const auto copy_row = [&](Index from, Index to) {
    std::copy_n(&view(j, from, filled.x.begin), filled.x.size(), &view(j, to, filled.x.begin));
  };
  for (Index k = 1; k <= depth_; ++k) copy_row(nz - k, -k);
  for (Index k = 0; k < far_depth(field, kW); ++k) copy_row(k, nz + k);
  return {filled.y, {-depth_, nz + far_depth(field, kW)}, filled.x};
}

MILLRACE_IN_BOTH_PRECISIONS(halo_fields);
template class Halo<double>;
template class Halo<float>;

}  // namespace millrace::inline stepping
