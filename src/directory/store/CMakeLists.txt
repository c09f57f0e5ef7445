pkg_check_modules(rocksdb REQUIRED rocksdb)

cedarline_add_library(cedarline_store cedarline_disk)
# The package's compiler flags select C++17, so only its libraries are taken.
target_link_libraries(cedarline_store PUBLIC ${rocksdb_LINK_LIBRARIES})
