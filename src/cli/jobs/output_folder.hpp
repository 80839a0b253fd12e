// The folder that a command writes results into. It holds the results of one job, which a hidden
// file in it names.
#pragma once

#include "base/file.hpp"
#include "base/json_fwd.hpp"
#include "files/export/folder_lock.hpp"

namespace millrace::inline cli {

// The file by which claim_output_folder knows whose results a folder has.
inline constexpr const char* kJobMark = ".millrace-job";
// What that file holds.
Json mark_of(const Json& status);
// Whether a mark names that job, whatever else it has.
bool is_mark_of(const Json& mark, const Json& status);
// Tells whose results are there. `found` is their mark or their summary.
[[noreturn]] void refuse_results_in(const std::string& place, const Json& found,
                                    const Json& status);

// Throws BadInput if it cannot be made.
void create_output_folder(const Path& folder);

bool holds_results(const Path& folder);

// What to make of results that do not say whose they are.
enum class Unmarked { refuse, adopt };

// Keeps the folder for the job with that status while it is locked or holds results.
// The caller has a lock of it. Throws BadInput if it is another job's.
void claim_output_folder(const Path& folder, const Json& status, const FolderUser& user,
                         Unmarked unmarked = Unmarked::refuse);

// It tells the user if it has to wait long for its turn, and calls `check` meanwhile.
FolderUser folder_user(FolderUser::Command command, std::string job, std::function<void()> check);

// Prints where the report is, or else the folder.
void point_to_results(const Path& folder);

}  // namespace millrace::inline cli
