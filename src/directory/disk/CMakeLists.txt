pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

cedarline_add_library(cedarline_disk cedarline_recovery cedarline_runtime PkgConfig::isal)
