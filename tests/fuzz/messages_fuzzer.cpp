// Gives each input to the frame, handshake and bundle readers. docs/development/testing.md says how
// to run it.
#include <cstdlib>

#include "messages/fuzz_targets.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace millrace;
  const ByteView input(data, size);
  if (!fuzz::frames(input) || !fuzz::handshakes(input) || !fuzz::bundle(input)) std::abort();
  return 0;
}
