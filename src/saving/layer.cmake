if(MILLRACE_TESTS)
  target_include_directories(saving_benchmark PRIVATE tests/unit)
endif()

if(MILLRACE_SANITIZE MATCHES "fuzzer")
  add_executable(saving_fuzzer tests/fuzz/saving_fuzzer.cpp)
  target_include_directories(saving_fuzzer PRIVATE tests/unit)
  target_link_libraries(saving_fuzzer PRIVATE saving -fsanitize=fuzzer)
endif()
