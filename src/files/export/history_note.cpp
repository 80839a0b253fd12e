#include "files/export/history_note.hpp"

#include <set>

#include "base/json.hpp"
#include "cluster/protocol/going_on.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kNoteFormat = 1;

// Null if there is none that can be read.
Json read_note(const Path& folder) {
  const Path path = folder / kHistoryNote;
  return std::filesystem::exists(path) ? note_in(read_file(path)) : Json();
}

// Null before the oldest lineage that is listed.
Json author_of(Step step, const Json& lineages) {
  Json author;
  for (const Json& lineage : lineages)
    if (lineage.at("first_step").get<Step>() <= step)
      author = Json::array({lineage.at("layout_id"), lineage.at("build")});
  return author;
}

std::optional<Step> parting_from(const Json& note, const Json& status) {
  if (!note.contains("lineages")) return std::nullopt;
  const Json &then = note["lineages"], now = status.value("lineages", Json::array());
  const Step last = std::min<Step>(note.at("saved_step"), status.at("saved_step"));
  std::set<Step> changes;
  for (const Json* lineages : {&then, &now})
    for (const Json& lineage : *lineages) changes.insert(lineage.at("first_step").get<Step>());
  for (const Step step : changes) {
    const Json one = author_of(step, then), other = author_of(step, now);
    if (step <= last && !one.is_null() && !other.is_null() && one != other) return step;
  }
  return std::nullopt;
}

}  // namespace

Json note_in(std::string_view text) {
  const Json note = Json::parse(text, nullptr, false);
  const bool is_sound = note.is_object() && note.value("format", Json()) == kNoteFormat &&
                        note.value("saved_step", Json()).is_number_integer();
  return is_sound ? note : Json();
}

std::optional<Step> parting_from_note(const JobResults& job, const Path& folder) {
  return parting_from(read_note(folder), job.status());
}

Json note_of(const Json& status) {
  const Json& history = status.at("history");
  if (history.empty()) return {};
  return {{"format", kNoteFormat},
          {"attempt_date", history.back().at("date")},
          {"lineages", status.value("lineages", Json::array())},
          {"saved_step", status.at("saved_step")}};
}

Json note_up_to(Step step, const Json& status) {
  Json note = note_of(status);
  if (note.is_null()) return note;
  note["saved_step"] = step;
  for (const Json& attempt : status.at("history"))
    if (attempt.at("from_step").get<Step>() < step) note["attempt_date"] = attempt.at("date");
  return note;
}

bool has_only_gone_on(const Json& status, const Json& note) {
  return !note.is_null() && status.at("saved_step") >= note.at("saved_step") &&
         has_gone_on_from(status.at("history"), note.value("attempt_date", Json()),
                          note.at("saved_step"));
}

bool has_gone_back(const Json& status, const Json& note) {
  const Json& history = status.at("history");
  if (history.empty() || history.front().at("date") <= note.value("attempt_date", Json()))
    return !has_only_gone_on(status, note);
  return history.front().at("from_step") < note.at("saved_step") || parting_from(note, status);
}

bool follows_note(const JobResults& job, const Path& folder) {
  return has_only_gone_on(job.status(), read_note(folder));
}

void write_note(const JobResults& job, const Path& folder) {
  if (const Json note = note_of(job.status()); !note.is_null())
    write_file_durably(folder / kHistoryNote, bytes_of(note.dump() + "\n"));
}

void remove_note(const Path& folder) { std::filesystem::remove(folder / kHistoryNote); }

}  // namespace millrace::inline files
