cedarline_add_library(cedarline_directory_core cedarline_call_protocol cedarline_directory_protocol
                      cedarline_network_protocol cedarline_witness_protocol)
