cedarline_add_program(cedarline-directory mimalloc cedarline_console cedarline_local_network
                      cedarline_replica)
