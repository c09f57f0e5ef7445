add_executable(bench_witness main.cpp)
target_include_directories(bench_witness PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_witness PRIVATE cedarline_witness fmt::fmt)
