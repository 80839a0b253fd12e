set_source_files_properties(src/kernels/coding/ghost_coding.cpp PROPERTIES COMPILE_OPTIONS -O3)
