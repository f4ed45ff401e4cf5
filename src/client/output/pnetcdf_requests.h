// A checkpoint ends PnetCDF's requests, and the program still holds their numbers. PnetCDF gives those out
// again, so from then on each of the program's waits on that file stands for all its requests.
#pragma once

namespace fdsm::pnetcdf_requests {

/// As ncmpi_wait, ncmpi_wait_all and ncmpi_cancel.
using Wait = int(int file, int count, int* requests, int* statuses);

// For the gates.
void note_request(int file);
void note_close(int file);
[[nodiscard]] int wait(Wait* plain, int file, int count, int* requests, int* statuses);
[[nodiscard]] int cancel(Wait* plain, int file, int count, int* requests, int* statuses);

/// Collective. Ends the pending ones, unless the program's waits would go unseen. Returns PnetCDF's code.
[[nodiscard]] int end(Wait* together, Wait* alone, int file, int pending);

}  // namespace fdsm::pnetcdf_requests
