cedarline_add_test(client_test cedarline_client)
set_source_files_properties(
  binary_interface_test.cpp PROPERTIES COMPILE_DEFINITIONS
  CEDARLINE_SOVERSION="$<TARGET_PROPERTY:cedarline_shared,SOVERSION>")

# Compiled here too, so that the project's warnings and linters cover it.
add_library(echo_service OBJECT ${PROJECT_SOURCE_DIR}/examples/echo_service.cpp)
target_include_directories(echo_service PRIVATE ${PROJECT_SOURCE_DIR}/include)

add_executable(frame_client frame_client/main.cpp)
target_include_directories(frame_client PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(frame_client PRIVATE cedarline_shared)
set_target_properties(frame_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                              ${PROJECT_BINARY_DIR}/test-bin)
