pkg_check_modules(sip REQUIRED IMPORTED_TARGET GLOBAL sofia-sip-ua spandsp)
cedarline_add_library(cedarline_sip cedarline_client cedarline_directory_protocol absl::strings
                      PkgConfig::sip)
