# At -O2, GCC does not vectorise loops whose lengths it does not know.
set_source_files_properties(src/analysis/sampling/local_sampler.cpp PROPERTIES COMPILE_OPTIONS -O3)
