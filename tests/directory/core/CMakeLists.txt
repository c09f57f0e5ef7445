cedarline_add_test(directory_core_test cedarline_directory_core cedarline_session cedarline_tunnel
                   cedarline_admin cedarline_engine)
