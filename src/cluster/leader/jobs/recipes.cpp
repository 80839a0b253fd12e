#include "cluster/leader/jobs/recipes.hpp"
#include "cluster/leader/data/kept_copies.hpp"

namespace millrace::leader {
namespace {

// Each has a whole case, and they are all stored again with each attempt.
constexpr Index kMostRecipes = 200;

}  // namespace

void add_recipe(AttemptRecord& attempt, const Job& job, ShownSizes sizes) {
  const Progress& progress = job.progress();
  std::vector<Recipe>& recipes = attempt.recipes;
  std::erase_if(recipes, [&](const Recipe& unsaved) { return unsaved.after >= progress.saved(); });
  Recipe recipe{progress.saved(),
                {attempt.layout, attempt.arithmetic},
                attempt.shown_with.value_or(job.spec().settings),
                std::move(sizes)};
  if (recipes.empty() || recipes.back().author != recipe.author ||
      recipes.back().settings.output != recipe.settings.output || !recipe.sizes.packed.empty())
    recipes.push_back(std::move(recipe));
  const auto second =
      std::ranges::upper_bound(recipes, earliest_future_source(progress), {}, &Recipe::after);
  const Index needless =
      std::max<Index>({second - recipes.begin() - 1, std::ssize(recipes) - kMostRecipes, 0});
  recipes.erase(recipes.begin(), recipes.begin() + needless);
}

std::optional<Stretch> stretch_after(const Job& job, Step save) {
  if (!job.next.attempt) return std::nullopt;
  const Progress& progress = job.progress();
  const std::vector<Recipe>& recipes = job.next.attempt->recipes;
  const auto next =
      std::ranges::upper_bound(recipes, progress.goes_on_after(save), {}, &Recipe::after);
  if (next == recipes.begin()) return std::nullopt;
  Stretch stretch{&*std::prev(next), next != recipes.end() ? next->after : progress.saved()};
  for (const Break& gap : progress.breaks)
    if (gap.saved_step > save) stretch.until = std::min(stretch.until, gap.saved_step);
  return stretch;
}

}  // namespace millrace::leader
