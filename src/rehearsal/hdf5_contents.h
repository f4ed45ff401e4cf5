// What an HDF5 or NetCDF-4 file holds. Its bytes also have times, and a layout that each reopening changes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace fdsm::rehearsal {

/// A digest for each dataset and attribute, by words such as "dataset /sea". Empty if it is no such file, if
/// it has data that cannot be read, or if the machine has no HDF5 library.
[[nodiscard]] std::optional<std::map<std::string, std::uint64_t>> hdf5_contents(
    const std::filesystem::path& file);

}  // namespace fdsm::rehearsal
