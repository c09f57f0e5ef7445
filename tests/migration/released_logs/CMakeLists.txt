# See "A change of what a log command writes" in CONTRIBUTING.md.
foreach(program generate_log print_log_digests)
  add_executable(${program} EXCLUDE_FROM_ALL ${program}.cpp)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${program} PRIVATE cedarline_directory_core cedarline_store)
endforeach()
