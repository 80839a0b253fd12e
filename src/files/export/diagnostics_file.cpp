#include "files/export/diagnostics_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <fstream>

#include "base/error.hpp"
#include "files/export/additions.hpp"
#include "files/export/breaks.hpp"

namespace millrace::inline files {
namespace {

constexpr std::size_t kFlushBytes = 1 << 20;
constexpr int kDecimals = 16;  // after the first of 17 significant digits

void append_number(std::string& line, double number) {
  std::array<char, 32> text{','};
  const auto written = std::to_chars(text.data() + 1, text.data() + text.size(), number,
                                     std::chars_format::scientific, kDecimals);
  line.append(text.data(), written.ptr);
}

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
  for (const auto& [name, value] : row.extra)
    if (std::ranges::find(extra_, name) == extra_.end()) add_column(name);
  has_rows_ = true;
  pending_ += std::to_string(row.step.value);
  for (const auto& column : kRowColumns) append_number(pending_, row.*column.second);
  if (!breaks_.empty()) pending_ += fmt::format(",{}", realisation_at(breaks_, row.step));
  for (const std::string& name : extra_) {
    const auto found = row.extra.find(name);
    append_number(pending_, found != row.extra.end() ? found->second : NAN);
  }
  pending_ += '\n';
  if (pending_.size() >= kFlushBytes) flush();
}

// After the first row this means writing the file again, as when a newer build takes a job over.
void DiagnosticsFile::add_column(const std::string& name) {
  extra_.push_back(name);
  if (!has_rows_ && !pending_.empty())
    return void(pending_.insert(pending_.size() - 1, "," + name));
  trim();
  const Path path = file_.path(), wider = Path(path) += ".part";
  std::ifstream from(path);
  std::ofstream to(wider);
  std::string added = name;
  for (std::string line; std::getline(from, line); added = "nan")
    to << line << ',' << added << '\n';
  to.close();
  if (!from.eof() || !to) fail("cannot add the column {} to {}", name, path.string());
  std::filesystem::rename(wider, path);
  file_ = File(path, O_RDWR);
  right_ = size_ = file_.size();
}

// The header waits for the first row, which may bring more columns.
void DiagnosticsFile::flush() {
  if (has_rows_) write_pending();
}

void DiagnosticsFile::write_pending() {
  if (right_ == 0 && has_rows_)
    Additions(file_.path().parent_path()).keep_columns(file_.path(), pending_);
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
  write_pending();
  cut_at(right_);
}

void DiagnosticsFile::cut_at(Index size) {
  if (size < size_ && ::ftruncate(file_.descriptor(), size) != 0)
    fail_errno("cannot shorten {}", file_.path().string());
  size_ = size;
}

void write_diagnostics(JobResults& job, const Path& folder) {
  TwoPasses::make(folder, [&](TwoPasses& passes) { write_diagnostics(job, passes); });
}

void write_diagnostics(JobResults& job, TwoPasses& passes) {
  PendingFile pending(passes.folder() / "diagnostics.csv");
  {
    DiagnosticsFile file(pending.temporary(), breaks_in(job.status()));
    job.for_each_row([&](const Row& row) { file.add(row); });
    file.trim();
  }
  passes.commit(pending);
}

}  // namespace millrace::inline files
