pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++)
find_program(grpc_plugin grpc_cpp_plugin REQUIRED)

cedarline_add_library(cedarline_rpc cedarline_recovery cedarline_runtime PkgConfig::grpc
                      absl::synchronization)
target_compile_definitions(cedarline_rpc PUBLIC GRPC_USE_PROTO_LITE)
target_link_options(cedarline_rpc INTERFACE LINKER:--undefined=cedarline_link_monotonic_wait)

foreach(name control etcd)
  set(schema directory/rpc/${name}.proto)
  set(stem ${PROJECT_BINARY_DIR}/generated/directory/rpc/${name}.grpc.pb)
  add_custom_command(
    OUTPUT ${stem}.cc ${stem}.h
    COMMAND protobuf::protoc --plugin=protoc-gen-grpc=${grpc_plugin}
            --grpc_out=${PROJECT_BINARY_DIR}/generated ${schema}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
  target_sources(cedarline_rpc PRIVATE ${stem}.cc)
endforeach()
