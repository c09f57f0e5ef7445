cedarline_add_library(cedarline_session cedarline_attachment cedarline_overlay cedarline_directory_protocol
                      cedarline_peer_migration)
