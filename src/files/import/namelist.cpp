#include "files/import/namelist.hpp"

#include <optional>
#include <regex>
#include <sstream>

namespace millrace::inline files {
namespace {

// The places in the whole array of a section such as "0:1,:,2".
std::optional<std::vector<Index>> places_of(const std::string& section,
                                            const std::vector<Range>& bounds) {
  static const std::regex form(R"(\s*(\d{1,9})?\s*(:)?\s*(\d{1,9})?\s*)");
  std::istringstream subscripts(section);
  std::vector<Index> places{0};
  Index stride = 1;
  for (const Range& axis : bounds) {
    std::string subscript = ":";
    if (!section.empty() && !std::getline(subscripts, subscript, ',')) return std::nullopt;
    std::smatch parts;
    if (!std::regex_match(subscript, parts, form)) return std::nullopt;
    const Index first = parts[1].matched ? std::stol(parts[1]) : axis.begin;
    const Index last = parts[3].matched   ? std::stol(parts[3])
                       : parts[2].matched ? axis.end - 1
                                          : first;
    if (first < axis.begin || last >= axis.end) return std::nullopt;
    std::vector<Index> more;
    for (Index n = first; n <= last; ++n)
      for (const Index place : places) more.push_back(place + (n - axis.begin) * stride);
    places = std::move(more);
    stride *= axis.size();
  }
  return places;
}

// Up to the next setting or the group's end. "3*v" is v three times, and nothing between two commas
// is an empty value.
std::vector<std::string> values_from(std::string::const_iterator at,
                                     std::string::const_iterator end) {
  static const std::regex form(
      R"x(\s*(?:(\d{1,2})\*)?(?:'([^']{0,99})'|"([^"]{0,99})"|([-+.\d][-+.\w]{0,99})|(?=,))\s*,?)x");
  std::vector<std::string> values;
  for (std::smatch value;
       std::regex_search(at, end, value, form, std::regex_constants::match_continuous);
       at = value[0].second)
    values.insert(values.end(), value[1].matched ? std::stoul(value[1]) : 1,
                  value.str(2) + value.str(3) + value.str(4));
  while (!values.empty() && values.back().empty()) values.pop_back();
  return values;
}

}  // namespace

std::vector<std::string> namelist_array(const std::string& text, const std::string& name,
                                        const std::vector<Range>& bounds) {
  const std::size_t size = places_of("", bounds)->size();
  std::vector<std::string> array(size);
  const std::regex setting(R"(\b)" + name + R"(\s*(?:\(([^()]{0,99})\))?\s*=)", std::regex::icase);
  for (std::sregex_iterator found(text.begin(), text.end(), setting), end; found != end; ++found) {
    const auto places = places_of(found->str(1), bounds);
    const std::vector<std::string> values = values_from((*found)[0].second, text.end());
    if (!places || values.size() > places->size()) return std::vector<std::string>(size);
    for (std::size_t n = 0; n < values.size(); ++n)
      if (!values[n].empty()) array[(*places)[n]] = values[n];
  }
  return array;
}

}  // namespace millrace::inline files
