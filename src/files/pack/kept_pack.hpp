// The folder in which a cluster keeps a job. Each *generation* in it is a pack whose shards and
// rows have files of their own, which generations share. docs/development/formats.md has the names.
#pragma once

#include <array>

#include "files/pack/pack_index.hpp"
#include "saving/kept/kept_shard.hpp"

namespace millrace::inline files {

// A file in a target that is a folder. It tells a share from the empty point where that is mounted.
inline constexpr const char* kTargetsMark = ".millrace-target";
void mark_target(const Place& target);

// False only if the place says that it has no such file.
bool may_have(const Place& place, const std::string& name);

// The name of a generation's index.
struct GenerationName {
  Index number = 0;  // higher for a later one
  Step step;
  Index author = 0;  // tells the leader that wrote it from every other

  std::string text() const;
  static std::optional<GenerationName> parse(const std::string& name);

  // Of the empty file that says that the generation is being written.
  std::string claim() const;
  static std::optional<GenerationName> of_index_or_claim(const std::string& name);
};

// The latest first.
std::vector<GenerationName> generations_in(const FileSizes& files);

// No save can be unpacked without all its rows, so each run of them is stored twice.
std::array<std::string, 2> kept_names(const PackedRows& run);

// Whether a cluster could have written it, whole or not. Any other file is left alone.
bool is_kept_name(const std::string& name);
// For such a name. False if no generation of that step has it among its shards and rows.
bool may_be_needed_at(const std::string& name, Step step);

FileSizes files_of(const Manifest& manifest);
// Apart from the index itself.
FileSizes files_of(const PackIndex& index);

bool has_file(const FileSizes& files, const std::string& name, Index bytes);
std::vector<const ShardRecord*> shards_not_in(const FileSizes& files, const Manifest& manifest);
// What is wrong with the first of them that is not there, with its size.
std::optional<std::string> lack_of(const FileSizes& needed, const FileSizes& present);

// Nothing if that one of the run's files is missing or damaged, or cannot be read.
std::optional<Bytes> sound_rows(const Place& place, const PackedRows& run, const std::string& name);

// These throw a KeptFault, with the cause.
PackIndex read_generation(const Place& place, const std::string& name);
void require_files(const FileSizes& needed, const FileSizes& present);
Bytes read_rows(const Place& place, const PackedRows& run);

}  // namespace millrace::inline files
