find_package(OpenSSL REQUIRED)
cedarline_add_library(cedarline_supervisor cedarline_directory_migration cedarline_etcd
                      cedarline_transfer
                      nlohmann_json::nlohmann_json OpenSSL::SSL spdlog::spdlog)
