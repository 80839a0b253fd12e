// A folder's note of how far the job had come when its records, or its snapshots, were last
// brought up to date. It saves comparing them with the cluster's, and may be lost.
#pragma once

#include "files/export/export.hpp"

namespace millrace::inline files {

inline constexpr const char* kHistoryNote = ".millrace-history";

// Null before the job's first attempt.
Json note_of(const Json& status);
// The same, of only the steps up to that one.
Json note_up_to(Step step, const Json& status);
// False if the job has been put back to an earlier save since the note.
bool has_only_gone_on(const Json& status, const Json& note);
// The opposite, except that the layouts decide once the status no longer lists the note's attempt.
bool has_gone_back(const Json& status, const Json& note);
// Null if it is damaged, or of a later release.
Json note_in(std::string_view text);

// The same for the folder's note.
bool follows_note(const JobResults& job, const Path& folder);
// The first saved step that the job has since computed in another layout or build, and so with
// other bits than the folder has.
std::optional<Step> parting_from_note(const JobResults& job, const Path& folder);
void write_note(const JobResults& job, const Path& folder);
void remove_note(const Path& folder);

}  // namespace millrace::inline files
