// The transforms of one plane in x and z and back, in cache.
#include <benchmark/benchmark.h>
#include <fftw3.h>

#include <algorithm>

#include "base/vector_width.hpp"
#include "kernels/transform/real_fft.hpp"

namespace millrace {
namespace {

template <class RoundTrip>
void time_plane(benchmark::State& state, const RoundTrip& round_trip) {
  for ([[maybe_unused]] auto iteration : state) round_trip();
  state.counters["per_point"] = benchmark::Counter(
      static_cast<double>(state.range(0) * state.range(1)),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

template <int kBits>
void lane_parallel(benchmark::State& state) {
  limit_vector_width(kBits);
  const Index nx = state.range(0), nz = state.range(1), line = spectrum_bundles(nx) * kBundle;
  const RealFft along_x(nx);
  const Fft along_z(nz);
  Buffer plane(nz * line), scratch(along_x.scratch_size() + along_z.scratch_size());
  const auto tile = [&](Index first) {
    RealFft::Lines lines;
    for (Index n = 0; n < kLaneCount; ++n) lines[n] = &plane[std::min(first + n, nz - 1) * line];
    return lines;
  };
  time_plane(state, [&] {
    for (Index k = 0; k < nz; k += kLaneCount) along_x.forward(tile(k), scratch.data());
    for (Index i = 0; i < line; i += kBundle) {
      const Bundles column{&plane[i], line};
      along_z.forward(column, column, scratch.data());
      along_z.inverse(column, column, scratch.data());
    }
    for (Index k = 0; k < nz; k += kLaneCount) along_x.inverse(tile(k), scratch.data());
  });
}

// FFTW on tiles of a fixed shape: one line in x, and eight adjacent columns in z.
template <unsigned kPlanning>
void fftw_tiles(benchmark::State& state) {
  const int nx = static_cast<int>(state.range(0)), nz = static_cast<int>(state.range(1));
  const Index line = spectrum_bundles(nx) * kBundle;
  Buffer plane(nz * line), tile(line);
  const auto at = [&](Index n) { return reinterpret_cast<fftw_complex*>(&plane[n]); };
  const auto plan_z = [&](int sign) {
    const int stride = static_cast<int>(line / 2);
    return fftw_plan_many_dft(1, &nz, kLaneCount, at(0), nullptr, stride, 1, at(0), nullptr, stride,
                              1, sign, kPlanning);
  };
  fftw_forget_wisdom();
  fftw_plan x_forward = fftw_plan_dft_r2c_1d(nx, tile.data(), at(0), kPlanning);
  fftw_plan x_inverse = fftw_plan_dft_c2r_1d(nx, at(0), tile.data(), kPlanning);
  fftw_plan z_forward = plan_z(FFTW_FORWARD), z_inverse = plan_z(FFTW_BACKWARD);
  time_plane(state, [&] {
    for (Index k = 0; k < nz; ++k) {
      std::copy_n(&plane[k * line], nx, tile.data());
      fftw_execute_dft_r2c(x_forward, tile.data(), at(k * line));
    }
    for (Index i = 0; i < line; i += kBundle) {
      fftw_execute_dft(z_forward, at(i), at(i));
      fftw_execute_dft(z_inverse, at(i), at(i));
    }
    for (Index k = 0; k < nz; ++k) {
      fftw_execute_dft_c2r(x_inverse, at(k * line), tile.data());
      std::copy_n(tile.data(), nx, &plane[k * line]);
    }
  });
  for (fftw_plan plan : {x_forward, x_inverse, z_forward, z_inverse}) fftw_destroy_plan(plan);
}

void planes(benchmark::internal::Benchmark* cases) {
  for (const Index nz : {64, 56, 54, 53}) cases->Args({1024, nz});
  cases->Args({256, 128})->Args({1050, 60})->Args({945, 64})->Args({1018, 64})->Args({10240, 16});
}

BENCHMARK(lane_parallel<512>)->Apply(planes);
BENCHMARK(lane_parallel<256>)->Apply(planes);
BENCHMARK(fftw_tiles<FFTW_ESTIMATE>)->Apply(planes);
BENCHMARK(fftw_tiles<FFTW_MEASURE>)->Apply(planes);

}  // namespace
}  // namespace millrace

BENCHMARK_MAIN();
