#include "base/build.hpp"

#include <link.h>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {
namespace {

constexpr std::size_t kHashBytes = 6;

// Copies the start of the linker's build-id note. The first object visited is the program.
int read_build_note(dl_phdr_info* object, std::size_t /*size*/, void* hash) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as integers
    const auto* at = reinterpret_cast<const std::uint8_t*>(object->dlpi_addr + segment.p_vaddr);
    for (const auto* end = at + segment.p_memsz; at < end;) {
      const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(at);
      const auto* contents = at + sizeof *note + round_up(note->n_namesz, 4);
      if (note->n_type == NT_GNU_BUILD_ID)
        *static_cast<std::string*>(hash) = to_hex({contents, kHashBytes});
      at = contents + round_up(note->n_descsz, 4);
    }
  }
  return 1;
}

}  // namespace

std::string version() { return MILLRACE_VERSION; }

const std::string& build_id() {
  static const std::string id = [] {
    std::string hash;
    ::dl_iterate_phdr(read_build_note, &hash);
    return version() + "+" + hash;
  }();
  return id;
}

}  // namespace millrace::inline base
