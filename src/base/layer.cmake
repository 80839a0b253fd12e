set_source_files_properties(src/base/build.cpp PROPERTIES
                            COMPILE_DEFINITIONS MILLRACE_VERSION="${PROJECT_VERSION}")
target_link_options(base PUBLIC -Wl,--build-id=sha1)
