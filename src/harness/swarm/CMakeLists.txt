cedarline_add_library(cedarline_swarm cedarline_config cedarline_heap cedarline_replica
                      cedarline_report cedarline_runtime cedarline_workload)
