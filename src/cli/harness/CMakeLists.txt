cedarline_add_program(cedarline-harness mimalloc cedarline_load cedarline_report cedarline_simulator
                      cedarline_swarm)
