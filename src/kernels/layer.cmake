set_source_files_properties(src/kernels/coding/exact_coding.cpp src/kernels/coding/ghost_coding.cpp
                            src/kernels/coding/ghost_recall.cpp src/kernels/coding/rice_coding.cpp
                            PROPERTIES COMPILE_OPTIONS -O3)
# Otherwise GCC rounds some of the weights to float anew for each vector. No bit depends on it.
set_source_files_properties(src/kernels/flow/momentum.cpp PROPERTIES COMPILE_OPTIONS
                            -fno-trapping-math)
