#include "saving/stripe.hpp"

#include <algorithm>
#include <numeric>

#include "saving/erasure.hpp"

namespace millrace::inline saving::storage {

std::vector<Index> Stripe::plan(const std::vector<bool>& is_usable) {
  const auto is_open = [&](Index i) { return is_usable[i] && !asked_.contains(i); };
  std::vector<Index> next;
  bool must_decode = has_failed_a_check_;
  for (const auto& [fragment, into] : wanted_) {
    if (is_open(fragment))
      next.push_back(fragment);
    else if (!known_.contains(fragment))
      must_decode = true;
  }
  const Index enough = has_failed_a_check_ ? kMostFragments : data_fragments_;
  for (Index i = 0; must_decode && i < std::ssize(is_usable); ++i)
    if (std::ssize(known_) + std::ssize(next) < enough && is_open(i) && !wanted_.contains(i))
      next.push_back(i);
  asked_.insert(next.begin(), next.end());
  return next;
}

std::vector<Index> Stripe::decode() {
  std::vector<Index> from, done;
  for (const auto& [fragment, chunk] : known_)
    if (std::ssize(from) < data_fragments_) from.push_back(fragment);
  for (const auto& [fragment, into] : wanted_) {
    if (!known_.contains(fragment) && std::ssize(from) < data_fragments_) continue;
    compute(fragment, from, into);
    done.push_back(fragment);
  }
  return done;
}

std::vector<Index> Stripe::decode(const ShardCheck& check) {
  if (has_failed_a_check_) search(check);
  std::vector<Index> done = decode();
  const auto fails = [&](Index fragment) { return !passes(check, fragment, wanted_.at(fragment)); };
  if (std::erase_if(done, fails) > 0) has_failed_a_check_ = true;
  for (const Index fragment : done) wanted_.erase(fragment);
  return done;
}

void Stripe::compute(Index fragment, std::span<const Index> from, Chunks into) const {
  std::vector<const std::uint8_t*> chunks;
  chunks.reserve(from.size());
  for (const Index known : from) chunks.push_back(known_.at(known).data());
  FragmentRecipe(fragment, from).apply(chunks, into);
}

bool Stripe::passes(const ShardCheck& check, Index fragment, ByteView chunk) const {
  return check.passes(number_ * data_fragments_ + fragment, chunk);
}

void Stripe::drop_wrong_data(const ShardCheck& check) {
  for (const auto& [fragment, chunk] : known_)
    if (fragment < data_fragments_ && !passes(check, fragment, chunk)) wrong_.insert(fragment);
  for (const Index fragment : wrong_) known_.erase(fragment);
}

// Adds the missing data fragments, if those that it decodes all pass.
bool Stripe::restores_data(const ShardCheck& check, std::span<const Index> from) {
  std::map<Index, Bytes> restored;
  for (Index fragment = 0; fragment < data_fragments_; ++fragment) {
    if (known_.contains(fragment)) continue;
    Bytes& chunk = restored[fragment] = Bytes(kChunkBytes);
    compute(fragment, from, chunk);
    if (!passes(check, fragment, chunk)) return false;
  }
  known_.merge(restored);
  return true;
}

// Data fragments can be checked one by one, so only the parity has to be chosen by trial.
void Stripe::search(const ShardCheck& check) {
  drop_wrong_data(check);
  if (std::ssize(known_) < data_fragments_) return;
  std::vector<Index> data, parity;
  for (const auto& [fragment, chunk] : known_)
    (fragment < data_fragments_ ? data : parity).push_back(fragment);

  std::vector<char> is_chosen(parity.size());
  std::fill_n(is_chosen.begin(), data_fragments_ - std::ssize(data), 1);
  for (;;) {
    std::vector<Index> from = data;
    for (std::size_t i = 0; i < parity.size(); ++i)
      if (is_chosen[i] != 0) from.push_back(parity[i]);
    if (restores_data(check, from)) break;
    if (!std::ranges::prev_permutation(is_chosen).found) return;
  }

  data.resize(data_fragments_);
  std::iota(data.begin(), data.end(), 0);
  Bytes right(kChunkBytes);
  for (const Index fragment : parity) {
    const auto differs = [&] {
      compute(fragment, data, right);
      return !std::equal(right.begin(), right.begin() + kPayloadBytes, known_.at(fragment).begin());
    };
    // Twice, so that a slip of this machine's own is not laid at another's door.
    if (std::ranges::all_of(std::array{1, 2}, [&](int /*try*/) { return differs(); }))
      wrong_.insert(fragment);
  }
}

}  // namespace millrace::inline saving::storage
