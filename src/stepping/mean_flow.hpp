// The planes' means. They are doubles in either precision, and the same on every rank.
#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "base/wrong_bits.hpp"
#include "case/terms/term.hpp"
#include "kernels/flow/measure.hpp"

namespace millrace::inline stepping {

// Of one field, for j from -1 to ny: the two ends are the walls' ghosts.
class MeanProfile {
 public:
  explicit MeanProfile(Index ny) : values_(ny + 2) {}

  double& operator[](Index j) { return values_[j + 1]; }
  double operator[](Index j) const { return values_[j + 1]; }
  const double* by_plane() const { return &values_[1]; }
  std::span<double> inside() { return std::span(values_).subspan(1, values_.size() - 2); }
  std::span<const double> inside() const {
    return std::span(values_).subspan(1, values_.size() - 2);
  }
  std::uint64_t digest(std::uint64_t seed) const {
    return checksum(bytes_of(std::span(values_)), seed);
  }

 private:
  std::vector<double> values_;
};

// From plane j to plane `to`, of a profile that counts from `origin`.
inline double rise_of(const MeanProfile& origin, const MeanProfile& mean, Index j, Index to) {
  return (mean[to] - mean[j]) + (origin[to] - origin[j]);
}

// Exactly what a + b loses as it is rounded (Knuth's two-sum).
inline double remainder_of_sum(double a, double b) {
  const double sum = a + b, of_b = sum - a;
  return (a - (sum - of_b)) + (b - of_b);
}

// A profile for each of the advanced fields. That of v is zero.
class MeanFlow {
 public:
  MeanFlow(Index fields, Index ny)
      : profiles_(fields, MeanProfile(ny)), remainders_(fields - kComponents, MeanProfile(ny)) {}

  Index fields() const { return std::ssize(profiles_); }
  MeanProfile& operator[](Index field) { return profiles_[field]; }
  const MeanProfile& operator[](Index field) const { return profiles_[field]; }

  // Of a scalar: what its profile has rounded away. A mean may be far larger than its changes, and
  // each layout would round it differently. The flow would stir that into faint fluctuations, whose
  // error can set the step. Only steps in double read it.
  MeanProfile& remainder(Index field) { return remainders_[field - kComponents]; }
  const MeanProfile& remainder(Index field) const { return remainders_[field - kComponents]; }
  // Without their ghosts, one scalar after another. To set none makes them all zero.
  std::vector<double> remainders() const;
  void set_remainders(std::span<const double> values);

  Horizontal at(Index j) const { return {profiles_[kU][j], profiles_[kW][j]}; }
  MeansAround around(Index j) const { return {at(j - 1), at(j), at(j + 1)}; }
  // For the terms, in the first plane.
  terms::Where where(const Grid& grid, double time) const {
    terms::Where where{grid, 0, time};
    std::ranges::transform(profiles_, where.means.begin(), &MeanProfile::by_plane);
    return where;
  }

  // After the last change, so that `verify` can throw WrongBits if there has been another.
  void seal() { sealed_ = digest(); }
  void verify() const {
    if (digest() != sealed_) throw WrongBits("the planes' means");
  }
  std::uint64_t digest(std::uint64_t seed = 0) const {
    for (const MeanProfile& profile : profiles_) seed = profile.digest(seed);
    for (const MeanProfile& profile : remainders_) seed = profile.digest(seed);
    return seed;
  }

 private:
  std::vector<MeanProfile> profiles_;
  std::vector<MeanProfile> remainders_;
  std::uint64_t sealed_ = 0;
};

// Those of one stage. Each counts from `origins`.
struct StageMeans {
  const MeanFlow &origins, &older, &now, &next;
};

}  // namespace millrace::inline stepping
