// The small JSON files in which a local cluster and a run remember themselves.
#pragma once

#include "base/file.hpp"
#include "base/json.hpp"

namespace millrace::inline local {

inline void write_versioned_json(const Path& path, Index format, Json contents) {
  contents["format"] = format;
  write_file_durably(path, bytes_of(contents.dump(2) + "\n"));
}

// Throws BadInput if the file is damaged, or of a format after `newest`.
inline Json read_versioned_json(const Path& path, Index newest) {
  Json contents = Json::parse(read_file(path), nullptr, false);
  if (!contents.is_object()) fail<BadInput>("{} is damaged", path.string());
  if (const Index format = contents.value("format", newest); format > newest)
    fail<BadInput>("{} has format {}, which needs a newer millrace", path.string(), format);
  return contents;
}

}  // namespace millrace::inline local
