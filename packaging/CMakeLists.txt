# The program's install rules, and the Debian packages that `make package` builds.
include(GNUInstallDirs)

install(TARGETS cedarline COMPONENT program)
install(FILES prometheus-alerts.yml grafana-dashboard.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/cedarline COMPONENT program)
install(DIRECTORY ../scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/cedarline COMPONENT program)
install(DIRECTORY ../docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT program)
# Only in the package: the services need its paths and its user.
install(FILES cedarline-directory.service cedarline-supernode.service
        DESTINATION lib/systemd/system COMPONENT program EXCLUDE_FROM_ALL)
install(FILES 30-cedarline.conf DESTINATION lib/sysctl.d COMPONENT program EXCLUDE_FROM_ALL)
install(FILES supernode.conf DESTINATION /etc/cedarline COMPONENT program EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Cedarline developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Cedarline's sign-in and call-setup network")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_ENABLE_COMPONENT_DEPENDS ON)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME cedarline)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION net)
set(CPACK_COMPONENT_PROGRAM_DESCRIPTION "The directory replica, the peer and the storm harness.")
# A replica reads the write-ahead log of etcd 3.4, and passes that version's flags.
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS
    "adduser, etcd-client, etcd-server (>= 3.4.23), etcd-server (<< 3.5)")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA conffiles postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)

get_target_property(library_abi_version cedarline_shared SOVERSION)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libcedarline${library_abi_version})
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_COMPONENT_LIBRARY_DESCRIPTION "The client library.")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libcedarline-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_COMPONENT_DEVELOPMENT_DESCRIPTION "The client library's headers and build files.")
set(CPACK_COMPONENT_DEVELOPMENT_DEPENDS library)

include(CPack)
