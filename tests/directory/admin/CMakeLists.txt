find_package(OpenSSL REQUIRED)

cedarline_add_test(admin_test cedarline_admin cedarline_engine cedarline_identity cedarline_session
                   cedarline_tunnel nlohmann_json::nlohmann_json OpenSSL::Crypto)
