pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

cedarline_add_library(cedarline_monitoring cedarline_base PkgConfig::prometheus)
target_link_libraries(cedarline_monitoring PRIVATE PkgConfig::httplib)
