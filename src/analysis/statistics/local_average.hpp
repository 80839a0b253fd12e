// The means and stresses of a save's local average, with their errors and its verdict.
#pragma once

#include <functional>

#include "analysis/statistics/convergence.hpp"
#include "analysis/statistics/local_shape.hpp"
#include "analysis/statistics/quantity.hpp"

namespace millrace::inline analysis {

// The results at some places.
struct LocalPart {
  // Of one quantity, by phase and then by place. With several phases, one more follows them: their
  // mean. A phase that has no sample has NaN, as has an error that is unknown.
  struct Numbers {
    std::vector<double> values, errors;
  };

  Box places;
  std::vector<Numbers> quantities;  // in the order of LocalAverage::quantities
};

class LocalAverage {
 public:
  struct Named {
    std::string name;  // as among the planes' statistics, but without "moments/"
    Dimension dimension;
    std::string_view why_no_values, why_no_errors;  // as for a Quantity
  };

  // It covers the slots that have no sample outside the span of `whole`.
  LocalAverage(const Case& settings, Index number, const Windows& windows, Convergence whole);

  const LocalShape& shape() const { return shape_; }
  // The means of u, v, w, p and the scalars, and then the products.
  const std::vector<Named>& quantities() const { return quantities_; }
  const Window& total() const { return total_; }
  Index batches() const { return estimator_.batches(); }  // 0 if it is too short for errors

  // Gives every place once, a few megabytes at a time.
  void read(ArraySource& arrays, const std::function<void(const LocalPart&)>& take);
  // In place of `read`, for all who hold some places' sums together. `take_maxima` replaces each
  // value by its greatest among them.
  void survey(const Box& places, const double* sums,
              const std::function<void(std::span<double>)>& take_maxima);

  // These three are valid after either.
  double largest_error() const;  // of a mean velocity, over the span's usual_speed; or NaN
  Shortfall shortfall() const;
  std::string verdict() const;

 private:
  // Returns false if the samples leave the mean at the middle of the phase unknown.
  template <class Fit>
  bool evaluate(const double* record, double* quantities) const;
  // Gives the quantities of each phase and of their mean, from the slots of one place.
  bool evaluate(const double* place, std::span<const double> gains, std::vector<double>& into);
  void choose_pieces(const Windows& windows);
  // Sets `values_` and `errors_`.
  void complete(const double* place, const Box& places, Index number);
  // `number` is the place's, among those of the part.
  void give(Index number, LocalPart& part) const;
  bool follows_pulsation() const;
  bool is_unfitted(Index scalar) const;
  double relative_error() const;

  const Case& settings_;
  LocalShape shape_;
  Convergence whole_;
  std::vector<Named> quantities_;
  Index phases_shown_ = shape_.wanted.phases + (shape_.wanted.phases > 1 ? 1 : 0);
  Range slots_;
  Window total_;
  std::vector<Range> pieces_;  // of slots
  // The slots are too few to show that a number has no memory, so `steadied_` gives each error a
  // floor. It alone gives the largest error, which would else be one of chance.
  Estimator estimator_, steadied_;
  ScalarLevels levels_{};  // their means over the span

  // Scratch for one place.
  std::vector<double> sums_, record_, values_, plain_, errors_;
  std::vector<std::vector<double>> without_batch_;

  double largest_error_ = 0;
  bool covers_phases_ = true;
};

}  // namespace millrace::inline analysis
