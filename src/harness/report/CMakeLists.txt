include(${PROJECT_SOURCE_DIR}/cmake/embed.cmake)

foreach(asset IN ITEMS report.html report.css elements.js charts.js report.js)
  cedarline_embed_text(${CMAKE_CURRENT_SOURCE_DIR}/${asset})
endforeach()
cedarline_add_library(cedarline_report cedarline_checker nlohmann_json::nlohmann_json
                      Threads::Threads)
