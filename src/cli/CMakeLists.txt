file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fdsm_cli ${sources})
set_target_properties(fdsm_cli PROPERTIES OUTPUT_NAME fdsm)
target_compile_definitions(fdsm_cli PRIVATE FDSM_VERSION="${PROJECT_VERSION}")
target_link_libraries(fdsm_cli PRIVATE fdsm_config CLI11::CLI11 nlohmann_json::nlohmann_json fdsm_node
                                       fdsm_client_core fdsm_paging fdsm_dump fdsm_job fdsm_launch fdsm_rehearsal)
add_dependencies(fdsm_cli fdsm-unarchive)
fdsm_unity(fdsm_cli PARTS 3)
install(TARGETS fdsm_cli)
