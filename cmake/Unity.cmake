option(FDSM_UNITY "Compile the sources of a folder together, where their headers cost more than they do" ON)

# fdsm_unity(TARGET [PARTS count])
#
# Compiles each folder of the target's sources as one file, or as so many. Those files share one anonymous namespace.
function(fdsm_unity target)
  cmake_parse_arguments(unity "" PARTS "" PARTS 1 ${ARGN})
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${FDSM_UNITY} UNITY_BUILD_MODE GROUP)
  # GCC takes the included sources for headers, where a type with no linkage would be a mistake.
  target_compile_options(${target} PRIVATE $<$<AND:$<BOOL:${FDSM_UNITY}>,$<CXX_COMPILER_ID:GNU>>:-Wno-subobject-linkage>)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source NORMALIZE OUTPUT_VARIABLE path)
    cmake_path(GET path PARENT_PATH folder)
    cmake_path(GET folder FILENAME folder)
    # By the name, so that a new file moves no other.
    cmake_path(GET path FILENAME name)
    string(MD5 digest ${name})
    string(SUBSTRING ${digest} 0 6 digest)
    math(EXPR part "0x${digest} % ${unity_PARTS}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${part})
  endforeach()
endfunction()
