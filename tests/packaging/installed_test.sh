#!/bin/bash
# Installs a build outside the checkout, into a home folder or from the Debian package. Then builds a C program
# against it, with pkg-config and with find_package, and runs each on a cluster of the installed command.
# Usage: installed_test.sh home|deb BUILD
set -euo pipefail

build=$2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp -r "$(dirname "$0")/consumer" "$work"
cd "$work"

if [[ $1 == deb ]]; then
  cpack --config "$build/CPackConfig.cmake" -B package
  dpkg-deb --field package/fdsm_*.deb Depends | grep libssl
  dpkg-deb --extract package/fdsm_*.deb root
  prefix=$work/root/usr
else
  prefix=$work/home/.local
  cmake --install "$build" --prefix "$prefix"
fi

# Nothing may lead back to the build.
if grep -rIlF "$build" "$prefix" || readelf -d "$prefix/bin/fdsm" | grep -F "$build"; then
  echo "the installed files above name the build folder" >&2
  exit 1
fi

PKG_CONFIG_PATH=$(dirname "$(find "$prefix" -name fdsm.pc)")
export PKG_CONFIG_PATH
read -ra flags < <(pkg-config --cflags --libs fdsm)
cc -std=c99 -Wall -Wextra -Werror consumer/consumer.c "${flags[@]}" \
  -Wl,-rpath,"$(pkg-config --variable=libdir fdsm)" -o by-pkg-config

cmake -S consumer -B by-cmake -G Ninja -DCMAKE_PREFIX_PATH="$prefix"
cmake --build by-cmake

# A C++ project that leaves the standard to the package.
mkdir cxx
printf '#include <fdsm.hpp>\nint main() { fdsm::Block block; }\n' >cxx/main.cpp
printf '%s\n' 'cmake_minimum_required(VERSION 3.20)' 'project(cxx CXX)' 'find_package(fdsm REQUIRED)' \
  'add_executable(main main.cpp)' 'target_link_libraries(main fdsm::cxx)' >cxx/CMakeLists.txt
cmake -S cxx -B cxx/build -G Ninja -DCMAKE_PREFIX_PATH="$prefix"
cmake --build cxx/build
if c++ -std=c++17 -fsyntax-only -Wfatal-errors -I"$prefix/include" cxx/main.cpp 2>refusal; then exit 1; fi
grep -q 'needs C++20' refusal

for program in ./by-pkg-config by-cmake/consumer; do
  "$prefix/bin/fdsm" run -n 2 --size 16M -- "$program" | tee output
  grep -q 'total 42$' output
done

# A static libatomic is refused on the block, wherever it stands among the flags.
cc consumer/wide_atomic.c -l:libatomic.a "${flags[@]}" -o archive-first
cc consumer/wide_atomic.c "${flags[@]}" -l:libatomic.a -o archive-last
for program in ./archive-first ./archive-last by-cmake/wide_atomic; do
  if "$prefix/bin/fdsm" run -n 1 --size 16M -- "$program" 2>&1 | tee output; then exit 1; fi
  grep -q 'own 2 1$' output
  grep -q '16 aligned bytes' output
done
