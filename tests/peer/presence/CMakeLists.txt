cedarline_add_test(presence_client_test cedarline_peer cedarline_directory_core cedarline_engine
                   cedarline_config cedarline_admin)
