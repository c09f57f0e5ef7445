cedarline_add_test(presence_index_test cedarline_presence_client cedarline_presence_index
                   cedarline_engine)
