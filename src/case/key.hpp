// What is known about each key of a case file. The table in keys.cpp drives parsing, the refusal of
// unknown and idle keys, --set, what a begun job may change, and the case's JSON form.
#pragma once

#include <string_view>
#include <vector>

#include "base/json.hpp"
#include "case/case.hpp"
#include "case/section.hpp"

namespace millrace::inline cases {

// The JSON forms of the members that are not plain numbers, text or lists.
MILLRACE_HAS_JSON(StartKind);
MILLRACE_HAS_JSON(Oscillation);
MILLRACE_HAS_JSON(ScalarSettings);

// A member of Case, which is stored in JSON under its dotted path.
struct Setting {
  std::string_view path;
  Json (*get)(const Case&);
  void (*set)(Case&, const Json&);
  // As KeyTable::since_version, for one setting that is stored only where it is not the default.
  std::optional<Index> since_version;
};

#define MILLRACE_SETTING(member)                                                        \
  Setting {                                                                             \
#member, [](const Case& settings) { return Json(settings.member); },                  \
        [](Case& settings, const Json& json) { json.get_to(settings.member); } \
  }

// When a key has an effect. Given at any other time, it is refused.
struct Effect {
  bool (*applies)(const Case&) = nullptr;  // sees the keys that come before it in the table
  std::string_view when;                   // completes "has an effect only ..."
};

struct Key {
  std::string_view name;
  std::vector<Setting> settings;  // those that depend on it
  void (*read)(const Entry&, Case&) = nullptr;
  bool may_change = false;  // once the job has begun
  Effect effect;
  // Of each table, if its value is a table or a list of them. Read each as a Section.
  std::vector<std::string_view> members;
  Rivals rival_members;
};

struct KeyTable {
  std::string_view name;  // empty for the keys at the top, before any table
  bool required = false;
  std::vector<Need> needs;
  Rivals rivals;
  std::vector<Key> keys;                              // read in this order
  std::vector<Setting> derived;                       // by `complete`, from the other settings
  void (*complete)(const Section&, Case&) = nullptr;  // called after the keys are read
  // If set, the table is stored only where it is used, and the stored case then has at least this
  // version. So other cases keep their form, and an earlier release refuses this one.
  std::optional<Index> since_version;
};

// In the order in which they are read.
const std::vector<KeyTable>& case_tables();

// The names in those tables.
const Schema& case_schema();

}  // namespace millrace::inline cases
