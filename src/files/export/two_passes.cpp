#include "files/export/two_passes.hpp"

#include <fcntl.h>

#include "base/wrong_bits.hpp"
#include "files/export/additions.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kAtOnce = Index{1} << 18;  // values or bytes

// Cuts `part` along `axis`, and then along later ones, until it is small.
std::uint64_t add_values(std::uint64_t sum, const hdf5::Dataset& dataset, std::vector<Range> part,
                         std::size_t axis = 0) {
  Index size = 1;
  for (const Range range : part) size *= range.size();
  if (size <= kAtOnce) {
    std::vector<double> values(size);
    if (size > 0) dataset.read(part, values.data());
    return checksum(bytes_of(std::span(values)), sum);
  }
  const Index length = part[axis].end, stride = std::max<Index>(kAtOnce / (size / length), 1);
  for (Index first = 0; first < length; first += stride) {
    part[axis] = {first, std::min(first + stride, length)};
    sum = add_values(sum, dataset, part, axis + 1);
  }
  return sum;
}

// The library does not promise the same bytes for the same contents.
std::uint64_t checksum_of_hdf5(const Path& path) {
  const hdf5::Reader file(path);
  std::uint64_t sum = 0;
  for (const std::string& name : file.contents()) {
    sum = checksum(bytes_of(name), sum);
    if (name.starts_with('@')) {
      const double number = file.number(name.substr(1)).value_or(0);
      sum = checksum(bytes_of(std::span(&number, 1)), sum);
      sum = checksum(bytes_of(file.text(name.substr(1)).value_or("")), sum);
    }
    if (name.find('@') != std::string::npos) continue;
    if (const auto dataset = file.find(name)) {
      std::vector<Range> all;
      for (const Index size : dataset->shape()) all.push_back({0, size});
      sum = add_values(sum, *dataset, all);
    }
  }
  return sum;
}

std::uint64_t checksum_of_bytes(const Path& path) {
  const File file(path, O_RDONLY);
  std::uint64_t sum = 0;
  Bytes bytes;
  for (Index first = 0, size = file.size(); first < size; first += kAtOnce) {
    bytes.resize(std::min(kAtOnce, size - first));
    file.read_at(first, bytes);
    sum = checksum(bytes, sum);
  }
  return sum;
}

}  // namespace

void TwoPasses::make(Path folder, const std::function<void(TwoPasses&)>& write) {
  TwoPasses passes(std::move(folder));
  write(passes);
  passes.is_trial_ = false;
  write(passes);
}

void TwoPasses::commit(PendingFile& file) {
  const Path& path = file.path();
  const std::uint64_t sum = path.extension() == ".h5" ? checksum_of_hdf5(file.temporary())
                                                      : checksum_of_bytes(file.temporary());
  require_same_sum(sum, checksums_.try_emplace(path, sum).first->second,
                   path.filename().string() + ", which was made twice");
  if (!is_trial_) file.commit(Additions(folder_));
}

void TwoPasses::set_aside(const Path& table) const {
  if (!is_trial_) Additions(folder_).set_aside(table);
}

}  // namespace millrace::inline files
