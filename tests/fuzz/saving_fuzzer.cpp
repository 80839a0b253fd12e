// The input's first byte chooses the reader. docs/development/testing.md says how to run it.
#include <cstdlib>

#include "saving/fuzz_targets.hpp"

namespace {

const millrace::storage::SavingFuzzTargets& targets() {
  static const millrace::storage::SavingFuzzTargets instance;
  return instance;
}

}  // namespace

// Puts a valid input for each reader into the corpus folder, which is the first argument.
extern "C" int LLVMFuzzerInitialize(const int* count, char*** arguments) {
  using namespace millrace;
  if (*count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  const ByteView shard = targets().valid_shard();
  std::uint8_t reader = 0;
  for (Bytes seed :
       {targets().valid_manifest(), targets().valid_request(), Bytes(shard.begin(), shard.end())}) {
    seed.insert(seed.begin(), reader);
    write_file_durably(Path((*arguments)[1]) / fmt::format("valid-{}", reader++), seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const millrace::ByteView input(data + 1, size - 1);
  const bool holds = data[0] == 0   ? targets().manifest(input)
                     : data[0] == 1 ? targets().request(input)
                                    : targets().shard(input);
  if (!holds) std::abort();
  return 0;
}
