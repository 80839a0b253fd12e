// Gives each input to the readers of control messages. docs/development/testing.md says how to run
// it.
#include <cstdlib>

#include "solver/fuzz_targets.hpp"

// Puts valid messages into the corpus folder, which is the first argument.
extern "C" int LLVMFuzzerInitialize(const int* count, char*** arguments) {
  using namespace millrace;
  if (*count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  for (const Bytes& seed : fuzz::valid_control_messages())
    write_file_durably(Path((*arguments)[1]) / fmt::format("valid-{}", seed.size()), seed);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (!millrace::fuzz::control_messages({data, size})) std::abort();
  return 0;
}
