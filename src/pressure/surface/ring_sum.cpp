#include "pressure/surface/ring_sum.hpp"

#include <algorithm>
#include <numeric>

#include "base/bit_sum.hpp"
#include "base/wrong_bits.hpp"
#include "pressure/surface/fixed_point.hpp"
#include "pressure/surface/ring_route.hpp"

namespace millrace::inline pressure {

namespace {

// The distance from the block whose amplitudes reach this one undecayed.
Index neighbour_behind(Index way, Index blocks) { return way == 0 ? 1 : blocks - 1; }

std::span<double> doubles_of(Amplitude* amplitudes, Range slots) {
  return {reinterpret_cast<double*>(amplitudes + slots.begin),
          static_cast<std::size_t>(2 * slots.size())};
}

void add_to(Amplitude* sums, const Amplitude* terms, Index count) {
  std::transform(terms, terms + count, sums, sums, std::plus{});
}

}  // namespace

// Which channels get how far.
class RingSum::Reach {
 public:
  Reach(const std::vector<Index>& cuts, std::span<const Decay> decays, double least)
      : cuts_(cuts),
        least_(least),
        blocks_(std::ssize(cuts) - 1),
        decays_(decays),
        order_(decays.size()) {
    Index thinnest = cuts.back();
    for (Index place = 0; place < blocks_; ++place)
      thinnest = std::min(thinnest, cuts[place + 1] - cuts[place]);
    std::iota(order_.begin(), order_.end(), 0);
    const auto others = std::stable_partition(
        order_.begin(), order_.end(), [&](Index channel) { return survives(channel, thinnest); });
    far_ = {order_.begin(), others};
    std::ranges::stable_sort(far_, std::greater{},
                             [&](Index channel) { return decays[channel].ratio.norm(); });
  }

  const std::vector<Index>& order() const { return order_; }
  Index far_channels() const { return std::ssize(far_); }

  // The channels that get from `source` to the block at `distance`, each way round.
  Counts counts(Index source, Index distance) const {
    Counts found;
    for (const Index way : {0, 1}) {
      const Index cells = cells_between(source, distance, way);
      const auto arrives = [&](Index channel) { return survives(channel, cells); };
      found[way] = cells == 0 ? std::ssize(order_)
                              : std::ranges::partition_point(far_, arrives) - far_.begin();
    }
    return found;
  }

  // Their decays on one of those ways. Empty where the two blocks touch.
  std::vector<Amplitude> decays(Index source, Index distance, Index way) const {
    const Index cells = cells_between(source, distance, way);
    std::vector<Amplitude> found(cells == 0 ? 0 : counts(source, distance)[way]);
    for (std::size_t n = 0; n < found.size(); ++n)
      found[n] = rounded(decays_[order_[n]].over(cells).ratio);
    return found;
  }

 private:
  bool survives(Index channel, Index cells) const {
    return decays_[channel].over(cells).ratio.norm() > least_ * least_;
  }
  Index cells_between(Index source, Index distance, Index way) const {
    const Index from = wrap(source, blocks_), to = wrap(source + distance, blocks_);
    return wrap(way == 0 ? cuts_[to] - cuts_[from + 1] : cuts_[from] - cuts_[to + 1], cuts_.back());
  }

  const std::vector<Index>& cuts_;
  double least_;  // decay that still arrives
  Index blocks_;
  std::span<const Decay> decays_;
  std::vector<Index> order_;
  std::span<Index> far_;  // those that can cross a block
};

RingSum::RingSum(Mesh& mesh, const std::vector<Rank>& ranks, const Axis& axis,
                 std::span<const Decay> decays, const Tolerance& tolerance)
    : mesh_(mesh),
      tolerance_(tolerance),
      first_tag_(mesh.new_tag()),
      second_tag_(mesh.new_tag()),
      undecayed_(std::ranges::count_if(decays,
                                       [](const Decay& decay) { return decay.loss.norm() == 0; })) {
  const Reach reach(axis.cuts(), decays, tolerance.reach);
  std::vector<std::int32_t> slots(decays.size());
  for (std::size_t slot = 0; slot < slots.size(); ++slot)
    slots[reach.order()[slot]] = static_cast<std::int32_t>(slot);
  slots_ = std::move(slots);
  plan(ranks, axis.place(), reach);
  heard_values_.resize(heard_.size());
  for (const Index way : {0, 1}) {
    amplitudes_[way].resize(decays.size());
    one_sum_[way].resize(reach.far_channels());
    from_afar_[way].resize(reach.far_channels());
    for (Index hop = 0; hop < axis.blocks(); ++hop)
      if (hop != neighbour_behind(way, axis.blocks()))
        heard_values_[hop][way].resize(heard_[hop].counts[way]);
  }
  for (const auto& [parcels, tag] : {std::pair{&told_, first_tag_},
                                     {&heard_, first_tag_},
                                     {&sums_told_, second_tag_},
                                     {&sums_heard_, second_tag_}})
    for (const Parcel& parcel : *parcels)
      if (!parcel.empty() && parcel.peer != mesh.rank()) mesh.prepare(parcel.peer, tag);
}

void RingSum::plan(const std::vector<Rank>& ranks, Index place, const Reach& reach) {
  const Index blocks = std::ssize(ranks);
  const RingRoute route(blocks);
  const auto rank_at = [&](Index distance) { return ranks[wrap(place + distance, blocks)]; };
  const auto widen = [&](Parcel& parcel, Index source, Index distance) {
    const Counts counts = reach.counts(source, distance);
    for (const Index way : {0, 1}) parcel.counts[way] = std::max(parcel.counts[way], counts[way]);
  };
  // What is on its way over `distance` first goes `hop`, and is added to `terms` there.
  const auto plan_first_hop = [&](Index distance, Index hop, std::vector<Term>& terms) {
    widen(told_[hop], place, distance);
    widen(heard_[hop], place - hop, distance);
    for (const Index way : {0, 1})
      terms.push_back({hop, way, reach.decays(place - hop, distance, way)});
  };
  for (Index distance = 0; distance < blocks; ++distance) {
    told_.push_back({rank_at(distance)});
    heard_.push_back({rank_at(-distance)});
  }
  for (Index distance = 1; distance < blocks; ++distance)
    if (route.is_near(distance)) plan_first_hop(distance, distance, own_terms_);
  for (Index index = 0; index < route.runs(); ++index) {
    const Range run = route.run(index);
    const Index middle = RingRoute::middle_of(run);
    sums_told_.push_back({rank_at(middle)});
    sums_heard_.push_back({rank_at(-middle)});
    terms_of_sums_.emplace_back();
    for (Index distance = run.begin; distance < run.end; ++distance) {
      plan_first_hop(distance, wrap(distance - middle, blocks), terms_of_sums_.back());
      widen(sums_told_.back(), place + middle - distance, distance);
      widen(sums_heard_.back(), place - distance, distance);
    }
  }
}

RingSum::BothWays RingSum::heard_from(Index hop) {
  BothWays values = amplitudes();
  for (const Index way : {0, 1})
    if (hop != neighbour_behind(way, std::ssize(heard_)))
      values[way] = heard_values_[hop][way].data();
  return values;
}

// The errors of all the channels then add up to about one rounding of p on the face.
double RingSum::step_of_round_off() const {
  std::array<double, 4> squares{};
  for (std::size_t slot = undecayed_; slot < slots_.size(); ++slot) {
    const Amplitude a = amplitudes_[0][slot], b = amplitudes_[1][slot];
    squares = {squares[0] + a.re * a.re, squares[1] + a.im * a.im, squares[2] + b.re * b.re,
               squares[3] + b.im * b.im};
  }
  const double mean =
      (squares[0] + squares[1] + squares[2] + squares[3]) / static_cast<double>(4 * slots_.size());
  return std::isnormal(mean) ? std::ldexp(tolerance_.step, std::ilogb(std::sqrt(mean))) : 0;
}

void RingSum::send(const Parcel& parcel, Tag tag, const BothWays& values, double step) {
  if (parcel.empty()) return;
  Message message = mesh_.allocate(fixed_point_room(2 * (parcel.counts[0] + parcel.counts[1])) +
                                   3 * fixed_point_room(0));
  std::uint8_t* end = message.bytes().data();
  for (const Index way : {0, 1}) {
    end = write_fixed_point(doubles_of(values[way], {0, undecayed_}), 0, end);
    end = write_fixed_point(doubles_of(values[way], {undecayed_, parcel.counts[way]}), step, end);
  }
  message.shrink(end - message.bytes().data());
  mesh_.send(parcel.peer, tag, std::move(message));
}

void RingSum::receive(const Parcel& parcel, Tag tag, const BothWays& values) {
  if (parcel.empty()) return;
  const Message message = mesh_.receive(parcel.peer, tag);
  ByteView rest = message.bytes();
  for (const Index way : {0, 1}) {
    rest = read_fixed_point(rest, doubles_of(values[way], {0, undecayed_}));
    rest = read_fixed_point(rest, doubles_of(values[way], {undecayed_, parcel.counts[way]}));
  }
}

void RingSum::add(const std::vector<Term>& terms, const BothWays& sums) {
  for (const Term& term : terms) {
    const Amplitude* const emitted = heard_from(term.hop)[term.way];
    Amplitude* const sum = sums[term.way];
    for (Index n = 0; n < std::ssize(term.decays); ++n)
      sum[n] = sum[n] + term.decays[n] * emitted[n];
  }
}

void RingSum::exchange() {
  const Index blocks = std::ssize(told_);
  if (blocks == 1) {
    for (std::vector<Amplitude>& arrived : amplitudes_) std::ranges::fill(arrived, Amplitude{});
    return;
  }
  const double step = step_of_round_off();
  // The short messages go first, so that they do not wait behind the neighbours'.
  for (Index turn = 0; turn < blocks - 1; ++turn)
    send(told_[1 + (turn + 1) % (blocks - 1)], first_tag_, amplitudes(), step);
  for (const Index way : {0, 1})
    std::copy_n(amplitudes()[way], heard_[0].counts[way], heard_from(0)[way]);
  // What has been heard rests until the slowest peer has spoken.
  const auto bits_from = [&](Index hop) {
    BitSum<double> bits = 0;
    for (const Index way : {0, 1})
      bits += bit_sum(reinterpret_cast<const double*>(heard_from(hop)[way]),
                      2 * heard_[hop].counts[way]);
    return bits;
  };
  BitSum<double> balance = bits_from(0);
  for (Index hop = 1; hop < blocks; ++hop) {
    receive(heard_[hop], first_tag_, heard_from(hop));
    balance += bits_from(hop);
  }

  const BothWays sum{one_sum_[0].data(), one_sum_[1].data()};
  for (std::size_t run = 0; run < sums_told_.size(); ++run) {
    for (const Index way : {0, 1}) std::fill_n(sum[way], sums_told_[run].counts[way], Amplitude{});
    add(terms_of_sums_[run], sum);
    send(sums_told_[run], second_tag_, sum, step);
  }

  // The small terms are summed apart from the neighbours'.
  const BothWays afar{from_afar_[0].data(), from_afar_[1].data()};
  for (std::vector<Amplitude>& sums : from_afar_) std::ranges::fill(sums, Amplitude{});
  for (const Parcel& parcel : sums_heard_) {
    receive(parcel, second_tag_, sum);
    for (const Index way : {0, 1}) add_to(afar[way], sum[way], parcel.counts[way]);
  }
  add(own_terms_, afar);
  for (Index hop = 0; hop < blocks; ++hop) balance -= bits_from(hop);
  require_same_sum(balance, 0, "the amplitudes of the pressure's solve");
  for (const Index way : {0, 1}) add_to(amplitudes()[way], afar[way], std::ssize(from_afar_[way]));
}

}  // namespace millrace::inline pressure
