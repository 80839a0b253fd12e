#include "files/pending_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace millrace::inline files {

PendingFile::PendingFile(const Path& path) : path_(path), temporary_(partial_path(path)) {
  create_folders(std::filesystem::absolute(path).parent_path());
}

PendingFile::~PendingFile() {
  std::error_code ignored;
  std::filesystem::remove(temporary_, ignored);
}

void PendingFile::commit(const BeforeReplacing& before) {
  File(temporary_, O_RDONLY).sync();
  if (before) before(path_, temporary_);
  std::filesystem::rename(temporary_, path_);
  sync_folder(std::filesystem::absolute(path_).parent_path());
}

CsvFile::CsvFile(const Path& path)
    : pending_(path), file_(pending_.temporary(), O_WRONLY | O_CREAT | O_TRUNC) {}

void CsvFile::cell(std::string_view text) { text_.append(text).push_back(','); }

void CsvFile::cell(double value) { fmt::format_to(std::back_inserter(text_), "{:.17g},", value); }

void CsvFile::end_row() {
  text_.back() = '\n';
  if (text_.size() > std::size_t{1} << 20) flush();
}

void CsvFile::flush() {
  file_.write_at(written_, bytes_of(text_));
  written_ += std::ssize(text_);
  text_.clear();
}

PendingFile& CsvFile::close() {
  flush();
  return pending_;
}

}  // namespace millrace::inline files
