# The programs' install rules, and the Debian packages that `make package` builds.
include(GNUInstallDirs)

install(TARGETS cedarline COMPONENT client)
install(DIRECTORY ../docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT client)
install(TARGETS cedarline-directory COMPONENT directory)
install(FILES prometheus-alerts.yml grafana-dashboard.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/cedarline COMPONENT directory)
install(TARGETS cedarline-harness COMPONENT harness)
install(DIRECTORY ../scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/cedarline COMPONENT harness)
install(TARGETS cedarline-sip-gateway COMPONENT gateway)
install(FILES ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT suite)
# Only in the packages: the services need their paths and their users.
install(FILES cedarline-directory.service
        DESTINATION lib/systemd/system COMPONENT directory EXCLUDE_FROM_ALL)
install(FILES cedarline-supernode.service
        DESTINATION lib/systemd/system COMPONENT client EXCLUDE_FROM_ALL)
install(FILES cedarline-sip-gateway.service
        DESTINATION lib/systemd/system COMPONENT gateway EXCLUDE_FROM_ALL)
install(FILES 30-cedarline.conf DESTINATION lib/sysctl.d COMPONENT client EXCLUDE_FROM_ALL)
install(FILES supernode.conf DESTINATION /etc/cedarline COMPONENT client EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Cedarline developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Cedarline's sign-in and call-setup network")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_ENABLE_COMPONENT_DEPENDS ON)

set(CPACK_DEBIAN_PACKAGE_SECTION net)

foreach(component IN ITEMS client directory harness)
  string(TOUPPER ${component} prefix)
  set(CPACK_DEBIAN_${prefix}_PACKAGE_NAME cedarline-${component})
  # Until 0.3, the package cedarline held their files.
  set(CPACK_DEBIAN_${prefix}_PACKAGE_BREAKS "cedarline (<< 0.3)")
  set(CPACK_DEBIAN_${prefix}_PACKAGE_REPLACES "cedarline (<< 0.3)")
  file(GLOB CPACK_DEBIAN_${prefix}_PACKAGE_CONTROL_EXTRA debian/${component}/*)
endforeach()

set(CPACK_COMPONENT_CLIENT_DESCRIPTION "The peer, `status` and `probe`.")
# They are loaded on demand, so dpkg-shlibdeps cannot find them.
set(loaded_libraries "libasound2, libsndfile1")
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "adduser, ${loaded_libraries}")

set(CPACK_COMPONENT_DIRECTORY_DESCRIPTION "The directory replica and the operator's commands.")
set(CPACK_COMPONENT_DIRECTORY_DEPENDS client)
# A replica reads the write-ahead log of etcd 3.4 and 3.5, and passes their flags.
set(CPACK_DEBIAN_DIRECTORY_PACKAGE_DEPENDS
    "adduser, etcd-client, etcd-server (>= 3.4.23), etcd-server (<< 3.6)")

set(CPACK_COMPONENT_HARNESS_DESCRIPTION "The storm harness, the simulator and the checker.")
set(CPACK_COMPONENT_HARNESS_DEPENDS directory)

set(CPACK_DEBIAN_GATEWAY_PACKAGE_NAME cedarline-sip-gateway)
set(CPACK_COMPONENT_GATEWAY_DESCRIPTION "The gateway for SIP phones and trunks.")
set(CPACK_COMPONENT_GATEWAY_DEPENDS client)
set(CPACK_DEBIAN_GATEWAY_PACKAGE_DEPENDS adduser)
file(GLOB CPACK_DEBIAN_GATEWAY_PACKAGE_CONTROL_EXTRA debian/gateway/*)

set(CPACK_DEBIAN_SUITE_PACKAGE_NAME cedarline)
set(CPACK_COMPONENT_SUITE_DESCRIPTION "The client, the directory and the harness.")
set(CPACK_COMPONENT_SUITE_DEPENDS client directory harness)

get_target_property(library_abi_version cedarline_shared SOVERSION)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libcedarline${library_abi_version})
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_DEPENDS "${loaded_libraries}")
set(CPACK_COMPONENT_LIBRARY_DESCRIPTION "The client library.")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

get_target_property(c_library_abi_version cedarline_c_shared SOVERSION)
set(CPACK_DEBIAN_C_LIBRARY_PACKAGE_NAME libcedarline-c${c_library_abi_version})
set(CPACK_DEBIAN_C_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_C_LIBRARY_PACKAGE_DEPENDS "${loaded_libraries}")
set(CPACK_COMPONENT_C_LIBRARY_DESCRIPTION "The client library's C interface.")

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libcedarline-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_COMPONENT_DEVELOPMENT_DESCRIPTION "The client library's headers and build files.")
set(CPACK_COMPONENT_DEVELOPMENT_DEPENDS library c_library)

include(CPack)
