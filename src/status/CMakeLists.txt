cedarline_add_library(cedarline_status cedarline_directory_protocol cedarline_runtime
                      nlohmann_json::nlohmann_json)
