#include "cli/jobs/s3_output.hpp"

#include <fcntl.h>

#include <regex>

#include "base/error.hpp"
#include "base/lanes.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/text.hpp"
#include "places/agreement.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

constexpr Index kFilesAtOnce = 8;
constexpr Index kBytesInARead = 1 << 20;
constexpr Index kBoundMarkFormat = 2;
constexpr std::string_view kVotes = ".millrace-votes";

// A prefix may also have its user's own files, and other prefixes within it. Release 0.4.0 marked
// an export by parts under a name of its own.
bool is_sign_of_results(const std::string& name) {
  static const std::regex kResult(
      R"(summary\.json|report\.html|\.millrace-job-in-\d+-parts|records/saves_\d.*|)"
      R"((final|series|diagnostics|breaks|walls|turbines|spectra_[xz]|averages_\d+|probes(_\d+)?|)"
      R"(statistics(_wall_units|_folded)?|snapshots/step_\d+|planes/[xyz]_\d+|boxes/box_\d+))"
      R"((\.parts/\d+-of-\d+)?\.(h5|xdmf|csv))");
  return std::regex_match(name, kResult);
}

// In the order of sending.
auto staged_by_depth(const Path& within) {
  std::map<int, std::vector<Path>, std::greater<>> by_depth;
  for (fs::recursive_directory_iterator entry(within), end; entry != end; ++entry) {
    const std::string name = entry->path().filename();
    if (name.starts_with('.') || is_partial_path(entry->path()))
      entry.disable_recursion_pending();
    else if (entry->is_regular_file())
      by_depth[name == "summary.json" ? -1 : entry.depth()].push_back(entry->path());
  }
  return by_depth;
}

}  // namespace

Option Destination::staging_option() {
  return {"--staging", &staging, "Where files for S3 are made; by default the current folder"};
}

bool Destination::is_in_s3() const {
  if (places::is_in_s3(out)) return true;
  require_no_url("--out", out);
  return false;
}

S3Output::Staging::Staging(Path folder, const std::string& address) : root(std::move(folder)) {
  std::error_code error;
  if (fs::create_directories(root, error); error)
    fail<BadInput>("cannot make the folder {}: {}; name another with --staging", root.string(),
                   error.message());
  lock = PathLock::try_take(root / "writer", "staging");
  if (!lock) fail<BadInput>("another command is writing the same to {}", address);
}

S3Output::Staging::~Staging() {
  try {
    if (!lock->is_held()) return;
    for (const Path& entry : std::vector<Path>(fs::directory_iterator(root), {}))
      if (entry.filename() != "writer") fs::remove_all(entry);
    lock.reset();
    fs::remove(root);
  } catch (const std::system_error&) {
    // The next such command has it already, or will empty it.
  }
}

S3Output::S3Output(std::string_view address, const Path& staging, const Json& status,
                   const std::string& writer, Seconds patience)
    : prefix_(place_address(address)),
      job_(mark_of(status)),
      patience_(patience),
      staging_(fs::absolute(staging) / fmt::format("millrace-staging-{:016x}",
                                                   checksum(bytes_of(prefix_ + " " + writer))),
               prefix_) {
  empty_folder();
  enter(prefix_);
  has_answered_ = true;
  stored_mark();
}

void S3Output::empty_folder() const {
  fs::remove_all(folder());
  create_folders(folder());
}

std::unique_ptr<Place> S3Output::open_within(std::string_view subfolder) const {
  return Place::open({subfolder.empty() ? address_ : fmt::format("{}/{}", address_, subfolder),
                      S3Settings::from_environment()},
                     {.outlasts = std::bind_front(&S3Output::outlasts, this)});
}

bool S3Output::outlasts(Seconds failed_for, const std::string& error) const {
  constexpr double kSecondsBetweenRemarks = 60;
  if (!has_answered_ || failed_for > patience_) return false;
  double told_at = told_at_;
  if (const double now = monotonic_seconds();
      now - told_at > kSecondsBetweenRemarks && told_at_.compare_exchange_strong(told_at, now))
    remark(fmt::format("Waiting: {} fails for now: {}", prefix_, error));
  return true;
}

void S3Output::enter(const std::string& address) {
  address_ = address;
  place_ = open_within("");
  found_ = place_->list();
}

// Null if there is none.
Json S3Output::stored_mark() const {
  const std::optional<Bytes> text = place_->read_if_there(kJobMark);
  if (!text) return {};
  Json mark = Json::parse(*text, nullptr, false);
  if (!is_mark_of(mark, job_)) refuse_results_in(address_, mark, job_);
  return mark;
}

// A mark is written before any results, and is read here after the listing. So results without one
// are no sibling's, and the mark then stays null.
Json S3Output::mark_after_proposing(const Json& own) const {
  if (Json mark = stored_mark(); !mark.is_null()) return mark;
  if (std::ranges::any_of(found_, is_sign_of_results, &FileSizes::value_type::first)) return {};
  place_->write_whole(kJobMark, agree(*open_within(kVotes), bytes_of(own.dump() + "\n")));
  return stored_mark();
}

Json S3Output::bind(const Binding& wanted) {
  Json own = job_;
  own.update({{"format", kBoundMarkFormat},
              {"contents", fmt::format("{:016x}", checksum(bytes_of(wanted.contents.dump())))},
              {"notes", wanted.notes}});
  const std::string subfolder =
      fmt::format("{}/{}-{:.8}", prefix_, wanted.stem, own["contents"].get<std::string>());
  for (const std::string& address : {prefix_, subfolder}) {
    enter(address);
    const Json mark = mark_after_proposing(own);
    if (mark.is_null() || mark.value("contents", Json()) != own["contents"]) continue;
    if (address == subfolder)
      remark(fmt::format(
          "Warning: {} was begun with another save, other options or an earlier release, so this "
          "goes to {}",
          prefix_, subfolder));
    return mark.at("notes");
  }
  fail<BadInput>("both {} and {} hold other results; name another --out", prefix_, subfolder);
}

void S3Output::remove(const std::string& name) {
  place_->remove(name);
  found_.erase(name);
}

void S3Output::send_file(const Path& path, const std::string& name) const {
  staging_.lock->require_held();
  const File file(path, O_RDONLY);
  const Index size = file.size();
  place_->write(name, size, [&](const std::function<void(ByteView)>& add) {
    Bytes run;
    for (Index offset = 0; offset < size; offset += kBytesInARead) {
      run.resize(std::min(kBytesInARead, size - offset));
      file.read_at(offset, run);
      add(run);
    }
  });
}

void S3Output::send(const Path& within) const {
  const auto by_depth = staged_by_depth(within);
  if (by_depth.empty()) fail("{} was emptied before its files were sent", within.string());
  for (const auto& level : by_depth) {
    const std::vector<Path>& paths = level.second;
    for_each_in_lanes(0, std::ssize(paths), kFilesAtOnce, [&](Index number) {
      send_file(paths[number], paths[number].lexically_relative(folder()));
    });
  }
  staging_.lock->require_held();
  for (const auto& [depth, paths] : by_depth)
    for (const Path& path : paths) fs::remove(path);
}

}  // namespace millrace::inline cli
