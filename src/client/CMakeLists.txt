cedarline_add_library(cedarline_client cedarline_audio cedarline_config cedarline_monitoring
                      cedarline_peer)
set_source_files_properties(c_interface.cpp PROPERTIES COMPILE_DEFINITIONS
                                                       CEDARLINE_VERSION="${PROJECT_VERSION}")

# Defines lib`name`.so from the same code. The remaining arguments are its version scripts.
function(cedarline_add_shared_library target name version abi_version)
  add_library(${target} SHARED $<TARGET_OBJECTS:cedarline_client> $<TARGET_OBJECTS:cedarline_api>
                               $<TARGET_OBJECTS:cedarline_base>)
  list(TRANSFORM ARGN PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/ OUTPUT_VARIABLE scripts)
  list(TRANSFORM scripts PREPEND LINKER:--version-script= OUTPUT_VARIABLE script_options)
  target_link_libraries(${target} PRIVATE cedarline_client)
  target_link_options(${target} PRIVATE LINKER:--as-needed LINKER:--gc-sections ${script_options})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${name} EXPORT_NAME ${name}
                        VERSION ${version} SOVERSION ${abi_version} LINK_DEPENDS "${scripts}")
endfunction()

# The C++ types change with each minor version, and this soname with them.
cedarline_add_shared_library(cedarline_shared cedarline ${PROJECT_VERSION}
                             ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR} c_exports.map exports.map)
target_compile_features(cedarline_shared INTERFACE cxx_std_20)
# This one has only the C interface, so its soname stays.
cedarline_add_shared_library(cedarline_c_shared cedarline-c 1.${PROJECT_VERSION} 1 c_exports.map)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/cedarline)
# The source interface is stable within a major version, the binary one within a minor version.
write_basic_package_version_file(cedarline-config-version.cmake COMPATIBILITY SameMajorVersion)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE relative_prefix)
foreach(name IN ITEMS cedarline cedarline-c)
  configure_file(cedarline.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
endforeach()

install(TARGETS cedarline_shared EXPORT cedarline
        LIBRARY COMPONENT library NAMELINK_COMPONENT development
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS cedarline_c_shared EXPORT cedarline
        LIBRARY COMPONENT c_library NAMELINK_COMPONENT development
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/cedarline TYPE INCLUDE COMPONENT development)
install(EXPORT cedarline FILE cedarline-config.cmake NAMESPACE cedarline::
        DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cedarline-config-version.cmake
        DESTINATION ${package_directory} COMPONENT development)
