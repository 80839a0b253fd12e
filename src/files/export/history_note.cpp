#include "files/export/history_note.hpp"

#include "base/json.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kNoteFormat = 1;

Path note_in(const Path& folder) { return folder / ".millrace-history"; }

}  // namespace

bool follows_note(const JobResults& job, const Path& folder) {
  if (!std::filesystem::exists(note_in(folder))) return false;
  const Json note = Json::parse(read_file(note_in(folder)), nullptr, false);
  if (!note.is_object() || note.value("format", Json()) != kNoteFormat) return false;
  const Json step = note.value("saved_step", Json());
  bool is_found = false;
  for (const Json& attempt : job.status().at("history")) {
    if (is_found && attempt.at("from_step") < step) return false;
    is_found = is_found || attempt.at("date") == note.value("attempt_date", Json());
  }
  return is_found && job.status().at("saved_step") >= step;
}

void write_note(const JobResults& job, const Path& folder) {
  const Json& history = job.status().at("history");
  if (history.empty()) return;
  const Json note{{"format", kNoteFormat},
                  {"attempt_date", history.back().at("date")},
                  {"saved_step", job.status().at("saved_step")}};
  write_file_durably(note_in(folder), bytes_of(note.dump() + "\n"));
}

void remove_note(const Path& folder) { std::filesystem::remove(note_in(folder)); }

}  // namespace millrace::inline files
