cedarline_add_library(cedarline_presence_index cedarline_attachment_protocol
                      cedarline_directory_protocol cedarline_presence_protocol)
