// The case that a command was given.
#pragma once

#include <optional>
#include <string>

#include "base/file.hpp"
#include "grid/layout.hpp"
#include "planning/planner.hpp"

namespace millrace::inline cli {

struct CaseInput {
  Path path;
  std::string text;
  std::optional<Index> workers;  // from --workers; already applied to `settings`
  Case settings;
  // The command gave it a stored start and an end. The file's statistics wait for the transient of
  // the file's own start, so a time beyond that end cannot be meant for this job.
  bool has_another_start = false;

  // A relative initial.path is taken from the case file's folder or, if it is not there, from the
  // working folder.
  Path initial_file() const;
};

// These throw BadInput.
std::string read_case_text(const Path& path);
// `original` is the file's own text, if keys have been set in `text` since. If a job has `begun`
// with some text, that gives the maps whose files are gone or refused.
CaseInput case_of_text(const Path& path, const std::string& text, std::optional<Index> workers,
                       std::optional<std::string_view> original = {}, std::string_view begun = {});
CaseInput read_case(const Path& path, std::optional<Index> workers);

// As choose_layout, but throws BadInput if the grid cannot be cut into that many pencils.
Layout require_layout(const Case& settings, Index workers, const MachineFigures& machine);

}  // namespace millrace::inline cli
