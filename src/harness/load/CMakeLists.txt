cedarline_add_library(cedarline_load cedarline_workload cedarline_runtime cedarline_witness
                      nlohmann_json::nlohmann_json)
