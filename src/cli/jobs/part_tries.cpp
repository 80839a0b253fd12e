#include "cli/jobs/part_tries.hpp"

#include <fcntl.h>

#include "base/error.hpp"

namespace millrace::inline cli {

void try_part(const Path& folder, const Part& part, const std::function<void(Try)>& work) {
  if (part.count == 1) return work(Try::first);
  const Path note = folder / (".tried-" + part.name());
  const Try turn = std::filesystem::exists(note) ? Try::repeat : Try::first;
  File(note, O_WRONLY | O_CREAT).sync();
  try {
    work(turn);
  } catch (const BadInput&) {
    if (turn == Try::first) std::filesystem::remove(note);
    throw;
  }
  std::filesystem::remove(note);
}

}  // namespace millrace::inline cli
