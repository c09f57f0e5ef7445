cedarline_add_library(cedarline_witness cedarline_directory_protocol cedarline_overlay
                      cedarline_witness_protocol)
