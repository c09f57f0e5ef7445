find_package(OpenSSL REQUIRED)

cedarline_add_library(cedarline_replica cedarline_config cedarline_directory_core
                      cedarline_monitoring)
target_link_libraries(cedarline_replica PRIVATE cedarline_status cedarline_supervisor OpenSSL::Crypto)
