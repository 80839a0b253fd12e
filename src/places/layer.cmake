find_package(Boost REQUIRED)
find_package(CURL 7.88 REQUIRED)
target_link_libraries(places PRIVATE Boost::headers CURL::libcurl OpenSSL::Crypto)
