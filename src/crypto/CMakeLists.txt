pkg_check_modules(argon2 REQUIRED IMPORTED_TARGET GLOBAL libargon2)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
cedarline_add_library(cedarline_crypto cedarline_wire PkgConfig::argon2 PkgConfig::sodium
                      PkgConfig::utf8proc)
