// Finding the files of one checkpoint of CaNS.
//
// CaNS restarts from fld_u.bin, fld_v.bin and so on, or from fld_u.h5 or fld_u.bp, as its
// `io_backend` says; before version 3, from fld.bin. If it keeps several checkpoints, they have a
// number after "fld", and those names are links to the latest. It never removes another run's
// files.
#pragma once

#include <optional>

#include "base/file.hpp"

namespace millrace::inline files {

struct CansCheckpoint {
  Path folder;
  std::string stem;        // such as "fld" or "fld_0002"
  std::string extension;   // ".bin", ".h5" or ".bp"
  bool is_joined = false;  // one file holds u, v, w and p

  // `array` is CaNS's name, such as "u" or "s_001".
  Path file_of(std::string_view array) const;
};

// The one that `path` is a file of, or the one in that folder. Nothing if it is any other file.
// Throws the cause if a folder has none, or leaves a choice.
std::optional<CansCheckpoint> cans_checkpoint_at(const Path& path);

}  // namespace millrace::inline files
