cedarline_add_test(presence_index_test cedarline_presence_client cedarline_presence_index
                   cedarline_engine)
# They change private state, so that the product needs no hooks for that.
set_source_files_properties(convergence_test.cpp large_pool_test.cpp partial_replication_test.cpp
                            PROPERTIES COMPILE_OPTIONS -fno-access-control)
