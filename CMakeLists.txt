cmake_minimum_required(VERSION 3.25)
project(cedarline VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# A new warning of an untested compiler must not stop the build.
string(REGEX MATCH "^(GNU 12|GNU 14|Clang 19)\\." tested_compiler
             "${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}")
add_compile_options(-Wall -Wextra $<$<BOOL:${tested_compiler}>:-Werror>
                    -Wno-missing-field-initializers -fno-semantic-interposition)
# GCC 12 reports false positives for these inside libstdc++ when it optimizes.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>"
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow;-Wno-array-bounds>")

# Clang reports a deprecated call inside std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

# An empty optional or an index out of range aborts at its cause. The programs have the checks too,
# because the simulations and end-to-end tests run them.
add_compile_definitions(_GLIBCXX_ASSERTIONS)

option(BUILD_TESTING "Build the tests" ON)

include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

cedarline_add_directories(src)
add_subdirectory(packaging)
if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  cedarline_add_directories(tests)
  cedarline_add_directories(bench)
endif()
