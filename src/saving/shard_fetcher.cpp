#include "saving/shard_fetcher.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/erasure.hpp"

namespace millrace::inline saving::storage {
namespace {

// A silent node is soon passed over for the other copies, and waited for only if they fail.
constexpr Seconds kFirstPatience{2};
// For a caller that asks only once, and whose routes may have to wake.
constexpr Seconds kOnlyPatience{5};

constexpr std::size_t kMostEdges = 16;

// One stripe with chunks that are still wanted.
struct Stripe {
  std::map<Index, Index> wanted;  // by data fragment, its place in the batch
  std::map<Index, Bytes> known;   // by fragment
  std::set<Index> asked;

  // The fragments to ask for next: the wanted ones, or if one is lost, enough to decode it.
  std::vector<Index> plan(Index data_fragments, const std::vector<bool>& is_usable) const {
    const auto is_open = [&](Index i) { return is_usable[i] && !asked.contains(i); };
    std::vector<Index> next;
    bool must_decode = false;
    for (const auto& [fragment, place] : wanted) {
      if (is_open(fragment))
        next.push_back(fragment);
      else if (!known.contains(fragment))
        must_decode = true;
    }
    for (Index i = 0; must_decode && i < std::ssize(is_usable); ++i)
      if (std::ssize(known) + std::ssize(next) < data_fragments && is_open(i) &&
          !wanted.contains(i))
        next.push_back(i);
    return next;
  }
};

}  // namespace

struct ShardFetcher::Batch {
  const Copy& whole;
  std::span<const Index> numbers;
  Chunks chunks;
  std::vector<bool> have;
  Seconds patience = kFirstPatience;

  bool is_complete() const { return std::find(have.begin(), have.end(), false) == have.end(); }

  void set(Index place, ByteView chunk) {
    std::copy(chunk.begin(), chunk.end(), chunks_at(chunks, place).begin());
    have[place] = true;
  }

  void decode(const Stripe& stripe, Index data_fragments) {
    std::vector<Index> known;
    std::vector<const std::uint8_t*> inputs;
    for (const auto& [fragment, chunk] : stripe.known) {
      if (std::ssize(known) == data_fragments) break;
      known.push_back(fragment);
      inputs.push_back(chunk.data());
    }
    for (const auto& [fragment, place] : stripe.wanted) {
      if (const auto found = stripe.known.find(fragment); found != stripe.known.end()) {
        set(place, found->second);
      } else if (std::ssize(known) == data_fragments) {
        FragmentRecipe(fragment, known).apply(inputs, chunks_at(chunks, place));
        have[place] = true;
      }
    }
  }
};

Chunks ShardFetcher::fetch(const Copy& whole, const Placement& placement,
                           std::span<const Index> numbers) {
  chunks_.resize(std::max(chunks_.size(), numbers.size() * kChunkBytes));
  Batch batch{whole, numbers, chunks_at(Chunks(chunks_), 0, std::ssize(numbers)),
              std::vector<bool>(numbers.size())};
  take_edges(batch);

  std::vector<NodeName> with_whole{placement.owner};
  if (placement.data_fragments == 1)
    with_whole.insert(with_whole.end(), placement.holders.begin(), placement.holders.end());
  std::stable_partition(with_whole.begin(), with_whole.end(),
                        [&](const NodeName& node) { return node == source_.here(); });

  for (const Seconds patience : {kFirstPatience, kStoragePatience}) {
    batch.patience = silence_ == Silence::give_up ? kOnlyPatience : patience;
    // Fragments that were only slow must not wait behind an owner that is gone.
    const bool has_fragments = placement.data_fragments > 1 && !placement.holders.empty();
    if (patience == kStoragePatience) {
      silent_.clear();
      refused_.clear();
      if (has_fragments) fetch_fragments(batch, placement);
    }
    for (const NodeName& node : with_whole) fetch_whole(batch, node);
    if (patience == kFirstPatience && has_fragments) fetch_fragments(batch, placement);
    if (batch.is_complete() || silence_ == Silence::give_up) break;
  }
  if (!batch.is_complete()) give_up(batch, placement);
  keep_edges(batch);
  return batch.chunks;
}

void ShardFetcher::take_edges(Batch& batch) {
  if (batch.numbers.empty()) return;
  for (const Edge& edge : edges_)
    for (const Index place : {Index{0}, std::ssize(batch.numbers) - 1})
      if (edge.number == batch.numbers[place] && edge.shard == batch.whole.shard)
        batch.set(place, edge.chunk);
}

void ShardFetcher::keep_edges(const Batch& batch) {
  if (batch.numbers.empty()) return;
  for (const Index place : {Index{0}, std::ssize(batch.numbers) - 1}) {
    const ByteView chunk = chunks_at(batch.chunks, place);
    edges_.push_back({batch.whole.shard, batch.numbers[place], {chunk.begin(), chunk.end()}});
    if (edges_.size() > kMostEdges) edges_.pop_front();
  }
}

void ShardFetcher::fetch_whole(Batch& batch, const NodeName& node) {
  if (batch.is_complete() || !is_worth_asking(node, batch.whole)) return;
  Fetch fetch{node, batch.whole};
  for (std::size_t place = 0; place < batch.numbers.size(); ++place)
    if (!batch.have[place]) fetch.want(batch.numbers[place]);
  fetch.take = [&](Index number, ByteView chunk) {
    const auto found = std::lower_bound(batch.numbers.begin(), batch.numbers.end(), number);
    batch.set(found - batch.numbers.begin(), chunk);
  };
  run(batch, {&fetch, 1});
}

void ShardFetcher::fetch_fragments(Batch& batch, const Placement& placement) {
  const Index k = placement.data_fragments;
  std::map<Index, Stripe> stripes;
  for (Index place = 0; place < std::ssize(batch.numbers); ++place)
    if (const Index number = batch.numbers[place]; !batch.have[place])
      stripes[number / k].wanted[number % k] = place;

  while (!stripes.empty()) {
    std::vector<Fetch> fetches;
    std::vector<bool> is_usable;
    for (const NodeName& holder : placement.holders) {
      const Index fragment = std::ssize(fetches);
      fetches.push_back({holder, batch.whole.fragment_copy(k, fragment)});
      fetches.back().take = [&stripes, fragment](Index number, ByteView chunk) {
        stripes.at(number).known[fragment].assign(chunk.begin(), chunk.end());
      };
      is_usable.push_back(is_worth_asking(holder, fetches.back().copy));
    }
    for (auto& [number, stripe] : stripes) {
      for (const Index fragment : stripe.plan(k, is_usable)) {
        stripe.asked.insert(fragment);
        fetches[fragment].want(number);
      }
    }
    std::erase_if(fetches, [](const Fetch& fetch) { return fetch.runs.empty(); });
    if (fetches.empty()) break;
    run(batch, fetches);
  }
  for (const auto& [number, stripe] : stripes) batch.decode(stripe, k);
}

bool ShardFetcher::is_worth_asking(const NodeName& node, const Copy& copy) const {
  return !node.empty() && !silent_.contains(node) && !refused_.contains({node, copy.name()});
}

void ShardFetcher::run(Batch& batch, std::span<Fetch> fetches) {
  source_.fetch(fetches, batch.patience);
  for (const Fetch& fetch : fetches) {
    if (fetch.silent)
      silent_[fetch.node] = fetch.error;
    else if (!fetch.error.empty())
      refused_[{fetch.node, fetch.copy.name()}] = fetch.error;
    if (!fetch.damage.empty() && damaged_.emplace(fetch.node, fetch.copy.shard).second)
      damage_.push_back({fetch.copy.shard, fetch.node, fetch.damage});
  }
}

void ShardFetcher::give_up(const Batch& batch, const Placement& placement) const {
  std::vector<std::string> reasons;
  const auto explain = [&](const NodeName& node, const Copy& copy) {
    if (const auto silent = silent_.find(node); silent != silent_.end())
      reasons.push_back(fmt::format("{}: {}", node, silent->second));
    else if (const auto refused = refused_.find({node, copy.name()}); refused != refused_.end())
      reasons.push_back(fmt::format("{}: {}", node, refused->second));
    else if (damaged_.contains({node, copy.shard}))
      reasons.push_back(fmt::format("{}: its copy is damaged", node));
  };
  explain(placement.owner, batch.whole);
  for (Index i = 0; i < std::ssize(placement.holders); ++i)
    explain(placement.holders[i], batch.whole.fragment_copy(placement.data_fragments, i));
  fail<Unreadable>("too few sound copies of {} can be reached ({})", batch.whole.name(),
                   fmt::join(reasons, "; "));
}

}  // namespace millrace::inline saving::storage
