#include "files/export/history_note.hpp"

#include <set>

#include "base/json.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kNoteFormat = 1;

Path note_in(const Path& folder) { return folder / ".millrace-history"; }

// Null if there is none that can be read.
Json read_note(const Path& folder) {
  if (!std::filesystem::exists(note_in(folder))) return {};
  const Json note = Json::parse(read_file(note_in(folder)), nullptr, false);
  return note.is_object() && note.value("format", Json()) == kNoteFormat ? note : Json();
}

// Null before the oldest lineage that is listed.
Json author_of(Step step, const Json& lineages) {
  Json author;
  for (const Json& lineage : lineages)
    if (lineage.at("first_step").get<Step>() <= step)
      author = Json::array({lineage.at("layout_id"), lineage.at("build")});
  return author;
}

}  // namespace

std::optional<Step> parting_from_note(const JobResults& job, const Path& folder) {
  const Json note = read_note(folder);
  if (!note.contains("lineages")) return std::nullopt;
  const Json &then = note["lineages"], now = job.status().value("lineages", Json::array());
  const Step last = std::min<Step>(note.at("saved_step"), job.status().at("saved_step"));
  std::set<Step> changes;
  for (const Json* lineages : {&then, &now})
    for (const Json& lineage : *lineages) changes.insert(lineage.at("first_step").get<Step>());
  for (const Step step : changes) {
    const Json one = author_of(step, then), other = author_of(step, now);
    if (step <= last && !one.is_null() && !other.is_null() && one != other) return step;
  }
  return std::nullopt;
}

Json note_of(const Json& status) {
  const Json& history = status.at("history");
  if (history.empty()) return {};
  return {{"format", kNoteFormat},
          {"attempt_date", history.back().at("date")},
          {"lineages", status.value("lineages", Json::array())},
          {"saved_step", status.at("saved_step")}};
}

bool has_only_gone_on(const Json& status, const Json& note) {
  if (note.is_null()) return false;
  const Json step = note.value("saved_step", Json());
  bool is_found = false;
  for (const Json& attempt : status.at("history")) {
    if (is_found && attempt.at("from_step") < step) return false;
    is_found = is_found || attempt.at("date") == note.value("attempt_date", Json());
  }
  return is_found && status.at("saved_step") >= step;
}

bool follows_note(const JobResults& job, const Path& folder) {
  return has_only_gone_on(job.status(), read_note(folder));
}

void write_note(const JobResults& job, const Path& folder) {
  if (const Json note = note_of(job.status()); !note.is_null())
    write_file_durably(note_in(folder), bytes_of(note.dump() + "\n"));
}

void remove_note(const Path& folder) { std::filesystem::remove(note_in(folder)); }

}  // namespace millrace::inline files
