cedarline_add_test(client_test cedarline_client)
set_source_files_properties(
  binary_interface_test.cpp PROPERTIES COMPILE_DEFINITIONS
  CEDARLINE_SOVERSION="$<TARGET_PROPERTY:cedarline_shared,SOVERSION>")

# Compiled here too, so that the project's warnings and linters cover it.
add_library(echo_service OBJECT ${PROJECT_SOURCE_DIR}/examples/echo_service.cpp)
target_include_directories(echo_service PRIVATE ${PROJECT_SOURCE_DIR}/include)

foreach(program IN ITEMS frame_client pcm_client)
  add_executable(${program} ${program}/main.cpp)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${program} PRIVATE cedarline_shared)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                              ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
