# So that its loops over cells use vectors. No bit depends on it.
set_source_files_properties(src/physics/eddies.cpp PROPERTIES COMPILE_OPTIONS -O3)
