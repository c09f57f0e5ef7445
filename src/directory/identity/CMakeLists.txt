find_package(OpenSSL REQUIRED)
pkg_check_modules(jwt REQUIRED IMPORTED_TARGET libjwt)

cedarline_add_library(cedarline_identity cedarline_directory_core)
target_link_libraries(cedarline_identity PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto
                      PkgConfig::jwt)
