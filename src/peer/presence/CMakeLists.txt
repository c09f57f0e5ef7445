cedarline_add_library(cedarline_presence_client cedarline_directory_protocol
                      cedarline_peer_migration cedarline_presence_protocol)
