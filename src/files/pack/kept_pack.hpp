// The folder in which a cluster keeps a job. Each *generation* in it is a pack whose shards and
// rows have files of their own, which generations share. docs/formats.md has the names.
#pragma once

#include "files/pack/pack_index.hpp"
#include "saving/kept/kept_shard.hpp"

namespace millrace::inline files {

// The name of a generation's index.
struct GenerationName {
  Index number = 0;  // higher for a later one
  Step step;
  Index author = 0;  // tells the leader that wrote it from every other

  std::string text() const;
  static std::optional<GenerationName> parse(const std::string& name);
};

// The latest first.
std::vector<GenerationName> generations_in(const FileSizes& files);

std::string kept_name(const PackedRows& run);

// Whether a cluster could have written it, whole or not. Any other file is left alone.
bool is_kept_name(const std::string& name);

// Apart from the index itself.
FileSizes files_of(const PackIndex& index);

bool has_file(const FileSizes& files, const std::string& name, Index bytes);

// These throw KeptDamage, with the cause.
PackIndex read_generation(const Place& place, const std::string& name);
void require_files(const PackIndex& index, const FileSizes& present);
Bytes read_rows(const Place& place, const PackedRows& run);

}  // namespace millrace::inline files
