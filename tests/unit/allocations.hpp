// Counts a thread's allocations. It replaces operator new, so one file of a program may include it.
#pragma once

#include <cstdlib>
#include <new>

#include "base/numbers.hpp"

inline thread_local millrace::Index allocations_on_this_thread = 0;

// The message pool takes aligned memory, so its warming up is not counted.
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  ++allocations_on_this_thread;
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void* operator new(std::size_t bytes, const std::nothrow_t&) noexcept {
  ++allocations_on_this_thread;
  return std::malloc(bytes);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
