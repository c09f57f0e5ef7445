# Targets whose precompiled headers the others reuse. They list only system headers, so a change to
# the project never rebuilds them.
set(common_headers
    <algorithm> <array> <atomic> <chrono> <cmath> <deque> <filesystem> <functional> <list> <map>
    <memory> <mutex> <numeric> <optional> <ranges> <set> <span> <string> <thread> <variant> <vector>
    <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/container/inlined_vector.h> <fmt/format.h> <google/protobuf/extension_set.h>
    <google/protobuf/generated_message_util.h> <google/protobuf/io/coded_stream.h>
    <google/protobuf/repeated_field.h> <tl/expected.hpp>)

function(cedarline_add_precompiled_headers name)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/${name}.cpp CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/generated/${name}.cpp)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

# GCC rejects a precompiled header unless each macro that it reads has the same value in its user.
add_compile_options(-fPIC -pthread $<$<CXX_COMPILER_ID:GNU>:-fpch-preprocess>)
add_compile_definitions(FMT_SHARED PROTOBUF_USE_DLLS GTEST_HAS_PTHREAD=1)

cedarline_add_precompiled_headers(library_headers)
if(BUILD_TESTING)
  cedarline_add_precompiled_headers(test_headers <gmock/gmock.h> <gtest/gtest.h>)
endif()
