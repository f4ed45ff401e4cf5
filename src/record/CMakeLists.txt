file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fdsm_record STATIC ${sources})
target_link_libraries(fdsm_record PUBLIC Boost::headers tl::expected)
