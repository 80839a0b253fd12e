// Output for people. Results go to standard output, and remarks to standard error.
#pragma once

#include <string>
#include <vector>

#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline cli {

std::string duration_text(double seconds);  // "3.1 ms", "42 s", "5 min 03 s", "2.5 days"
std::string bytes_text(double bytes);       // "1.2 GB"
std::string date_text(double unix_seconds);
// A string as it is, null as "-", and anything else as JSON.
std::string plain_text(const Json& value);

using TextTable = std::vector<std::vector<std::string>>;
void print_table(const TextTable& rows);
void print_json(const Json& value);

// Never throws: a run goes on when its terminal has gone.
void remark(std::string_view line);
void remark_warnings(const Json& warnings);

}  // namespace millrace::inline cli
