find_package(Boost REQUIRED)
target_link_libraries(places PRIVATE Boost::headers CURL::libcurl OpenSSL::Crypto)
