cmake_minimum_required(VERSION 3.25)
project(millrace VERSION 0.6.0 LANGUAGES C CXX)

include(cmake/Compiler.cmake)
include(cmake/Libraries.cmake)
include(cmake/Layer.cmake)

# The layers, lowest first. Each is a folder under src/, and may include only the layers it names
# and theirs; scripts/check_layers.py holds the sources to this list.
layer(base fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json PkgConfig::xxhash hwy::hwy
      quadmath Threads::Threads OpenSSL::Crypto)
layer(grid base)
layer(case grid tomlplusplus::tomlplusplus)
layer(kernels grid Eigen3::Eigen)
layer(messages grid OpenSSL::SSL ${IPSEC_MB})
layer(pressure kernels messages)
layer(physics case)
layer(stepping physics pressure)
layer(analysis stepping)
layer(planning analysis)
layer(places base)
layer(saving messages planning places PkgConfig::isal)
layer(cluster/protocol planning saving CURL::libcurl)
layer(files analysis protocol PkgConfig::hdf5)
layer(solver analysis protocol)
layer(cluster/worker protocol)
layer(cluster/leader protocol)
layer(cluster/coordinator leader files OpenSSL::SSL prometheus-cpp::core)
layer(cluster/client protocol files OpenSSL::SSL)
layer(cluster/local client coordinator)
layer(cli local solver worker CLI11::CLI11)

add_executable(millrace src/main.cpp)
target_link_libraries(millrace PRIVATE cli)
