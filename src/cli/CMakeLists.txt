find_package(CLI11 REQUIRED GLOBAL)
find_package(mimalloc REQUIRED GLOBAL)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cedarline ${sources})
target_compile_definitions(cedarline PRIVATE CEDARLINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(
  cedarline
  PRIVATE CLI11::CLI11
          mimalloc
          cedarline_console
          cedarline_local_network
          cedarline_simulator
          cedarline_base
          cedarline_load
          cedarline_probe
          cedarline_report
          cedarline_swarm
          cedarline_replica
)
