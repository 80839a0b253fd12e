#include "cli/jobs/output_folder.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

constexpr Index kMarkFormat = 1;

// Null if it is absent or damaged.
Json read_object(const Path& path) {
  const Json found = fs::exists(path) ? Json::parse(read_file(path), nullptr, false) : Json();
  return found.is_object() ? found : Json();
}

// Version 0.1.0 left no mark, so there the summary must tell. The date of any attempt is proof.
bool is_summary_of(const Json& summary, const Json& status) {
  if (summary.is_null()) return false;
  const Json then = summary.value("history", Json::array());
  const Json& now = status.at("history");
  if (summary.value("job", Json()) != status.at("job")) return false;
  if (then.empty()) return summary.value("case", Json()) == status.at("case");
  return std::any_of(now.begin(), now.end(), [&](const Json& attempt) {
    return attempt.at("date") == then.back().value("date", Json());
  });
}

// Of a command that was killed as it wrote the mark.
void remove_partial_marks(const Path& folder) {
  std::error_code ignored;
  for (const Path& path : fs::directory_iterator(folder, ignored))
    if (is_partial_path(path) && path.filename().string().starts_with(kJobMark))
      fs::remove(path, ignored);
}

}  // namespace

// Job numbers repeat between clusters, but times of submission do not.
Json mark_of(const Json& status) {
  return {
      {"format", kMarkFormat}, {"job", status.at("job")}, {"submitted", status.at("submitted")}};
}

bool is_mark_of(const Json& mark, const Json& status) {
  return mark.is_object() && mark.value("job", Json()) == status.at("job") &&
         mark.value("submitted", Json()) == status.at("submitted");
}

void refuse_results_in(const std::string& place, const Json& found, const Json& status) {
  const Json owner = found.is_object() ? found.value("job", Json()) : Json();
  const std::string whose = !owner.is_string()          ? "an unknown job"
                            : owner == status.at("job") ? "a job of another cluster"
                                                        : "job " + owner.get<std::string>();
  fail<BadInput>(
      "{} holds the results of {}, which those of job {} would mix with; name another --out, or "
      "remove them",
      place, whose, status.at("job").get<std::string>());
}

void create_output_folder(const Path& folder) {
  std::error_code error;
  try {
    create_folders(folder);
  } catch (const std::system_error& failure) {
    error = failure.code();
  }
  if (error || ::access(folder.c_str(), W_OK | X_OK) != 0)
    fail<BadInput>("cannot write into the folder {}: {}; name another with --out", folder.string(),
                   error ? error.message() : std::strerror(errno));
}

bool holds_results(const Path& folder) {
  const auto is_used = [&](const char* name) {
    const Path path = folder / name;
    return fs::exists(path) && !(fs::is_directory(path) && fs::is_empty(path));
  };
  return std::ranges::any_of(std::array{"summary.json", "diagnostics.csv", "statistics.h5",
                                        "final.h5", "probes.h5", "snapshots", "planes", "boxes"},
                             is_used);
}

void claim_output_folder(const Path& folder, const Json& status, const FolderUser& user,
                         Unmarked unmarked) {
  const Path path = folder / kJobMark;
  const Json own = mark_of(status);
  // In this order, since a sibling part marks the folder before it writes any results.
  const bool is_used = holds_results(folder);
  const Json found = read_object(path);
  if (is_mark_of(found, status)) return remove_partial_marks(folder);
  if (is_used && !found.is_null()) refuse_results_in(folder, found, status);
  if (is_used && unmarked == Unmarked::refuse)
    if (const Json summary = read_object(folder / "summary.json"); !is_summary_of(summary, status))
      refuse_results_in(folder, summary, status);
  if (is_used_for_another_job(folder, user.job)) refuse_results_in(folder, found, status);
  try {
    write_file_durably(path, bytes_of(own.dump() + "\n"));
  } catch (const std::system_error&) {
    // A sibling part may have made the mark, and cleared this one's away.
    if (read_object(path) != own) throw;
  }
  remove_partial_marks(folder);
}

FolderUser folder_user(FolderUser::Command command, std::string job, std::function<void()> check) {
  constexpr double kQuietSeconds = 3;
  return {command, std::move(job),
          [check = std::move(check), began = 0.0, last = 0.0](const Path& folder) mutable {
            check();
            const double now = monotonic_seconds();
            if (now - last > kQuietSeconds) began = now;
            if (last - began < kQuietSeconds && now - began >= kQuietSeconds)
              remark(fmt::format("Waiting: another command is writing into {}", folder.string()));
            last = now;
          }};
}

void point_to_results(const Path& folder) {
  const Path report = std::filesystem::absolute(folder / "report.html").lexically_normal();
  if (std::filesystem::exists(report))
    fmt::print("The report is {}\n", report.string());
  else
    fmt::print("The results are in {}\n", folder.string());
}

}  // namespace millrace::inline cli
