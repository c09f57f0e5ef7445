set(cli_directory ${PROJECT_SOURCE_DIR}/src/cli/harness)
add_executable(bench_presence main.cpp ${cli_directory}/scenario_arguments.cpp
                              ${cli_directory}/simulate_command.cpp)
target_link_libraries(bench_presence PRIVATE mimalloc cedarline_cli cedarline_report
                                             cedarline_simulator)
