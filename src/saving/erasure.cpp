#include "saving/erasure.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/error.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr int kTableBytes = 32;  // ISA-L's, for each coefficient

}  // namespace

// With G the generator matrix, the recipe is the row G[wanted] G[known]^-1.
FragmentRecipe::FragmentRecipe(Index wanted, std::span<const Index> known) {
  if (const auto found = std::find(known.begin(), known.end(), wanted); found != known.end()) {
    same_as_ = found - known.begin();
    return;
  }
  const int k = static_cast<int>(known.size());
  Bytes generator(kMostFragments * k);
  gf_gen_cauchy1_matrix(generator.data(), kMostFragments, k);

  Bytes rows(k * k);
  for (int i = 0; i < k; ++i) std::copy_n(&generator[known[i] * k], k, &rows[i * k]);
  Bytes inverse(k * k);
  if (gf_invert_matrix(rows.data(), inverse.data(), k) != 0)
    fail("fragments {} are not independent", fmt::join(known, ", "));

  Bytes recipe(k);
  for (int i = 0; i < k; ++i)
    for (int j = 0; j < k; ++j) recipe[j] ^= gf_mul(generator[wanted * k + i], inverse[i * k + j]);
  tables_.resize(kTableBytes * k);
  ec_init_tables(k, 1, recipe.data(), tables_.data());
}

void FragmentRecipe::apply(std::span<const std::uint8_t* const> chunks, Chunks into) const {
  std::uint8_t* output = into.data();
  if (same_as_ >= 0) return void(std::copy_n(chunks[same_as_], kPayloadBytes, output));
  // ISA-L only reads its tables and sources, though it does not say so.
  ec_encode_data(kPayloadBytes, static_cast<int>(chunks.size()), 1,
                 const_cast<std::uint8_t*>(tables_.data()),
                 const_cast<std::uint8_t**>(chunks.data()), &output);
}

}  // namespace millrace::inline saving::storage
