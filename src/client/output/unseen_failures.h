// The calls of libc, other than `write` and its kin, that can fail on a kept file or make a FILE forget a
// failure.
#pragma once

namespace fdsm {

/// From now on they tell KeptPath.
void watch_unseen_failures();

}  // namespace fdsm
