cedarline_add_library(cedarline_client cedarline_audio cedarline_config cedarline_peer)

# libcedarline.so is the same code, and exports only the API of include/cedarline.
add_library(cedarline_shared SHARED $<TARGET_OBJECTS:cedarline_client>
                                    $<TARGET_OBJECTS:cedarline_api> $<TARGET_OBJECTS:cedarline_base>)
target_link_libraries(cedarline_shared PRIVATE cedarline_client)
target_link_options(cedarline_shared PRIVATE LINKER:--as-needed LINKER:--gc-sections
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(cedarline_shared INTERFACE cxx_std_20)
set_target_properties(
  cedarline_shared
  PROPERTIES OUTPUT_NAME cedarline
             EXPORT_NAME cedarline
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
             LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/cedarline)
# The source interface is stable within a major version, the binary one within a minor version.
write_basic_package_version_file(cedarline-config-version.cmake COMPATIBILITY SameMajorVersion)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE relative_prefix)
configure_file(cedarline.pc.in cedarline.pc @ONLY)

install(TARGETS cedarline_shared EXPORT cedarline
        LIBRARY COMPONENT library NAMELINK_COMPONENT development
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/cedarline TYPE INCLUDE COMPONENT development)
install(EXPORT cedarline FILE cedarline-config.cmake NAMESPACE cedarline::
        DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cedarline-config-version.cmake
        DESTINATION ${package_directory} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cedarline.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
