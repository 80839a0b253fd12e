#include "cli/jobs/start_files.hpp"

#include "base/json.hpp"
#include "cluster/client/upload.hpp"
#include "files/slabs.hpp"

namespace millrace::inline cli {

// Any setting may decide the conversion or its checks, unless it is known not to.
std::string StartFiles::key_of(const CaseInput& input) {
  Case deciding = input.settings;
  deciding.name.clear();
  deciding.initial.seed = 1;
  deciding.initial.perturb = false;
  deciding.resources = {};
  return fmt::format("{} {:016x}", input.initial_file().string(), checksum(encode(deciding)));
}

const StartField& StartFiles::open(const CaseInput& input) {
  if (const std::string key = key_of(input); key != open_key_) {
    open_ = open_start_field(input.initial_file(), input.settings);
    open_key_ = key;
  }
  return open_;
}

// HDF5 shares its buffers between two openings of a file, so the first is closed before the second.
void StartFiles::open_again(const CaseInput& input) {
  const auto facts = [&] {
    const StartField& field = open(input);
    return encode(Json::array({field.grid, field.scalars, field.report}));
  };
  const Bytes first = facts();
  open_ = {};
  open_key_.clear();
  if (facts() != first) refuse_two_readings();
}

std::optional<std::string> StartFiles::sum(const CaseInput& input) {
  std::optional<std::string>& known = known_[key_of(input)].sum;
  if (known || !std::filesystem::exists(input.initial_file())) return known;
  const StartField& field = open(input);
  std::vector<std::string> names{"u", "v", "w"};
  names.insert(names.end(), field.scalars.begin(), field.scalars.end());
  std::uint64_t sum = checksum(encode(field.grid));
  std::vector<double> values;
  for (const Box& slab : slabs_of(field.grid.cells(), kSlabPoints))
    for (const std::string& name : names) {
      values.resize(slab.size());
      field.arrays->read(name, View::packed(values.data(), slab));
      sum = checksum(bytes_of(std::span(values)), sum);
    }
  return known = fmt::format("{:016x}", sum);
}

std::string& StartFiles::upload(const CaseInput& input) {
  return uploads_[Json::array({sum(input), open(input).scalars}).dump()];
}

void StartFiles::check(const CaseInput& input) {
  auto& changes = known_[key_of(input)].changes;
  if (!changes) changes = open(input).check_values();
}

StartReport StartFiles::report(const CaseInput& input) {
  StartReport report = open(input).report;
  if (const auto& changes = known_[key_of(input)].changes)
    report.changes.insert(report.changes.end(), changes->begin(), changes->end());
  return report;
}

}  // namespace millrace::inline cli
