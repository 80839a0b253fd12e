# So that its loops over cells use vectors. No bit depends on it.
set_source_files_properties(src/stepping/split_fields.cpp PROPERTIES COMPILE_OPTIONS -O3)
