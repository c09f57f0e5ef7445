cedarline_add_library(cedarline_config cedarline_network_protocol cedarline_runtime absl::time
                      tomlplusplus::tomlplusplus)
