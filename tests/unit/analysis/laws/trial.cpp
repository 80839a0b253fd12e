#include "analysis/laws/trial.hpp"

#include <numbers>

#include "analysis/averaged.hpp"
#include "analysis/converted.hpp"
#include "analysis/laws/draft.hpp"
#include "analysis/regrid.hpp"
#include "analysis/variables.hpp"
#include "stepping/history.hpp"
#include "stepping/prefixed.hpp"

namespace millrace::laws {
namespace {

constexpr Box kCells{{0, kNy}, {0, kNz}, {0, kNx}};

// A parabola with a few oblique waves on it. The solver takes out their divergence.
class UsualStart : public ArraySource {
 public:
  explicit UsualStart(Move move) : move_(move) {}

  void read(std::string_view name, const View& into) override {
    const auto share = [](Index cell, Index count) {
      return (static_cast<double>(cell) + 0.5) / static_cast<double>(count);
    };
    const auto phase = static_cast<double>(name.back());
    std::vector<double> values;
    for (Index j = 0; j < kNy; ++j)
      for (Index k = 0; k < kNz; ++k)
        for (Index i = 0; i < kNx; ++i) {
          const double x = 2 * std::numbers::pi * share(i, kNx), y = share(j, kNy);
          const double z = 2 * std::numbers::pi * share(k, kNz);
          const double waves = std::sin(x + z + phase) + y * std::cos(2 * x - z + 2 * phase) +
                               std::sin(z + 3 * phase + 4 * y);
          const double size = name == "v" && j == 0 ? 0 : y * (1 - y);
          values.push_back(size * (0.3 * waves + (name == "u" ? 6 : 0)));
        }
    const std::vector<double> moved = move_.of(values, name);
    copy_overlap(ConstView::packed(moved.data(), kCells), into);
  }

 private:
  Move move_;
};

ObservedRun run_of(const Trial& trial) {
  return {.last_step = trial.steps,
          .in_x = trial.in_x,
          .in_z = trial.in_z,
          .save_every = trial.save_every,
          .scheme = Scheme::rk3_one_solve,
          .pressure = PressureMethod::surface};
}

bool holds_all(std::string_view /*array*/) { return true; }

Figures chosen(Figures figures, std::initializer_list<std::string_view> parts, bool are_wanted) {
  std::erase_if(figures, [&](const auto& figure) {
    return are_wanted != std::ranges::any_of(parts, [&](std::string_view part) {
             return figure.first.find(part) != std::string::npos;
           });
  });
  return figures;
}

}  // namespace

std::vector<double> Move::of(const std::vector<double>& field, std::string_view name) const {
  const bool is_w = name == "w" || name == "field/w";
  std::vector<double> moved(field.size());
  const View into = View::packed(moved.data(), kCells);
  auto value = field.begin();
  for (Index j = 0; j < kNy; ++j)
    for (Index k = 0; k < kNz; ++k)
      for (Index i = 0; i < kNx; ++i)
        into(j,
             wrap((!mirrors_z ? k
                   : is_w     ? -k
                              : -1 - k) +
                      along_z,
                  kNz),
             wrap(i + along_x, kNx)) = *value++ * (mirrors_z && is_w ? -1 : 1);
  return moved;
}

std::map<Index, MemorySave> saves_of(const Case& settings, const Trial& trial) {
  ObservedRun run = run_of(trial);
  run.start = [&](Simulation& simulation) {
    UsualStart start(trial.start);
    simulation.start_from(start, holds_all);
  };
  return run_observed(settings, run);
}

MemorySave branch_of(const Case& parent, const MemorySave& save, Case& child, Index steps) {
  const FieldInfo& field = save.field;
  child.initial.kind = StartKind::job;
  const Conversion conversion =
      conversion_between(parent, field.time, first_x_at(parent, field.time), child, 0,
                         [&] { return decode_history(save.simulation).history.bulk_velocity; });
  inherit(conversion.inherited, child);
  ObservedRun run = run_of({.steps = steps});
  const auto give = [&](const Simulation::TakeField& take, std::string_view prefix) {
    Prefixed arrays(*save.arrays, prefix);
    Converted converted(arrays, field.grid, child.grid, field.frame_velocity, conversion, [&] {
      std::vector<InPlane> means(kNy);
      arrays.read("plane_means", View::packed(means.front().data(), {{0, kNy}, {0, 1}, {0, 2}}));
      return means;
    });
    take(*regridded({.grid = converted.grid()}, converted, child), holds_all);
  };
  run.start = [&](Simulation& simulation) { simulation.start_from(give); };
  return last_save(child, run);
}

Figures fields_of(const Case& settings, const MemorySave& save, std::string_view prefix) {
  Figures fields;
  Prefixed arrays(*save.arrays, prefix);
  for (const Variable variable : variables_of(settings))
    fields["field/" + name_of(variable, settings)] =
        Values(arrays, array_of(variable, settings), kCells).all;
  for (double& u : fields["field/u"]) u += settings.flow.frame_velocity;
  const ObservedSummary summary = ObservedSummary::decoded(save.observers);
  const Values before(arrays, "p_before", kCells);
  for (auto older = before.all.begin(); double& p : fields["field/p"])
    p += summary.p_weight * (p - *older++) - summary.mean_pressure;
  return fields;
}

Figures figures_of(const Case& settings, const MemorySave& save) {
  Figures figures = fields_of(settings, save);
  const Statistics statistics = save.statistics(settings);
  for (const Quantity& quantity : statistics.quantities())
    figures["planes/" + quantity.name] = quantity.values;
  figures["planes/re_tau"] = {statistics.re_tau()};
  const Averaged local(settings, save, 0);
  for (const LocalAverage::Named& quantity : local.average.quantities())
    figures["average/" + quantity.name] = local.numbers(quantity.name).values;
  return figures;
}

std::string verdict_of(const Case& settings, const MemorySave& save) {
  const std::string verdict = save.statistics(settings).convergence().verdict;
  return verdict.substr(0, verdict.find(". "));
}

Miss worst_miss(const Figures& one, const Figures& other) {
  Miss worst{.size = -1};
  for (const auto& [name, ours] : one) {
    if (!other.contains(name)) continue;
    const std::vector<double>& theirs = other.at(name);
    double size = 1, miss = ours.size() == theirs.size() ? 0 : INFINITY;
    for (std::size_t n = 0; n < std::min(ours.size(), theirs.size()); ++n) {
      if (std::isfinite(ours[n]) && std::isfinite(theirs[n])) {
        size = std::max(size, std::abs(ours[n]));
        miss = std::max(miss, std::abs(ours[n] - theirs[n]));
      } else if (name.starts_with("field/") || std::isfinite(ours[n]) || std::isfinite(theirs[n])) {
        miss = INFINITY;
      }
    }
    if (miss / size > worst.size) worst = {miss / size, name};
  }
  return worst.size < 0 ? Miss{INFINITY, "nothing to compare"} : worst;
}

Figures without(Figures figures, std::initializer_list<std::string_view> parts) {
  return chosen(std::move(figures), parts, false);
}

Figures only(Figures figures, std::initializer_list<std::string_view> parts) {
  return chosen(std::move(figures), parts, true);
}

}  // namespace millrace::laws
