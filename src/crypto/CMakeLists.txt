pkg_check_modules(argon2 REQUIRED IMPORTED_TARGET GLOBAL libargon2)
cedarline_add_library(cedarline_crypto cedarline_wire PkgConfig::argon2 PkgConfig::sodium)
