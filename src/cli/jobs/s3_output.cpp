#include "cli/jobs/s3_output.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/lanes.hpp"
#include "cli/jobs/output_folder.hpp"
#include "files/export/history_note.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

constexpr Index kFilesAtOnce = 8;
constexpr Index kBytesInARead = 1 << 20;

std::string mark_of_0_4_0(const Part& part) {
  return fmt::format("{}-in-{}-parts", kJobMark, part.count);
}

[[noreturn]] void refuse_a_second_writer(const std::string& address) {
  fail<BadInput>("another command is writing the same to {}", address);
}

// Tells that folder from every other, on any machine, even once it has been removed and made again.
std::string seat_in(const Path& folder) {
  struct stat above {};
  if (::stat(folder.parent_path().c_str(), &above) != 0)
    fail_errno("cannot find {}", folder.parent_path().string());
  return Json::array({read_file("/proc/sys/kernel/random/boot_id"), above.st_dev, above.st_ino})
      .dump();
}

// Unlike a seat, it outlasts a restart of the machine.
std::uint64_t lasting_mark_of(const Path& folder) {
  return checksum(
      bytes_of(read_file("/proc/sys/kernel/hostname") + fs::canonical(folder).string()));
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

void send_file(const Place& place, const Path& path, const std::string& name) {
  const File file(path, O_RDONLY);
  const Index size = file.size();
  place.write(name, size, [&](const std::function<void(ByteView)>& add) {
    Bytes run;
    for (Index offset = 0; offset < size; offset += kBytesInARead) {
      run.resize(std::min(kBytesInARead, size - offset));
      file.read_at(offset, run);
      add(run);
    }
  });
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
  if (!lock) refuse_a_second_writer(address);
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
                   const std::optional<Part>& part)
    : address_(place_address(address)),
      writer_(part ? part->name() : "archive"),
      unguarded_(Place::open({address_, S3Settings::from_environment()})),
      place_(Place::open({address_, S3Settings::from_environment()},
                         {.before_change = [this] { require_turn(); }})),
      staging_(fs::absolute(staging) / fmt::format("millrace-staging-{:016x}",
                                                   checksum(bytes_of(address_ + " " + writer_))),
               address_) {
  fs::remove_all(folder());
  create_folders(folder());
  claim(status, part);
  turn_ = PlaceLock::try_take(*unguarded_, writer_, seat_in(staging_.root));
  if (!turn_) refuse_a_second_writer(address_);
  found_ = place_->list();
  note_ = note_in(text_in(*place_, kHistoryNote).value_or(""));
  if (!note_.is_null())
    unnoted_ = note_.value("unnoted", unnoted_);
  else if (!part)
    for (const auto& [name, size] : found_)
      if (!name.starts_with('.')) unnoted_.insert(name);
}

void S3Output::claim(const Json& status, const std::optional<Part>& part) const {
  const auto parsed = [](const Bytes& text) { return Json::parse(text, nullptr, false); };
  const auto refuse = [&](const Json& found) {
    if (part) refuse_a_used_prefix(address_);
    refuse_results_in(address_, found, status);
  };
  Json own = mark_of(status);
  if (part) {
    const std::string of_0_4_0 = mark_of_0_4_0(*part);
    if (const FileSizes found = place_->list(); !found.empty() && !found.contains(kJobMark))
      if (!found.contains(of_0_4_0) || parsed(place_->read_whole(of_0_4_0)) != own) refuse({});
    own["parts"] = part->count;
  }
  const Json found = parsed(unguarded_->write_if_absent(kJobMark, bytes_of(own.dump() + "\n")));
  if (found != own) refuse(found);
}

bool S3Output::was_begun_by_0_4_0(const Part& part) const {
  return found_.contains(mark_of_0_4_0(part));
}

void S3Output::require_turn() const {
  staging_.lock->require_held();
  if (!turn_->is_held())
    fail("{} has been emptied, or another command took it over while this one was silent",
         address_);
}

void S3Output::require_same_flow(const Json& status) const {
  if (!note_.is_null() && has_gone_back(status, note_))
    fail<BadInput>(
        "job {} has been put back to an earlier save since {} got its output up to step {}, which "
        "may have no other copy; name another --out",
        status.at("job").get<std::string>(), address_, note_.at("saved_step").get<Step>());
}

void S3Output::note(Step step, const Json& status) {
  require_same_flow(status);
  if (!note_.is_null() && note_.at("saved_step").get<Step>() >= step) return;
  Json note = note_up_to(step, status);
  if (note.is_null()) return;
  note["unnoted"] = unnoted_;
  place_->write_whole(kHistoryNote, bytes_of(note.dump() + "\n"));
  note_ = std::move(note);
}

bool S3Output::has_bytes_of(const Path& path, const std::string& name) const {
  const File file(path, O_RDONLY);
  if (file.size() != found_.at(name)) return false;
  bool is_same = true;
  Index offset = 0;
  place_->payload(name)([&](ByteView run) {
    Bytes own(run.size());
    file.read_at(std::exchange(offset, offset + std::ssize(run)), own);
    is_same = is_same && std::ranges::equal(own, run);
  });
  return is_same;
}

void S3Output::keep_in_earlier(const std::string& name) const {
  std::string place = "earlier/" + name;
  for (Index number = 2; found_.contains(place); ++number)
    place = fmt::format("earlier/{}/{}", number, name);
  place_->write(place, found_.at(name), place_->payload(name));
}

void S3Output::remove(const std::string& name) {
  place_->remove(name);
  found_.erase(name);
}

void refuse_a_used_prefix(const std::string& address) {
  fail<BadInput>("{} already holds files; give each export a prefix of its own", address);
}

// A late request fails only if its file has changed. That leaves a file that this export does not
// have, and one that it writes again as it was before an export with other choices.
void S3Output::declare_export(const Json& choices) const {
  std::set<std::string> staged, added;
  for (const auto& [depth, paths] : staged_by_depth(folder()))
    for (const Path& path : paths) staged.insert(path.lexically_relative(folder()));
  const auto is_new = [&](const std::string& name) { return !found_.contains(name); };
  const auto is_foreign = [&](const std::string& name) {
    return is_new(name) && !staged.contains(name);
  };
  std::ranges::copy_if(staged, std::inserter(added, added.end()), is_new);
  const std::string start = fmt::format(".turns/{}.from-", writer_);
  const std::string own = fmt::format("{}{:016x}", start, lasting_mark_of(staging_.root));
  for (const auto& [name, size] : found_) {
    if (!name.starts_with(start) || name == own) continue;
    const Json other = Json::parse(place_->read_whole(name));
    if (!PlaceLock::has_ended(*place_, other.at("turn")) &&
        (std::ranges::any_of(other.at("adds"), is_foreign) ||
         (other.at("replaces") == true && other.at("choices") != choices)))
      fail<BadInput>(
          "an export of other files to {} has fallen silent, and may yet send one; run this on its "
          "machine and in its folder, or name another --out",
          address_);
  }
  const bool replaces =
      std::ranges::any_of(found_, [](const auto& file) { return !file.first.starts_with('.'); });
  const Json declared{{"format", 1},
                      {"turn", turn_->file()},
                      {"adds", added},
                      {"replaces", replaces},
                      {"choices", choices}};
  place_->write_whole(own, bytes_of(declared.dump() + "\n"));
}

void S3Output::send(const Path& within) const {
  const auto by_depth = staged_by_depth(within);
  if (by_depth.empty()) fail("{} was emptied before its files were sent", within.string());
  for (const auto& level : by_depth) {
    const std::vector<Path>& paths = level.second;
    for_each_in_lanes(0, std::ssize(paths), kFilesAtOnce, [&](Index number) {
      const std::string name = paths[number].lexically_relative(folder());
      if (!is_noted(name) && found_.contains(name) && !has_bytes_of(paths[number], name))
        keep_in_earlier(name);
      send_file(*place_, paths[number], name);
    });
  }
  require_turn();
  for (const auto& [depth, paths] : by_depth)
    for (const Path& path : paths) fs::remove(path);
}

}  // namespace millrace::inline cli
