#include "case/case_file.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "case/key.hpp"

namespace millrace::inline cases {
namespace {

enum class Keys { all, fixed_and_effective };

void read_table(const KeyTable& table, const Section& section, Keys wanted, Case& settings) {
  for (const Need& need : table.needs) section.require(need);
  for (const Key& key : table.keys) {
    const auto entry = section.find(key.name);
    if (!entry) continue;
    const bool idle = key.effect.applies != nullptr && !key.effect.applies(settings);
    if (wanted == Keys::fixed_and_effective && (idle || key.may_change)) continue;
    if (idle)
      entry->reject(fmt::format("has an effect only {}; set that, or remove it", key.effect.when));
    key.read(*entry, settings);
  }
  if (table.complete != nullptr) table.complete(section, settings);
}

Case read_document(const toml::table& document, const Origin& origin, Keys wanted,
                   std::optional<std::string_view> last_table = {}) {
  const Entry whole(document, "", origin);
  const Section top(whole, case_schema());
  const toml::table nothing;
  Case settings;
  for (const KeyTable& table : case_tables()) {
    const std::optional<Entry> given = table.name.empty() ? whole : top.find(table.name);
    if (!given && table.required)
      fail<BadInput>("{}: the [{}] table is missing; a case needs [grid], [flow] and [time]",
                     origin.file, table.name);
    const Entry entry = given.value_or(Entry(nothing, std::string(table.name), origin));
    read_table(table, Section(entry, case_schema()), wanted, settings);
    if (table.name == last_table) break;
  }
  return settings;
}

Schema collect_names() {
  Schema schema{{""}};
  for (const KeyTable& table : case_tables()) {
    std::vector<std::string_view>& top = schema.front().keys;
    std::vector<std::string_view> names;
    for (const Key& key : table.keys) (table.name.empty() ? top : names).push_back(key.name);
    if (!table.name.empty()) {
      top.push_back(table.name);
      schema.push_back({std::string(table.name), names, table.rivals});
    }
    for (const Key& key : table.keys)
      if (!key.members.empty())
        schema.push_back({dotted(table.name, key.name), key.members, key.rival_members});
  }
  return schema;
}

// Such as "flow.viscosity (or re_bulk, or re_tau)".
std::string keys_behind(const KeyTable& table, const Setting& setting) {
  std::vector<std::string_view> names;
  for (const Key& key : table.keys)
    if (std::ranges::count(key.settings, setting.path, &Setting::path) > 0)
      names.push_back(key.name);
  std::string first = dotted(table.name, names.front());
  if (names.size() == 1) return first;
  return fmt::format("{} (or {})", first, fmt::join(names.begin() + 1, names.end(), ", or "));
}

}  // namespace

const Schema& case_schema() {
  static const Schema schema = collect_names();
  return schema;
}

Case parse_case(std::string_view text, std::string_view file_name) {
  return read_document(parse_toml(text, file_name), {file_name}, Keys::all);
}

Case parse_edited_case(std::string_view text, std::string_view original,
                       std::string_view file_name) {
  const toml::table edited = parse_toml(text, file_name), file = parse_toml(original, file_name);
  return read_document(edited, {file_name, &edited, &file}, Keys::all);
}

Grid parse_grid(std::string_view text, std::string_view original, std::string_view file_name) {
  const toml::table edited = parse_toml(text, file_name), file = parse_toml(original, file_name);
  return read_document(edited, {file_name, &edited, &file}, Keys::all, "grid").grid;
}

Case parse_begun_case(std::string_view text, std::string_view file_name) {
  return read_document(parse_toml(text, file_name), {file_name}, Keys::fixed_and_effective);
}

void override_workers(Case& settings, Index workers) {
  ResourceSettings& resources = settings.resources;
  if (workers < 1 || workers > kMostWorkers)
    fail<BadInput>("--workers must be from 1 to {}, but is {}", kMostWorkers, workers);
  if (const auto& layout = resources.layout; layout && (*layout)[0] * (*layout)[1] != workers)
    fail<BadInput>(
        "--workers {} contradicts resources.layout = [{}, {}]; leave it out, or remove the layout",
        workers, (*layout)[0], (*layout)[1]);
  resources.workers = workers;
  if (resources.min_workers) resources.min_workers = std::min(*resources.min_workers, workers);
}

void require_continuation(const Case& begun, const Case& next) {
  for (const KeyTable& table : case_tables())
    for (const Key& key : table.keys)
      for (const Setting& setting : key.settings)
        if (!key.may_change && setting.get(begun) != setting.get(next))
          fail<BadInput>(
              "{} differs from the case that this run began with. Only the end, [checkpoint], "
              "[output] and [resources] may change: put it back, or start a new run in another "
              "folder",
              keys_behind(table, setting));
}

Case continue_case(Case begun, std::string_view begun_text, const Case& next) {
  require_continuation(begun_text.empty() ? begun : parse_begun_case(begun_text, "its case"), next);
  for (const KeyTable& table : case_tables())
    for (const Key& key : table.keys)
      for (const Setting& setting : key.settings)
        if (key.may_change) setting.set(begun, setting.get(next));
  return begun;
}

}  // namespace millrace::inline cases
