if(MILLRACE_TESTS)
  target_link_libraries(leader_tests PRIVATE worker)
endif()
