cedarline_add_library(cedarline_simulator cedarline_directory_core cedarline_engine
                      cedarline_report cedarline_workload absl::cord)
