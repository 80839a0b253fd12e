// Runs whole simulations in this process, and gathers what they leave.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <map>

#include "base/error.hpp"
#include "grid/split_array.hpp"
#include "grid/velocity.hpp"
#include "stepping/simulation.hpp"

namespace millrace {

// Whole arrays, as a save or a start file holds them.
class Arrays : public ArraySource {
 public:
  explicit Arrays(const Grid& grid) : cells_(grid.cells()) {}

  void read(std::string_view name, const View& into) override;
  // Only of what `add` was given. Changes through operator[] do not reach it.
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;
  void add(const NamedArray& piece);
  View operator[](const std::string& name);
  const std::map<std::string, std::vector<double>>& values() const { return values_; }

 private:
  Box cells_;
  std::map<std::string, std::vector<double>> values_;
  std::map<std::string, std::vector<SplitArray>> pieces_;
};

struct Outcome {
  Arrays arrays;
  Bytes scalars;
  std::vector<Row> rows;
};

struct Method {
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Method(Scheme given, Precision of = Precision::full) : scheme(given), precision(of) {}

  Case for_case(Case settings) const;
  // Chooses a bound on round-off.
  double either(double in_double, double in_mixed) const {
    return precision == Precision::mixed ? in_mixed : in_double;
  }

  Scheme scheme;
  Precision precision;
};

inline constexpr Method kMixed{Scheme::rk3_one_solve, Precision::mixed};

struct Plan {
  Method scheme = Scheme::rk3;
  Index steps = 1;
  Index in_x = 1;
  Index in_z = 1;
  int threads = 1;
  PressureMethod pressure = PressureMethod::surface;
  Arrays* velocity = nullptr;  // to start from
  Outcome* saved = nullptr;    // to resume from
  std::vector<double> sizes;   // of the first steps
  Index settle_every = 0;
  bool watched = true;
  bool repeats_all = false;
  double end_time = INFINITY;  // ends it sooner than `steps`
};

// As releases saved it before fields were split, so that changes to its whole values count.
void unsplit(Outcome& saved);

// For the next step, which has this size.
void impose_long_share(Outcome& outcome, double size, double share);

Outcome simulate(const Case& settings, const Plan& plan);
Outcome simulate_until(const Case& settings, Method scheme, double time, Arrays* start = nullptr);

// Driven at a bulk velocity of 1.
Case channel(Grid grid, double viscosity, double frame_velocity = 0.8);
// From the lines of [grid], and whole tables but [time].
Case case_of(std::string_view grid, std::string_view rest);
// An open channel with every kind of force and wall, and four scalars.
Case every_flow_at_once();
Case driven_by_gradient(Case settings, double gradient);

// Samples value(component, x, y, z) where each component lives.
Arrays sample(const Grid& grid, const std::function<double(int, double, double, double)>& value);

// Of x, y and z in the walls' frame.
using Formula = std::function<double(double, double, double)>;
void sample_scalar(const Grid& grid, const View& into, const Formula& value);
// The largest in one array, at the end of a run.
double error_in(Outcome& outcome, const Case& settings, const std::string& name,
                const Formula& exact);

// The largest difference in u, v, w or a scalar.
double distance(const Arrays& a, const Arrays& b);
double largest_cfl_in_y(const Grid& grid, const Arrays& arrays, double dt);
bool same_bits(const Outcome& a, const Outcome& b);

// Both schemes in double; and those, and mixed precision.
class EachScheme : public testing::TestWithParam<Scheme> {};
class EachMethod : public testing::TestWithParam<Method> {};

}  // namespace millrace
