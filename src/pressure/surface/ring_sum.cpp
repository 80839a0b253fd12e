#include "pressure/surface/ring_sum.hpp"

#include <algorithm>
#include <numeric>

#include "messages/packing.hpp"
#include "pressure/operator.hpp"
#include "pressure/received.hpp"
#include "pressure/surface/ring_route.hpp"

namespace millrace::inline pressure {

// Which channels get how far.
class RingSum::Reach {
 public:
  Reach(const std::vector<Index>& cuts, std::span<const Decay> decays)
      : cuts_(cuts), blocks_(std::ssize(cuts) - 1), decays_(decays), order_(decays.size()) {
    Index thinnest = cuts.back();
    for (Index place = 0; place < blocks_; ++place)
      thinnest = std::min(thinnest, cuts[place + 1] - cuts[place]);
    std::iota(order_.begin(), order_.end(), 0);
    const auto others = std::ranges::stable_partition(
        order_, [&](Index channel) { return blocks_ > 2 && survives(channel, thinnest); });
    far_ = {order_.begin(), others.begin()};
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
    return decays_[channel].over(cells).ratio.norm() > kNegligible * kNegligible;
  }
  Index cells_between(Index source, Index distance, Index way) const {
    const Index from = wrap(source, blocks_), to = wrap(source + distance, blocks_);
    return wrap(way == 0 ? cuts_[to] - cuts_[from + 1] : cuts_[from] - cuts_[to + 1], cuts_.back());
  }

  const std::vector<Index>& cuts_;
  Index blocks_;
  std::span<const Decay> decays_;
  std::vector<Index> order_;
  std::span<Index> far_;  // those that can cross a block
};

RingSum::RingSum(Mesh& mesh, const std::vector<Rank>& ranks, const Axis& axis,
                 std::span<const Decay> decays)
    : mesh_(mesh), first_tag_(mesh.new_tag()), second_tag_(mesh.new_tag()), slots_(decays.size()) {
  const Reach reach(axis.cuts(), decays);
  for (std::size_t slot = 0; slot < slots_.size(); ++slot)
    slots_[reach.order()[slot]] = static_cast<std::int32_t>(slot);
  for (std::vector<Amplitude>& sums : from_afar_) sums.resize(reach.far_channels());
  plan(ranks, axis.place(), reach);
  for (const auto& [parcels, tag] : {std::pair{&told_, first_tag_},
                                     {&heard_, first_tag_},
                                     {&sums_told_, second_tag_},
                                     {&sums_heard_, second_tag_}})
    for (const Parcel& parcel : *parcels)
      if (parcel.size() > 0 && parcel.peer != mesh.rank()) mesh.prepare(parcel.peer, tag);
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

void RingSum::allocate(Parcel& parcel) const {
  parcel.message = mesh_.allocate_doubles(2 * parcel.size());
}

void RingSum::receive(Parcel& parcel, Tag tag) const {
  if (parcel.size() > 0)
    parcel.message = first_doubles(unpacked(mesh_, mesh_.receive(parcel.peer, tag)), 2 * parcel.size());
}

void RingSum::add(const std::vector<Term>& terms, const BothWays& sums) const {
  for (const Term& term : terms) {
    const Amplitude* const emitted = heard_[term.heard].amplitudes(term.way);
    Amplitude* const sum = sums[term.way];
    for (std::size_t n = 0; n < term.decays.size(); ++n)
      sum[n] = sum[n] + term.decays[n] * emitted[n];
  }
}

// The neighbours' messages have every channel, so the block writes and reads them in place.
RingSum::BothWays RingSum::begin() {
  for (Parcel& parcel : told_)
    if (parcel.size() > 0) allocate(parcel);
  return {told_[1].amplitudes(0), told_.back().amplitudes(1)};
}

RingSum::BothWays RingSum::exchange() {
  const Index blocks = std::ssize(told_);
  const BothWays emitted{told_[1].amplitudes(0), told_.back().amplitudes(1)};
  for (Parcel& parcel : told_)
    for (const Index way : {0, 1})
      if (parcel.counts[way] > 0 && parcel.amplitudes(way) != emitted[way])
        std::copy_n(emitted[way], parcel.counts[way], parcel.amplitudes(way));
  // The short messages go first, so that they do not wait behind the neighbours'.
  for (Index turn = 0; turn < blocks - 1; ++turn) {
    Parcel& parcel = told_[1 + (turn + 1) % (blocks - 1)];
    if (parcel.size() > 0) mesh_.send(parcel.peer, first_tag_, packed(mesh_, std::move(parcel.message)));
  }
  heard_[0].message = std::move(told_[0].message);
  for (Index distance = 1; distance < blocks; ++distance) receive(heard_[distance], first_tag_);

  for (std::size_t run = 0; run < sums_told_.size(); ++run) {
    Parcel& parcel = sums_told_[run];
    if (parcel.size() == 0) continue;
    allocate(parcel);
    std::fill_n(parcel.amplitudes(0), parcel.size(), Amplitude{});
    add(terms_of_sums_[run], {parcel.amplitudes(0), parcel.amplitudes(1)});
    mesh_.send(parcel.peer, second_tag_, packed(mesh_, std::move(parcel.message)));
  }

  const auto add_to = [](const Amplitude* terms, Index count, Amplitude* sums) {
    std::transform(terms, terms + count, sums, sums, std::plus{});
  };
  for (std::vector<Amplitude>& sums : from_afar_) std::ranges::fill(sums, Amplitude{});
  for (Parcel& parcel : sums_heard_) {
    receive(parcel, second_tag_);
    for (const Index way : {0, 1})
      add_to(parcel.amplitudes(way), parcel.counts[way], from_afar_[way].data());
  }
  add(own_terms_, {from_afar_[0].data(), from_afar_[1].data()});
  const BothWays arrived{heard_[1].amplitudes(0), heard_.back().amplitudes(1)};
  for (const Index way : {0, 1})
    add_to(from_afar_[way].data(), std::ssize(from_afar_[way]), arrived[way]);
  return arrived;
}

void RingSum::end() {
  for (Parcel& parcel : heard_) parcel.message = {};
  for (Parcel& parcel : sums_heard_) parcel.message = {};
}

}  // namespace millrace::inline pressure
