find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

cedarline_add_library(cedarline_replica cedarline_config cedarline_directory_core
                      cedarline_monitoring)
target_link_libraries(cedarline_replica PRIVATE cedarline_directory_migration cedarline_status
                      cedarline_supervisor OpenSSL::Crypto PkgConfig::httplib)
