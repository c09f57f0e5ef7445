cedarline_add_library(cedarline_supernode cedarline_election cedarline_supernode_host
                      cedarline_presence_index cedarline_relay cedarline_supernode_roster
                      cedarline_tunnel cedarline_uplink)
