// paired CASE FIELD every n samples [KEY=VALUE]; n = 0 spins for `every`, and writes FIELD.0.. for each sample; n<0 adaptive
#include <fstream>
#include "base/file.hpp"
#include "case/case_file.hpp"
#include "grid/velocity.hpp"
#include "stepping/simulation.hpp"
#include "stepping/history.hpp"
using namespace millrace;
namespace {
struct StoredField : ArraySource {
  Box box; std::vector<float> all;
  void read(std::string_view name, const View& into) override {
    const float* from = &all[(name[0] - 'u') * box.size()];
    for (Index j = box.y.begin; j < box.y.end; ++j) for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i) into(j, k, i) = *from++;
  }
};
}
extern double g_noise;
int main(int count, char** a) {
  std::string text = read_file(a[1]);
  for (int n = 6; n < count; ++n) { std::string w = a[n]; text = with_key(text, a[1], w.substr(0, w.find('=')), w.substr(w.find('=') + 1)); }
  text = with_key(text, a[1], "solver.precision", "\"mixed\"");
  const Case settings = parse_case(text, a[1]);
  const Grid& g = settings.grid;
  const double every = std::atof(a[3]); const int steps = std::atoi(a[4]), samples = std::atoi(a[5]);
  run_in_process(Layout::even(g, 1, 1, PressureMethod::surface, settings.solver.scheme.value_or(Scheme::rk3_one_solve)), 1, [&](Team& team) {
    Simulation sim(settings, team);
    StoredField f; f.box = g.cells(); f.all.resize(3 * f.box.size());
    if (steps == 0) {
      if (std::getenv("FROM")) { std::ifstream(std::getenv("FROM")).read((char*)f.all.data(), 4 * f.all.size()); sim.start_from(f); } else sim.start();
      for (int s = 0; s < samples; ++s) {
        while (sim.flow().time < every * (1 + 0.2 * s)) sim.advance();
        const Flow w = sim.flow(); float* to = f.all.data();
        for (const SplitView* c : {&w.u, &w.v, &w.w}) for (Index j = 0; j < g.ny(); ++j) for (Index k = 0; k < g.nz; ++k) for (Index i = 0; i < g.nx; ++i)
          *to++ = (*c)(j, k, i) + (c == &w.u ? settings.flow.frame_velocity : 0);
        std::ofstream(fmt::format("{}{}", a[2], s)).write((char*)f.all.data(), 4 * f.all.size());
      }
      return;
    }
    if (!std::ifstream(a[2]).read((char*)f.all.data(), 4 * f.all.size())) std::abort();
    sim.start_from(f);
    const double dt = every / steps;
    for (int s = 0; s < samples; ++s) {
      double noise = 0, most = 0;
      const auto t0 = std::clock();
      if (steps < 0) while (sim.flow().time < every * (s + 1)) sim.advance();
      for (int n = 0; n < steps; ++n) {
        if (s == 0 && n == 0) for (double part : {0.2, 0.3, 0.5}) sim.advance(0, part * dt); else sim.advance(0, dt);
        noise += g_noise / steps; most = std::max(most, g_noise);
      }
      const double cpu = 1e-6 * (std::clock() - t0);
      const Flow w = sim.flow();
      std::vector<double> m(12 * g.ny());
      for (Index j = 0; j < g.ny(); ++j) {
        int c = 0;
        for (const SplitView* v : {&w.u, &w.v, &w.w}) {
          std::visit([&](const auto& b) {
            double q[4]{};
            for (Index k = 0; k < g.nz; ++k) {
              const auto *x = b.line(j, k), *y = b.line(c == 1 ? j + 1 : j - 1, k), *z = b.line(j, k + 1);
              for (Index i = 0; i < g.nx; ++i) { const double dx = x[i + 1] - x[i], dy = y[i] - x[i], dz = z[i] - x[i]; q[0] += x[i] * x[i]; q[1] += dx * dx; q[2] += dy * dy; q[3] += dz * dz; }
            }
            for (int n = 0; n < 4; ++n) m[12 * j + 4 * c + n] = q[n];
          }, v->fluctuation);
          ++c;
        }
      }
      fmt::print("{{\"time\":{},\"step\":{},\"cpu\":{},\"noise\":{},\"most\":{},\"y\":[{:.6}],\"m\":[{:.7}]}}\n", w.time, w.step, cpu, noise, most, fmt::join(g.y_faces, ","), fmt::join(m, ","));
    }
  });
}
