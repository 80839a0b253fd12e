// Advisory locks, which last until their file is closed. Parallel file systems are often mounted
// without any, and there every lock is granted.
#pragma once

#include "base/file.hpp"

namespace millrace::inline base {

enum class Lock { shared, exclusive };

// False if another holder is in the way.
bool try_lock(const File& file, Lock kind);
void wait_for_lock(const File& file, Lock kind);
void unlock(const File& file);

bool has_locks(const Path& folder);

}  // namespace millrace::inline base
