#include "cli/jobs/part_tries.hpp"

#include <fcntl.h>

#include "base/error.hpp"

namespace millrace::inline cli {

void try_part(const Path& folder, const Part& part, const std::function<void(Try)>& work) {
  if (part.count == 1) return work({});
  const Path note = folder / (".tried-" + part.name());
  Try turn{.is_repeat = std::filesystem::exists(note),
           .folder = checksum(bytes_of(std::filesystem::canonical(folder).string()))};
  for (const auto& entry : std::filesystem::directory_iterator(folder))
    if (!entry.path().filename().string().starts_with('.')) turn.finds_files = true;
  File(note, O_WRONLY | O_CREAT).sync();
  try {
    work(turn);
  } catch (const BadInput&) {
    if (!turn.is_repeat) std::filesystem::remove(note);
    throw;
  }
  std::filesystem::remove(note);
}

}  // namespace millrace::inline cli
