find_package(simdjson REQUIRED)

cedarline_add_library(cedarline_history cedarline_api cedarline_scenario)
target_link_libraries(cedarline_history PRIVATE nlohmann_json::nlohmann_json PkgConfig::zstd
                                                simdjson::simdjson)
