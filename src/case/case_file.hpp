// Reading a case file.
#pragma once

#include <string_view>

#include "case/case.hpp"

namespace millrace::inline cases {

inline constexpr Index kLargestCaseBytes = 1 << 20;
inline constexpr Index kMostWorkers = 100'000;

// Throws BadInput, with `file_name`, the line, the key and the remedy. Reads no other file.
Case parse_case(std::string_view text, std::string_view file_name);

// As parse_case, for a `text` that with_key has made of the file's `original`, whose lines it
// cites.
Case parse_edited_case(std::string_view text, std::string_view original,
                       std::string_view file_name);

// Likewise, but only as far as the grid, which needs no maps.
Grid parse_grid(std::string_view text, std::string_view original, std::string_view file_name);

// As parse_case, for the text that a job began with, perhaps under an earlier release. Only the
// keys that have an effect and cannot change are read.
Case parse_begun_case(std::string_view text, std::string_view file_name);

// `text` with the dotted `key`, such as flow.re_bulk or output.planes[0].position, set to `value`,
// and without the keys that cannot be given together with it. `value` is TOML, or else plain text.
// Comments stay where they can. Throws BadInput for an unknown key; parse_case judges the value.
std::string with_key(std::string_view text, std::string_view file_name, std::string_view key,
                     std::string_view value);

// `text` without the key `name` of the table `table_name`, if it has that.
std::string without_key(std::string_view text, std::string_view file_name,
                        std::string_view table_name, std::string_view name);

// Whether `stored` can be read as it is, rather than with read_stored_case.
bool is_current_case(const Json& stored);

// The case that any release stored as `stored`, having read it from `text`.
Case read_stored_case(const Json& stored, std::string_view text);

// Sets the worker count as `--workers` does. Throws BadInput if it contradicts the layout.
void override_workers(Case& settings, Index workers);

// A job that has begun may change its end, [checkpoint], [output] and [resources]. Throws
// BadInput, naming the key, if `next` changes anything else.
void require_continuation(const Case& begun, const Case& next);

// `begun`, which was read from `begun_text`, with the changes of `next`. It keeps what an earlier
// release chose for a key that was left to it. Throws as require_continuation.
Case continue_case(Case begun, std::string_view begun_text, const Case& next);

}  // namespace millrace::inline cases
