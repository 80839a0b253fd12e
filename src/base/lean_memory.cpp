#include "base/lean_memory.hpp"

#include <malloc.h>
#include <sys/prctl.h>

namespace millrace::inline base {

void return_freed_blocks() { ::mallopt(M_MMAP_THRESHOLD, 128 << 10); }

void return_free_pages() { ::malloc_trim(0); }

void reserve_little_address_space() { ::mallopt(M_ARENA_MAX, 1); }

void run_in_small_pages(const std::function<void()>& work) {
  // Children inherit the setting, so it must be put back.
  struct Setting {
    ~Setting() { ::prctl(PR_SET_THP_DISABLE, before, 0L, 0L, 0L); }
    long before = ::prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L);
  } const setting;
  ::prctl(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L);
  work();
  return_free_pages();
}

}  // namespace millrace::inline base
