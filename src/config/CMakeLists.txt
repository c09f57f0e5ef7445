cedarline_add_library(cedarline_config cedarline_network_protocol cedarline_runtime absl::time
                      nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
