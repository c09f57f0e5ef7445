cedarline_add_test(supernode_roster_test cedarline_supernode_roster cedarline_witness_client
                   cedarline_engine)
