#include "saving/fragment_maker.hpp"

#include <spdlog/spdlog.h>

#include <numeric>
#include <set>

#include "base/error.hpp"
#include "saving/copy_file.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr int kMostTries = 3;

// A disk's error gives zeros, and is no fault of the memory or the core.
bool has_unread_chunk(ByteView chunks) {
  for (Index i = 0; i < chunk_count(chunks); ++i)
    if (stored_sum(chunks_at(chunks, i)) == 0) return true;
  return false;
}

}  // namespace

FragmentMaker::FragmentMaker(const Copy& whole, Index data_fragments, std::span<const Index> wanted,
                             Read read, std::function<void()> on_slip)
    : whole_(whole),
      shape_(whole.fragment_copy(data_fragments, 0)),
      shard_seal_(whole),
      read_(std::move(read)),
      on_slip_(std::move(on_slip)),
      input_(std::min(kChunksInFrame, shape_.stripes()) * data_fragments * kChunkBytes) {
  if (data_fragments == 1) return;
  std::vector<Index> data(data_fragments);
  std::iota(data.begin(), data.end(), 0);
  std::set<Index> fragments(wanted.begin(), wanted.end());
  fragments.insert(data.begin(), data.end());
  for (const Index fragment : fragments) {
    std::vector<Index> others = data;
    if (fragment >= data_fragments) others.front() = fragment;
    outputs_.emplace(fragment,
                     Output{Seal(whole.fragment_copy(data_fragments, fragment)),
                            FragmentRecipe(fragment, data), FragmentRecipe(0, others),
                            Bytes(std::min(kChunksInFrame, shape_.stripes()) * kChunkBytes)});
  }
}

bool FragmentMaker::advance() {
  const Index stripes = shape_.stripes();
  const Index end = made_.end < stripes ? stripes : shape_.chunks();
  made_ = {made_.end, std::min(made_.end + std::min(kChunksInFrame, stripes), end)};
  if (made_.empty()) return false;
  if (made_.begin >= stripes) {
    make_list();
    return true;
  }
  read_stripes(made_);
  for (Index stripe = made_.begin; stripe < made_.end; ++stripe) make_stripe(stripe);
  return true;
}

ByteView FragmentMaker::chunks_of(Index fragment) const {
  return chunks_at(ByteView(outputs_.empty() ? input_ : outputs_.at(fragment).chunks), 0,
                   made_.size());
}

// The stripe's chunks of the shard, which are fewer than k at its end.
Chunks FragmentMaker::input_of(Index stripe) {
  const Index k = shape_.data_fragments;
  return chunks_at(Chunks(input_), (stripe - made_.begin) * k,
                   std::min(k, whole_.chunks() - stripe * k));
}

void FragmentMaker::read_stripes(Range stripes) {
  const Index k = shape_.data_fragments;
  const Chunks all =
      chunks_at(Chunks(input_), (stripes.begin - made_.begin) * k, stripes.size() * k);
  const Index count = std::min(chunk_count(all), whole_.chunks() - stripes.begin * k);
  read_(stripes.begin * k, chunks_at(all, 0, count));
  std::ranges::fill(all.subspan(count * kChunkBytes), 0);
}

void FragmentMaker::make_stripe(Index stripe) {
  const Index first = stripe * shape_.data_fragments;
  for (int tries = 1; !try_stripe(stripe); ++tries) {
    const bool was_unread = has_unread_chunk(input_of(stripe));
    read_stripes({stripe, stripe + 1});
    if (!shard_seal_.holds(first, input_of(stripe)))
      fail<BadCopy>("{} fails its checksum", whole_.name());
    if (!was_unread) on_slip_();
    if (tries == kMostTries) fail("it keeps computing wrong fragments of {}", whole_.name());
    spdlog::warn("this machine computed a wrong fragment of {}, and is trying again",
                 whole_.name());
  }
}

bool FragmentMaker::try_stripe(Index stripe) {
  const Index k = shape_.data_fragments;
  const Chunks input = input_of(stripe);
  if (k == 1) return shard_seal_.holds(stripe, input);
  sums_.resize(stripe * k + chunk_count(input));
  for (Index i = 0; i < chunk_count(input); ++i)
    sums_[stripe * k + i] = stored_sum(chunks_at(input, i));
  const ShardCheck check(whole_, sums_);

  std::array<const std::uint8_t*, kMostFragments> places{};
  const std::span data(places.data(), k);
  for (Index i = 0; i < k; ++i) data[i] = input.data() + i * kChunkBytes;
  // Parity comes first, so the data fragments' checks also show that its input was sound.
  for (auto& [fragment, output] : outputs_) {
    const Chunks chunk = chunks_at(Chunks(output.chunks), stripe - made_.begin);
    output.recipe.apply(data, chunk);
    output.seal.apply(stripe, chunk);
    if (fragment < k) {
      if (!check.passes(stripe * k + fragment, chunk)) return false;
      continue;
    }
    data.front() = chunk.data();
    output.way_back.apply(data, decoded_);
    data.front() = input.data();
    if (!check.passes(stripe * k, decoded_) || !output.seal.holds(stripe, chunk)) return false;
  }
  return true;
}

void FragmentMaker::make_list() {
  const auto listed = [&](Index number) {
    const ByteView rest =
        bytes_of(std::span(sums_)).subspan((number - shape_.stripes()) * kPayloadBytes);
    return rest.first(std::min(std::ssize(rest), kPayloadBytes));
  };
  for (auto& [fragment, output] : outputs_) {
    for (Index number = made_.begin; number < made_.end; ++number) {
      const Chunks chunk = chunks_at(Chunks(output.chunks), number - made_.begin);
      const ByteView part = listed(number);
      std::fill(std::ranges::copy(part, chunk.begin()).out, chunk.end(), 0);
      output.seal.apply(number, chunk);
      if (std::ranges::equal(part, chunk.first(part.size()))) continue;
      on_slip_();
      fail("it computed a wrong fragment of {}", whole_.name());
    }
  }
  if (!are_sums_of(whole_, sums_)) fail<BadCopy>("{} does not have its checksum", whole_.name());
}

}  // namespace millrace::inline saving::storage
