set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

add_executable(faulty_disk faulty_disk.cpp)
target_include_directories(faulty_disk PRIVATE ${PROJECT_SOURCE_DIR}/src)

add_executable(erase_account erase_account.cpp)
target_link_libraries(erase_account PRIVATE cedarline_store)
