# Left alone, Asio picks its allocator by which header comes first, so that files disagree.
target_compile_definitions(messages PRIVATE ASIO_DISABLE_STD_ALIGNED_ALLOC)

if(MILLRACE_SANITIZE MATCHES "fuzzer")
  add_executable(messages_fuzzer tests/fuzz/messages_fuzzer.cpp)
  target_include_directories(messages_fuzzer PRIVATE tests/unit)
  target_link_libraries(messages_fuzzer PRIVATE messages -fsanitize=fuzzer)
endif()
