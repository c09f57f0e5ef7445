cedarline_add_test(session_test cedarline_directory_core cedarline_session cedarline_tunnel
                   cedarline_engine)
