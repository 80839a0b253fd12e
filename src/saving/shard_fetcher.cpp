#include "saving/shard_fetcher.hpp"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <numeric>

#include "base/error.hpp"
#include "base/wrong_bits.hpp"
#include "saving/copy_file.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::inline saving::storage {
namespace {

// A silent node is soon passed over for the other copies, and waited for only if they fail.
constexpr Seconds kFirstPatience{2};
// For a caller that asks only once, and whose routes may have to wake.
constexpr Seconds kOnlyPatience{5};

constexpr std::size_t kMostEdges = 16;

// Fragments of format 1 list no checksums, so those take a reading of the whole shard. A process
// may have many readers of it, side by side or in turn, and the first does that for all.
struct ComputedSums {
  Copy whole;
  std::mutex mutex;
  std::shared_ptr<const ChunkSums> sums;  // null until a reader has succeeded

  static std::shared_ptr<ComputedSums> of(const Copy& whole) {
    constexpr std::size_t kMostKept = 64;
    static std::mutex guard;
    static std::deque<std::shared_ptr<ComputedSums>> kept;
    const std::lock_guard lock(guard);
    for (const auto& entry : kept)
      if (entry->whole == whole) return entry;
    if (kept.size() == kMostKept) kept.pop_front();
    kept.push_back(std::make_shared<ComputedSums>());
    kept.back()->whole = whole;
    return kept.back();
  }
};

WordSum sum_of_payload(ByteView chunk) { return word_sum(chunk.first(kPayloadBytes)); }

}  // namespace

struct ShardFetcher::Batch {
  const Copy& whole;
  std::span<const Index> numbers;
  Chunks chunks;
  std::vector<bool> have;
  Seconds patience = kFirstPatience;
  std::optional<Index> left_out;  // a fragment that is not to be asked for
  bool has_failed_a_check = false;
  std::vector<WordSum> passed = std::vector<WordSum>(numbers.size());

  bool is_complete() const { return std::find(have.begin(), have.end(), false) == have.end(); }

  void set(Index place, ByteView chunk) {
    passed[place] = sum_of_payload(chunk);
    std::copy(chunk.begin(), chunk.end(), chunks_at(chunks, place).begin());
    have[place] = true;
  }

  Index place_of(Index number) const {
    return std::ranges::lower_bound(numbers, number) - numbers.begin();
  }

  // Those with chunks that are still wanted.
  Stripes open_stripes(Index k) const {
    Stripes stripes;
    for (Index place = 0; place < std::ssize(numbers); ++place)
      if (const Index stripe = numbers[place] / k; !have[place])
        stripes.try_emplace(stripe, stripe, k)
            .first->second.want(numbers[place] % k, chunks_at(chunks, place));
    return stripes;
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
  passed_ = std::move(batch.passed);
  return batch.chunks;
}

void ShardFetcher::verify_fetched() const {
  for (Index place = 0; const WordSum passed : passed_)
    require_same_sum(sum_of_payload(chunks_at(ByteView(chunks_), place++)), passed,
                     "a chunk that was being read");
}

void ShardFetcher::take_edges(Batch& batch) {
  if (batch.numbers.empty()) return;
  for (const Edge& edge : edges_)
    for (const Index place : {Index{0}, std::ssize(batch.numbers) - 1})
      if (edge.number == batch.numbers[place] && edge.shard == batch.whole.shard &&
          sum_of_payload(edge.chunk) == edge.sum)
        batch.set(place, edge.chunk);
}

void ShardFetcher::keep_edges(const Batch& batch) {
  if (batch.numbers.empty()) return;
  for (const Index place : {Index{0}, std::ssize(batch.numbers) - 1}) {
    const ByteView chunk = chunks_at(batch.chunks, place);
    edges_.push_back({batch.whole.shard,
                      batch.numbers[place],
                      {chunk.begin(), chunk.end()},
                      batch.passed[place]});
    if (edges_.size() > kMostEdges) edges_.pop_front();
  }
}

void ShardFetcher::fetch_whole(Batch& batch, const NodeName& node) {
  if (batch.is_complete() || !is_worth_asking(node, batch.whole)) return;
  Fetch fetch{node, batch.whole};
  for (std::size_t place = 0; place < batch.numbers.size(); ++place)
    if (!batch.have[place]) fetch.want(batch.numbers[place]);
  fetch.take = [&](Index number, ByteView chunk) { batch.set(batch.place_of(number), chunk); };
  run(batch, {&fetch, 1});
}

void ShardFetcher::fetch_fragments(Batch& batch, const Placement& placement) {
  const Index k = placement.data_fragments;
  Stripes stripes = batch.open_stripes(k);
  if (stripes.empty()) return;
  gather(batch, placement, stripes);
  const Sums sums = sums_for(batch, placement);
  if (!sums) return;
  const ShardCheck check(batch.whole, *sums);
  const auto decode = [&] {
    for (auto& [number, stripe] : stripes) {
      for (const Index fragment : stripe.decode(check)) {
        const Index place = batch.place_of(number * k + fragment);
        batch.passed[place] = sum_of_payload(chunks_at(batch.chunks, place));
        batch.have[place] = true;
      }
      for (const Index fragment : stripe.wrong())
        add_damage(placement.holders[fragment], batch.whole.shard,
                   wrong_contents(batch.whole.fragment_copy(k, fragment)));
    }
  };
  decode();
  std::erase_if(stripes, [](const auto& entry) { return !entry.second.has_failed_a_check(); });
  if (stripes.empty()) return;
  batch.has_failed_a_check = true;
  gather(batch, placement, stripes);
  decode();
}

// Until no stripe has anything more to ask for.
void ShardFetcher::gather(const Batch& batch, const Placement& placement, Stripes& stripes) {
  for (;;) {
    std::vector<Fetch> fetches;
    std::vector<bool> is_usable;
    for (const NodeName& holder : placement.holders) {
      const Index fragment = std::ssize(fetches);
      fetches.push_back({holder, batch.whole.fragment_copy(placement.data_fragments, fragment)});
      fetches.back().take = [&stripes, fragment](Index number, ByteView chunk) {
        stripes.at(number).take(fragment, chunk);
      };
      is_usable.push_back(fragment != batch.left_out &&
                          is_worth_asking(holder, fetches.back().copy));
    }
    for (auto& [number, stripe] : stripes)
      for (const Index fragment : stripe.plan(is_usable)) fetches[fragment].want(number);
    std::erase_if(fetches, [](const Fetch& fetch) { return fetch.runs.empty(); });
    if (fetches.empty()) return;
    run(batch, fetches);
  }
}

ShardFetcher::Sums ShardFetcher::sums_for(Batch& batch, const Placement& placement) {
  auto& [whole, sums] = last_sums_;
  if (sums && whole == batch.whole) return sums;
  whole = batch.whole;
  sums = fetch_sums(batch, placement);
  if (sums) return sums;

  const std::shared_ptr<ComputedSums> computed = ComputedSums::of(whole);
  const std::lock_guard lock(computed->mutex);
  if (!computed->sums) computed->sums = compute_sums(batch, placement, std::nullopt);
  // Only one wrong fragment can be found so. Parity is the likeliest.
  for (Index i = std::ssize(placement.holders) - 1; i >= 0 && !computed->sums; --i)
    if (batch.has_failed_a_check &&
        is_worth_asking(placement.holders[i], whole.fragment_copy(placement.data_fragments, i)))
      computed->sums = compute_sums(batch, placement, i);
  sums = computed->sums;
  return sums;
}

ShardFetcher::Sums ShardFetcher::fetch_sums(const Batch& batch, const Placement& placement) {
  for (Index fragment = 0; const NodeName& holder : placement.holders) {
    Fetch fetch{holder, batch.whole.fragment_copy(placement.data_fragments, fragment++)};
    if (!is_worth_asking(holder, fetch.copy)) continue;
    ChunkSums sums(batch.whole.chunks());
    fetch.runs = {{fetch.copy.stripes(), fetch.copy.chunks()}};
    fetch.take = [&](Index number, ByteView chunk) {
      const auto rest = writable_bytes_of(std::span(sums))
                            .subspan((number - fetch.copy.stripes()) * kPayloadBytes);
      std::memcpy(rest.data(), chunk.data(), std::min(std::ssize(rest), kPayloadBytes));
    };
    source_.fetch({&fetch, 1}, batch.patience);
    // Otherwise it has only refused, as for a fragment that has no list.
    if (fetch.silent || !fetch.damage.empty()) note(fetch);
    if (are_sums_of(batch.whole, sums)) return std::make_shared<ChunkSums>(std::move(sums));
    if (fetch.error.empty()) add_damage(holder, batch.whole.shard, wrong_contents(fetch.copy));
  }
  return nullptr;
}

ShardFetcher::Sums ShardFetcher::compute_sums(Batch& batch, const Placement& placement,
                                              std::optional<Index> left_out) {
  const Copy& whole = batch.whole;
  const Index k = placement.data_fragments;
  const Index most = std::min(kBatchChunks / k * k, whole.chunks());
  const Seal seal(whole);
  Bytes buffer(most * kChunkBytes);
  ChunkSums sums;
  while (std::ssize(sums) < whole.chunks()) {
    std::vector<Index> numbers(std::min(most, whole.chunks() - std::ssize(sums)));
    std::iota(numbers.begin(), numbers.end(), std::ssize(sums));
    Batch part{whole, numbers, buffer, std::vector<bool>(numbers.size()), batch.patience, left_out};
    Stripes stripes = part.open_stripes(k);
    gather(part, placement, stripes);
    for (auto& [number, stripe] : stripes)
      for (const Index fragment : stripe.decode())
        part.have[part.place_of(number * k + fragment)] = true;
    fetch_whole(part, placement.owner);
    if (!part.is_complete()) return nullptr;
    for (Index place = 0; const Index number : numbers)
      sums.push_back(seal.sum(number, chunks_at(part.chunks, place++)));
  }
  if (are_sums_of(whole, sums)) return std::make_shared<ChunkSums>(std::move(sums));
  batch.has_failed_a_check = true;
  return nullptr;
}

bool ShardFetcher::is_worth_asking(const NodeName& node, const Copy& copy) const {
  return !node.empty() && !silent_.contains(node) && !refused_.contains({node, copy.name()});
}

void ShardFetcher::run(const Batch& batch, std::span<Fetch> fetches) {
  source_.fetch(fetches, batch.patience);
  for (const Fetch& fetch : fetches) note(fetch);
}

void ShardFetcher::note(const Fetch& fetch) {
  if (fetch.silent)
    silent_[fetch.node] = fetch.error;
  else if (!fetch.error.empty())
    refused_[{fetch.node, fetch.copy.name()}] = fetch.error;
  if (!fetch.damage.empty()) add_damage(fetch.node, fetch.copy.shard, fetch.damage);
}

void ShardFetcher::add_damage(const NodeName& node, const ShardId& shard, const std::string& what) {
  if (damaged_.emplace(node, shard).second) damage_.push_back({shard, node, what});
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
  if (batch.has_failed_a_check)
    reasons.emplace_back("what the other fragments give fails the shard's checksum");
  const std::string why = fmt::format("too few sound copies of {} can be reached ({})",
                                      batch.whole.name(), fmt::join(reasons, "; "));
  if (std::ranges::any_of(nodes_of(placement), [&](auto& node) { return silent_.contains(node); }))
    throw HoldersSilent(why);
  throw Unreadable(why);
}

}  // namespace millrace::inline saving::storage
