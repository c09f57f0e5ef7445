pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

cedarline_add_library(cedarline_monitoring cedarline_runtime PkgConfig::prometheus)
