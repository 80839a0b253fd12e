#include "cli/jobs/case_input.hpp"

#include <fmt/ranges.h>

#include <cstring>
#include <fstream>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "cli/text.hpp"
#include "cluster/client/upload.hpp"
#include "files/import/map_file.hpp"

namespace millrace::inline cli {
namespace {

Path named_by(const Path& case_file, const Path& given) {
  using std::filesystem::exists;
  const Path beside = case_file.parent_path() / given;
  return !exists(beside) && exists(given) ? given : beside;
}

}  // namespace

Path CaseInput::initial_file() const { return named_by(path, settings.initial.path); }

std::string read_case_text(const Path& path) {
  // One byte past the limit is enough for the parser to refuse, however large the file.
  std::string text(kLargestCaseBytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad())
    fail<BadInput>("cannot read the case file {}: {}", path.string(), std::strerror(errno));
  text.resize(file.gcount());
  return text;
}

CaseInput case_of_text(const Path& path, const std::string& text, std::optional<Index> workers,
                       std::optional<std::string_view> original, std::string_view begun) {
  const Grid grid = parse_grid(text, original.value_or(text), path.string());
  std::map<Path, std::vector<std::string_view>> used;  // the names that are read of each file
  bool is_first_reading = true;
  const auto read = [&](const std::string& given, std::span<const std::string_view> names) {
    try {
      NamedMaps maps = read_map_file(named_by(path, given), names, grid);
      std::ranges::copy(names, std::back_inserter(used[canonical(named_by(path, given))]));
      return maps;
    } catch (const std::runtime_error& error) {
      NamedMaps held = maps_held_in(begun, given, names);
      if (held.empty()) throw;
      if (is_first_reading && std::filesystem::exists(named_by(path, given)))
        remark(
            fmt::format("Warning: the job keeps the maps that it began with, but a new one could "
                        "not use {}: {}",
                        given, error.what()));
      return held;
    }
  };
  const std::string whole = with_maps(text, path.string(), read);
  is_first_reading = false;
  if (with_maps(text, path.string(), read) != whole) refuse_two_readings("the case's maps");
  CaseInput input{path, whole, workers,
                  parse_edited_case(whole, original.value_or(text), path.string())};
  for (const auto& [file, names] : used)
    if (const std::vector<std::string> unused = unused_in_map_file(file, names); !unused.empty())
      remark(fmt::format("Warning: The case does not use {:.40} of {}", fmt::join(unused, ", "),
                         file.filename().string()));
  if (workers) override_workers(input.settings, *workers);
  return input;
}

CaseInput read_case(const Path& path, std::optional<Index> workers) {
  return case_of_text(path, read_case_text(path), workers);
}

Layout require_layout(const Case& settings, Index workers, const MachineFigures& machine) {
  if (const auto layout = choose_layout(settings, workers, machine)) return *layout;
  Index fewer = workers - 1;
  while (fewer > 1 && !choose_layout(settings, fewer, machine)) --fewer;
  fail<BadInput>(
      "{} cells in x and {} in z cannot be cut among {} workers, since a pencil is at least {} "
      "cells across; the next lower count that fits is {}",
      settings.grid.nx, settings.grid.nz, workers, kThinnestBlock, fewer);
}

}  // namespace millrace::inline cli
