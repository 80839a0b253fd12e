// The Reed-Solomon code: systematic, with a Cauchy matrix over GF(256), so that any k fragments
// give all the others. A fragment depends on k and its own number, not on how many there are.
#pragma once

#include <span>

#include "saving/copy.hpp"

namespace millrace::inline saving::storage {

// Computes one fragment's chunk of a stripe from k others.
class FragmentRecipe {
 public:
  // From any k different fragments.
  FragmentRecipe(Index wanted, std::span<const Index> known);

  // `chunks` are those of the known fragments, in order. It leaves the seal of `into` unwritten.
  void apply(std::span<const std::uint8_t* const> chunks, Chunks into) const;

 private:
  Index same_as_ = -1;  // the known fragment that is the wanted one, if there is one
  Bytes tables_;
};

}  // namespace millrace::inline saving::storage
