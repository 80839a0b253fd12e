#include "cli/jobs/case_input.hpp"

#include <cstring>
#include <fstream>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace::inline cli {

Path CaseInput::initial_file() const {
  using std::filesystem::exists;
  const Path given = settings.initial.path;
  const Path beside = path.parent_path() / given;
  return !exists(beside) && exists(given) ? given : beside;
}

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
                       std::optional<std::string_view> original) {
  CaseInput input{path, text, workers,
                  parse_edited_case(text, original.value_or(text), path.string())};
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
