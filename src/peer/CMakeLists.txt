cedarline_add_library(cedarline_peer cedarline_api cedarline_attachment cedarline_inbox cedarline_call
                      cedarline_network_updater cedarline_presence_client cedarline_session
                      cedarline_supernode cedarline_takeover cedarline_telemetry
                      cedarline_witness_client)
