#include "files/report/comparison.hpp"

#include <fmt/ranges.h>

#include <set>

#include "case/differences.hpp"
#include "files/export/writers.hpp"
#include "files/report/plain_profiles.hpp"
#include "files/report/profile_figures.hpp"
#include "files/report/profile_table.hpp"

namespace millrace::inline files {
namespace {

constexpr const char* kInWallUnits = "statistics_wall_units.csv";

bool lacks_wall_units(const Path& source) {
  return std::filesystem::is_directory(source) && !std::filesystem::exists(source / kInWallUnits);
}

Json summary_in(const Path& folder) {
  const Path path = folder / "summary.json";
  if (!std::filesystem::exists(path))
    fail<BadInput>("{} holds no results; give a folder that run or export wrote", folder.string());
  Json summary = Json::parse(read_file(path), nullptr, false);
  if (!summary.is_object() || !summary.contains("settings"))
    fail<BadInput>("{} is damaged; export the job again", path.string());
  if (!summary.value("/statistics/re_tau"_json_pointer, Json()).is_number())
    fail<BadInput>("{} has no statistics yet", folder.string());
  summary["label"] = folder.string();
  return summary;
}

// By the values that a sweep gave them. Folders serve if those are too many, or do not tell all
// apart.
std::vector<std::string> labels_of(const std::vector<Json>& summaries) {
  constexpr std::size_t kMostKeys = 3;
  std::vector<std::string> texts, folders, labels;
  for (const Json& summary : summaries) {
    texts.push_back(summary.value("case", ""));
    folders.push_back(summary.at("label"));
  }
  for (const std::vector<std::string>& own : differences_of(texts))
    if (!own.empty() && own.size() <= kMostKeys)
      labels.push_back(fmt::to_string(fmt::join(own, ", ")));
  return std::set(labels.begin(), labels.end()).size() == folders.size() ? labels : folders;
}

WallProfiles profiles_in(const Path& folder, const Json& summary, const std::string& label) {
  const double re_tau = summary.at("statistics").at("re_tau");
  WallProfiles profiles = read_wall_profiles(folder / kInWallUnits);
  // A channel may fold though a scalar in it does not.
  if (const Path folded = folder / "statistics_folded.csv"; std::filesystem::exists(folded))
    for (const auto& [name, values] : read_wall_profiles(folded).columns)
      profiles.columns[name] = values;
  profiles.own_y_plus.clear();
  profiles.label = fmt::format("{}, Reτ {:.0f}", label, re_tau);
  profiles.keep_lower_part(re_tau);
  return profiles;
}

std::string unread_columns_of(const WallProfiles& table) {
  constexpr std::size_t kMostNamed = 24;
  const std::size_t count = table.unread_columns.size(), named = std::min(count, kMostNamed);
  return fmt::format("{:.40}{}", fmt::join(std::span(table.unread_columns).first(named), ", "),
                     count > named ? fmt::format(" and {} more", count - named) : "");
}

WallProfiles reference_in(const Path& file, std::vector<std::string>& warnings) {
  constexpr const char* kAdvice =
      "name them as in statistics_folded.csv, such as u_mean, uu or budgets_k_production";
  WallProfiles profiles = read_wall_profiles(file);
  if (std::ranges::all_of(profiles.columns,
                          [](const auto& column) { return column.first.ends_with("_error"); }))
    fail<BadInput>("{} has no column to draw{}{}; {}", file.string(),
                   profiles.unread_columns.empty() ? "" : " among ", unread_columns_of(profiles),
                   kAdvice);
  if (!profiles.unread_columns.empty())
    warnings.push_back(
        fmt::format("These columns of {} are not drawn: {}. If the page has a figure for them, {}",
                    profiles.label, unread_columns_of(profiles), kAdvice));
  if (profiles.unread_rows > 0)
    warnings.push_back(
        fmt::format("The rows before the first heading of {} are not drawn: {} in all",
                    profiles.label, profiles.unread_rows));
  profiles.is_reference = true;
  return profiles;
}

}  // namespace

std::vector<std::string> write_comparison(const std::vector<Path>& sources, const Path& page) {
  std::vector<std::string> warnings;
  std::vector<Json> summaries;
  for (const Path& source : sources)
    if (std::filesystem::is_directory(source)) summaries.push_back(summary_in(source));
  const std::vector<std::string> labels = labels_of(summaries);
  const bool draws_plain = std::ranges::any_of(sources, lacks_wall_units);
  std::vector<WallProfiles> profiles(sources.size());
  std::vector<PlainProfiles> plain(sources.size());
  for (std::size_t place = 0, job = 0; place < sources.size(); ++place) {
    const Path& source = sources[place];
    if (!std::filesystem::is_directory(source)) {
      profiles[place] = reference_in(source, warnings);
      continue;
    }
    if (!lacks_wall_units(source))
      profiles[place] = profiles_in(source, summaries[job], labels[job]);
    if (draws_plain) plain[place] = {labels[job], read_plain_columns(source / "statistics.csv")};
    if (labels[job] != source) summaries[job]["label"] = source.string() + ": " + labels[job];
    ++job;
  }
  Json figures = Json::array();
  add_plain_figures(plain, figures);
  add_overlaid_figures(profiles, figures);
  remove_unknown_curves(figures);
  std::string note =
      "Lines are jobs, with bands of two standard errors. Circles are reference data.";
  if (draws_plain)
    note +=
        " A flow without shear has no wall units, so the figures against y / h show each job in "
        "its case's own units.";
  for (const std::string& warning : warnings) note += " " + warning + ".";
  const Json plots{{"figures", figures}, {"note", note}};
  write_file_durably(page, bytes_of(report_page("Comparison", summaries, plots)));
  return warnings;
}

}  // namespace millrace::inline files
