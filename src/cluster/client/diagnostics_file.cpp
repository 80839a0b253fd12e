#include "cluster/client/diagnostics_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.hpp"
#include "files/export/breaks.hpp"

namespace millrace::inline client {
namespace {

constexpr std::size_t kFlushBytes = 1 << 20;
constexpr int kDecimals = 16;  // after the first of 17 significant digits

}  // namespace

DiagnosticsFile::DiagnosticsFile(const Path& path, std::vector<Break> breaks)
    : breaks_(std::move(breaks)),
      file_(path, O_RDWR | O_CREAT),
      size_(file_.size()),
      pending_("step") {
  for (const auto& column : kRowColumns) pending_.append(",").append(column.first);
  if (!breaks_.empty()) pending_ += ",realisation";
  pending_ += '\n';
}

void DiagnosticsFile::add(const Row& row) {
  pending_ += std::to_string(row.step.value);
  for (const auto& column : kRowColumns) {
    std::array<char, 32> text{','};
    const auto written =
        std::to_chars(text.data() + 1, text.data() + text.size(), row.*column.second,
                      std::chars_format::scientific, kDecimals);
    pending_.append(text.data(), written.ptr);
  }
  if (!breaks_.empty()) pending_ += fmt::format(",{}", realisation_at(breaks_, row.step));
  pending_ += '\n';
  if (pending_.size() >= kFlushBytes) flush();
}

void DiagnosticsFile::flush() {
  std::string present(std::min<Index>(size_ - right_, std::ssize(pending_)), '\0');
  file_.read_at(right_, writable_bytes_of(std::span(present)));
  const Index same =
      std::mismatch(present.begin(), present.end(), pending_.begin()).first - present.begin();
  if (same < std::ssize(pending_)) {
    cut_at(right_ + same);
    file_.write_at(size_, bytes_of(pending_).subspan(same));
    size_ = right_ + std::ssize(pending_);
  }
  right_ += std::ssize(pending_);
  pending_.clear();
}

void DiagnosticsFile::trim() {
  flush();
  cut_at(right_);
}

void DiagnosticsFile::cut_at(Index size) {
  if (size < size_ && ::ftruncate(file_.descriptor(), size) != 0)
    fail_errno("cannot shorten {}", file_.path().string());
  size_ = size;
}

void write_diagnostics(JobResults& job, const Path& folder) {
  const Path partial = folder / ".diagnostics.csv.part";
  DiagnosticsFile file(partial, breaks_in(job.status()));
  job.for_each_row([&](const Row& row) { file.add(row); });
  file.trim();
  file.sync();
  std::filesystem::rename(partial, folder / "diagnostics.csv");
}

}  // namespace millrace::inline client
