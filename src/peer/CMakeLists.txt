cedarline_add_library(cedarline_peer cedarline_attachment cedarline_call cedarline_presence_client
                      cedarline_network_updater cedarline_session cedarline_supernode cedarline_takeover
                      cedarline_telemetry cedarline_witness_client)
