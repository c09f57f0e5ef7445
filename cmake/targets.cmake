# Adds every directory below root that has a CMakeLists.txt.
function(cedarline_add_directories root)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${root}/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Defines the library `name` from the current directory's .cpp and .proto files. The remaining
# arguments are its public dependencies. src/a/b.proto is included as "a/b.pb.h".
function(cedarline_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${generated_directory} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND sources ${stem}.cc)
  endforeach()
  if(sources)
    add_library(${name} STATIC ${sources})
    target_precompile_headers(${name} REUSE_FROM library_headers)
    set(scope PUBLIC)
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(${name} SYSTEM ${scope} ${generated_directory})
  target_link_libraries(${name} ${scope} ${ARGN})
  set_property(GLOBAL APPEND PROPERTY cedarline_libraries ${name})
endfunction()

# Builds the programs, which run each other.
add_custom_target(programs)

# Defines the program `name` from the current directory's .cpp files. The remaining arguments are
# its dependencies.
function(cedarline_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_precompile_headers(${name} REUSE_FROM library_headers)
  target_link_libraries(${name} PRIVATE ${ARGN} cedarline_cli)
  add_dependencies(programs ${name})
endfunction()

# Defines the GoogleTest program `name` from the current directory's .cpp files. The remaining
# arguments are its dependencies. A test named ExpectedFailure* shows a known issue, and must fail.
function(cedarline_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_precompile_headers(${name} REUSE_FROM test_headers)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} test_checks GTest::gmock GTest::gtest_main)
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 900)
  gtest_discover_tests(${name} TEST_FILTER -*.ExpectedFailure* ${options})
  gtest_discover_tests(${name} TEST_FILTER *.ExpectedFailure* ${options} WILL_FAIL TRUE)
endfunction()

# Defines the program mutant-bin/NAME for NAME.patch, which changes one source file. It is `target`
# with the patched copy linked ahead of the libraries, so the original object is not used.
function(cedarline_add_mutant target patch)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patch})
  cmake_path(GET patch STEM name)
  file(STRINGS ${patch} source REGEX "^--- a/")
  string(REPLACE "--- a" ${PROJECT_SOURCE_DIR} source ${source})
  add_custom_command(
    OUTPUT ${name}.cpp
    COMMAND patch --quiet --force --output=${name}.cpp ${source} ${patch}
    DEPENDS ${source} ${patch}
    VERBATIM)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cpp $<TARGET_OBJECTS:${target}>)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/mutant-bin)
  target_compile_options(${name} PRIVATE -w)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  target_link_libraries(${name} PRIVATE ${libraries} -s)
  add_dependencies(mutants ${name})
endfunction()
