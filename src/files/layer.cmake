find_library(HDF5_HIGH_LEVEL NAMES hdf5_serial_hl hdf5_hl REQUIRED)
pkg_check_modules(lzf REQUIRED IMPORTED_TARGET liblzf)
target_link_libraries(files PRIVATE ${HDF5_HIGH_LEVEL} PkgConfig::lzf)

# The report's page and script are compiled in.
set(page_folder ${CMAKE_SOURCE_DIR}/src/files/report/page)
file(READ ${page_folder}/plots.js PLOT_SCRIPT)
file(READ ${page_folder}/report.html REPORT_PAGE)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_folder}/plots.js
                                       ${page_folder}/report.html)
configure_file(${page_folder}/page_text.hpp.in generated/files/page_text.hpp @ONLY)
target_include_directories(files PRIVATE ${CMAKE_BINARY_DIR}/generated)
