// The audit's workloads, as `fdsm-recorder audit` starts them.
#pragma once

namespace audit {

// The first word is "audit". Returns the exit status.
int run_command(int count, char** words);

}  // namespace audit
