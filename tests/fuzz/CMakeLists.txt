# Only the fuzz preset links and runs these programs. Other presets define them for clang-tidy.
set(CEDARLINE_FUZZ_SECONDS 0 CACHE STRING "How long the test of each fuzzer runs; 0 for no tests")

get_property(libraries GLOBAL PROPERTY cedarline_libraries)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${libraries} -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  if(CEDARLINE_FUZZ_SECONDS)
    # libFuzzer writes new inputs to its first directory, and only reads the seed corpus.
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}_corpus)
    file(GLOB seed_corpus corpus/${name})
    add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=${CEDARLINE_FUZZ_SECONDS}
                                  ${name}_corpus ${seed_corpus})
  endif()
endforeach()
