#include "cli/jobs/record_batches.hpp"

#include <fcntl.h>

#include <regex>

#include "cli/text.hpp"
#include "files/export/additions.hpp"
#include "files/export/record_series.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

// Its folder has both steps, and a digest of the times that its files have.
struct Batch {
  Step first, last;
  std::string folder;
};

std::vector<double> values_in(const Path& file, const char* name) {
  return dataset_in(hdf5::Reader(file), name).read_all();
}

// Nothing if the folder has no records. The cluster may have lost some, so the steps alone do not
// tell what a batch has.
std::optional<Batch> batch_in(const Path& folder, Step last) {
  std::set<Step> steps;
  std::uint64_t digest = 0;
  for (const Path& file : fs::recursive_directory_iterator(folder)) {
    if (file.extension() != ".h5") continue;
    steps.emplace(static_cast<Index>(values_in(file, "step").at(0)));
    const std::vector<double> times = values_in(file, "time");
    digest += checksum(bytes_of(std::span(times)),
                       checksum(bytes_of(file.lexically_relative(folder).string())));
  }
  if (steps.empty()) return std::nullopt;
  const Step first = *steps.begin();
  return Batch{
      first, last,
      fmt::format("records/saves_{:09}_{:09}_{:08x}", first.value, last.value, digest >> 32)};
}

// The files that it replaces, each with its name within its batch. Any other batch that it replaces
// has fewer steps, so two can never remove each other.
std::map<std::string, Path> files_within(const Batch& whole, const FileSizes& found) {
  static const std::regex kName(R"((records/saves_(\d{1,18})_(\d{1,18})_[0-9a-f]{8})/(.*))");
  std::map<std::string, Path> files;
  for (const auto& [name, size] : found) {
    std::smatch part;
    if (!std::regex_match(name, part, kName)) continue;
    const Step first(std::stoll(part[2])), last(std::stoll(part[3]));
    if (part[1] == whole.folder ||
        (first >= whole.first && last <= whole.last && last - first < whole.last - whole.first))
      files[name] = part.str(4);
  }
  return files;
}

bool has_records_of(const Path& staged, const Path& fetched) {
  if (!fs::exists(staged)) return false;
  if (staged.extension() != ".h5") return true;
  try {
    return has_own_contents(hdf5::Reader(fetched)) &&
           std::ranges::includes(values_in(staged, "time"), values_in(fetched, "time"));
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Copies that file of the archive into `earlier`, unless `staged` has all that it has.
void keep_any_more(const S3Output& s3, const std::string& name, const Path& staged) {
  std::uint64_t digest = 0;
  try {
    File fetched(s3.scratch_file(), O_WRONLY | O_CREAT | O_TRUNC);
    s3.place().payload(name)([&](ByteView run) {
      fetched.write_at(fetched.size(), run);
      digest = checksum(run, digest);
    });
  } catch (const NoSuchFile&) {
    return;  // another archive has replaced it
  }
  if (!has_records_of(staged, s3.scratch_file()))
    s3.send_file(s3.scratch_file(), fmt::format("earlier/{:016x}/{}", digest, name));
}

}  // namespace

void send_batch(S3Output& s3, Step last, const std::function<void(const Path&)>& write) {
  const Path unnamed = s3.folder() / "records" / "next";
  fs::remove_all(unnamed.parent_path());
  create_folders(unnamed);
  write(unnamed);
  const std::optional<Batch> batch = batch_in(unnamed, last);
  if (!batch) return;
  const Path staged = s3.folder() / batch->folder;
  fs::rename(unnamed, staged);

  std::vector<std::string> repeated;
  for (const auto& [name, file] : files_within(*batch, s3.found())) {
    keep_any_more(s3, name, staged / file);
    if (!name.starts_with(batch->folder)) repeated.push_back(name);
  }
  fs::remove(s3.scratch_file());
  s3.send(staged);
  try {
    for (const std::string& name : repeated) s3.remove(name);
  } catch (const std::runtime_error& error) {
    // An archive's keys may well lack the right to delete.
    remark(fmt::format("Warning: {} repeats an earlier batch: {}", batch->folder, error.what()));
  }
}

}  // namespace millrace::inline cli
