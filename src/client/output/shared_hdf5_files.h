// The HDF5 files that processes write together through MPI-IO. They share an UndoFile, which ends at each
// flush, when all are at a barrier. So this needs every MPI process to be a rank.
#pragma once

#include "client/interpose/loaded_object.h"

namespace fdsm::shared_hdf5_files {

/// Stands between that HDF5 and its MPI, if it has one.
void watch(const LoadedObject& hdf5);

}  // namespace fdsm::shared_hdf5_files
