cedarline_add_test(migration_test cedarline_directory_core cedarline_directory_migration
                   cedarline_peer_migration)
target_compile_definitions(migration_test
                           PRIVATE LOG_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/released_logs")
