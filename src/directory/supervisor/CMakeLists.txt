cedarline_add_library(cedarline_supervisor cedarline_etcd cedarline_transfer
                      nlohmann_json::nlohmann_json spdlog::spdlog)
