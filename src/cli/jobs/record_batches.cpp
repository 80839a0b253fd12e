#include "cli/jobs/record_batches.hpp"

#include <fcntl.h>

#include <regex>

#include "cli/text.hpp"
#include "files/export/additions.hpp"
#include "files/export/record_series.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

struct Batch {
  Step first, last;

  auto operator<=>(const Batch&) const = default;
  std::string folder() const {
    return fmt::format("records/saves_{:09}_{:09}", first.value, last.value);
  }
};

std::vector<double> values_in(const Path& file, const char* name) {
  return dataset_in(hdf5::Reader(file), name).read_all();
}

std::optional<Step> first_step_in(const Path& folder) {
  std::set<Step> steps;
  for (const Path& file : fs::recursive_directory_iterator(folder))
    if (file.extension() == ".h5") steps.emplace(static_cast<Index>(values_in(file, "step").at(0)));
  return steps.empty() ? std::nullopt : std::optional(*steps.begin());
}

// The files of each, from its folder.
std::map<Batch, std::vector<Path>> batches_within(const Batch& whole, const FileSizes& found) {
  static const std::regex kName(R"(records/saves_(\d{1,18})_(\d{1,18})/(.*))");
  std::map<Batch, std::vector<Path>> batches;
  for (const auto& [name, size] : found)
    if (std::smatch part; std::regex_match(name, part, kName))
      if (const Batch own{Step(std::stoll(part[1])), Step(std::stoll(part[2]))};
          own.first >= whole.first && own.last <= whole.last)
        batches[own].emplace_back(part.str(3));
  return batches;
}

// The cluster may have lost records that it once had, so the names alone do not tell.
bool has_records_of(const S3Output& s3, const std::string& name, const Path& staged) {
  if (!fs::exists(staged) || !s3.is_noted(name)) return false;
  if (staged.extension() != ".h5") return true;
  File fetched(s3.scratch_file(), O_WRONLY | O_CREAT | O_TRUNC);
  s3.place().payload(name)([&](ByteView run) { fetched.write_at(fetched.size(), run); });
  try {
    return has_own_contents(hdf5::Reader(fetched.path())) &&
           std::ranges::includes(values_in(staged, "time"), values_in(fetched.path(), "time"));
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

void send_batch(S3Output& s3, Step last, const std::function<void(const Path&)>& write) {
  const Path unnamed = s3.folder() / "records" / "next";
  fs::remove_all(unnamed.parent_path());
  create_folders(unnamed);
  write(unnamed);
  const std::optional<Step> first = first_step_in(unnamed);
  if (!first) return;
  const Batch batch{*first, last};
  const Path staged = s3.folder() / batch.folder();
  fs::rename(unnamed, staged);

  std::vector<std::string> repeated;
  for (const auto& [earlier, files] : batches_within(batch, s3.found()))
    for (const Path& file : files) {
      const std::string name = earlier.folder() / file;
      if (earlier == batch && !s3.is_noted(name)) continue;  // `send` keeps it
      if (!has_records_of(s3, name, staged / file)) s3.keep_in_earlier(name);
      if (earlier != batch) repeated.push_back(name);
    }
  fs::remove(s3.scratch_file());
  s3.send(staged);
  try {
    for (const std::string& name : repeated) s3.remove(name);
  } catch (const std::runtime_error& error) {
    // An archive's keys may well lack the right to delete.
    remark(fmt::format("Warning: {} repeats an earlier batch: {}", batch.folder(), error.what()));
  }
}

}  // namespace millrace::inline cli
