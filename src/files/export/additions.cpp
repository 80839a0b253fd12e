#include "files/export/additions.hpp"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "base/json.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

using Names = std::set<std::string>;

Path vacant_place_for(const Path& file, const Path& results) {
  // A part's own name does not tell its field.
  const Path folder = file.parent_path();
  const Path into = results / "earlier" / (folder.extension() == ".parts" ? folder.filename() : "");
  create_folders(into);
  return first_vacant_path([&](Index number) {
    return into / fmt::format("{}.{}{}", file.stem().string(), number, file.extension().string());
  });
}

void copy_durably(const Path& file, const Path& place) {
  PendingFile copy(place);
  fs::copy_file(file, copy.temporary());
  copy.commit();
}

std::string heading_of(const Path& table) {
  std::string line;
  std::ifstream text(table);
  std::getline(text, line);
  return line;
}

Names columns_in(std::string_view heading) {
  Names names;
  std::istringstream cells{std::string(heading.substr(0, heading.find_first_of("\r\n")))};
  for (std::string name; std::getline(cells, name, ',');) names.insert(name);
  return names;
}

Names members_of(const Path& file) {
  Names names;
  if (const Json object = Json::parse(read_file(file), nullptr, false); object.is_object())
    for (const auto& member : object.items()) names.insert(member.key());
  return names;
}

// Those that one export of a field or a record has, and the next may lack.
bool is_own_at_times(const std::string& name) {
  static const std::regex kOwn(
      R"(@(parts?|breaks|realisations)|(velocity|pressure|component|z_y_x_\w+)(@.*)?|)"
      R"((box_\d+|step_\d+_[0-9a-f]{14})([/@].*)?)");
  constexpr std::size_t kLongest = 200;  // the library's patterns recurse for each character
  return name.size() < kLongest && std::regex_match(name, kOwn);
}

bool has_added_objects(const Path& file, const Path& successor) {
  // A program that has it open for writing may be adding to it now.
  if (hdf5::may_be_open_for_writing(file)) return true;
  Names names;
  try {
    const hdf5::Reader old(file);
    if (old.number(hdf5::kContentsAttribute)) return !has_own_contents(old);
    names = old.contents();
  } catch (const std::runtime_error&) {
    return false;  // it is damaged, which is why it is written again
  }
  std::erase_if(names, is_own_at_times);
  return !std::ranges::includes(hdf5::Reader(successor).contents(), names);
}

constexpr std::string_view kChecksumComment = "<!-- checksum ";

Names lines_without_numbers(const std::string& xml) {
  Names lines;
  std::istringstream text(xml);
  for (std::string line; std::getline(text, line); lines.insert(line))
    std::erase_if(line,
                  [](char own) { return std::strchr("0123456789abcdef.+-", own) != nullptr; });
  return lines;
}

// Up to 0.3.0 there was no checksum.
bool is_edited_xml(const Path& file, const Path& successor) {
  const std::string text = read_file(file);
  if (const std::size_t end = text.rfind(kChecksumComment); end != std::string::npos)
    return text != with_checksum(text.substr(0, end));
  return !std::ranges::includes(lines_without_numbers(read_file(successor)),
                                lines_without_numbers(text));
}

bool has_additions(const Path& file, const Path& successor) {
  if (file.extension() == ".h5") return has_added_objects(file, successor);
  if (file.extension() == ".xdmf") return is_edited_xml(file, successor);
  return !std::ranges::includes(members_of(successor), members_of(file));
}

void tell(const Path& file, std::string_view fate, const Path& kept) {
  fmt::print(stderr, "Warning: {} {}. The old file is now {}\n", file.string(), fate,
             kept.string());
}

}  // namespace

Path keep_in_earlier(const Path& file, const Path& results) {
  Path place = vacant_place_for(file, results);
  std::error_code refused;  // by a file system without links, or between two
  fs::create_hard_link(fs::canonical(file), place, refused);
  refused ? copy_durably(file, place) : sync_folder(place.parent_path());
  return place;
}

bool has_own_contents(const hdf5::Reader& file) {
  return file.number(hdf5::kContentsAttribute) == static_cast<double>(file.checksum_of_contents());
}

std::string with_checksum(const std::string& xml) {
  return fmt::format("{}{}{:016x} -->\n", xml, kChecksumComment, checksum(bytes_of(xml)));
}

void Additions::operator()(const Path& file, const Path& successor) const {
  if (!fs::exists(file)) return;
  if (file.extension() == ".csv") return keep_columns(file, heading_of(successor));
  if (has_additions(file, successor))
    tell(file, "is written anew, without what was added to it", keep_in_earlier(file, results_));
}

void Additions::keep_columns(const Path& table, std::string_view heading) const {
  // A crash may have cut the old heading short.
  const std::string old = heading_of(table);
  if (heading.starts_with(old) || std::ranges::includes(columns_in(heading), columns_in(old)))
    return;
  const Path kept = vacant_place_for(table, results_);
  copy_durably(table, kept);
  tell(table, "is written anew, without some of its columns", kept);
}

void Additions::set_aside(const Path& table) const {
  if (!fs::exists(table)) return;
  tell(table, "is no part of this export", keep_in_earlier(table, results_));
  fs::remove(table);
}

}  // namespace millrace::inline files
