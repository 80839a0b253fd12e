// The files by which an administrator tells a coordinator, before it starts, what its data folder
// is.
#pragma once

#include <optional>
#include <string>

#include "base/file.hpp"

namespace millrace::coordinator {

struct Declaration {
  bool is_restored = false;  // the folder, perhaps as a snapshot of its volume
  bool is_source = false;    // the cluster goes on from its records
};

// Says that the folder has been restored, and that the cluster goes on from the records of
// `source`.
void declare_restore(const Path& data_folder, const std::string& source);
// Also of the file `sole-survivor`. `name` is that of the folder's coordinator.
std::optional<Declaration> read_declaration(const Path& data_folder, const std::string& name);
void remove_declaration(const Path& data_folder);

}  // namespace millrace::coordinator
