cedarline_add_library(cedarline_network_updater cedarline_directory_protocol
                      cedarline_network_protocol cedarline_peer_migration)
