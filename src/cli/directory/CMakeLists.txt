cedarline_add_program(cedarline-directory mimalloc absl::time cedarline_admin cedarline_console
                      cedarline_identity cedarline_local_network
                      cedarline_replica cedarline_status)
