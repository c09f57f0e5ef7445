find_package(CLI11 REQUIRED GLOBAL)
find_package(mimalloc REQUIRED GLOBAL)

cedarline_add_library(cedarline_cli cedarline_runtime CLI11::CLI11)
target_compile_definitions(cedarline_cli PRIVATE CEDARLINE_VERSION="${PROJECT_VERSION}")
