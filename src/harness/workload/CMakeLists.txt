cedarline_add_library(cedarline_workload cedarline_directory_core cedarline_election
                      cedarline_emulator cedarline_history cedarline_peer)
