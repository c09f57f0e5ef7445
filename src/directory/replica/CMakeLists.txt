find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

cedarline_add_library(cedarline_replica cedarline_config cedarline_directory_core)
target_link_libraries(cedarline_replica PRIVATE cedarline_supervisor OpenSSL::Crypto
                                                PkgConfig::httplib PkgConfig::prometheus)
