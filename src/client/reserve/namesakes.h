// A protection that begins after the restore puts its variable back over whatever other ranks have put there.
// It is not collective, so there is no meeting. Instead a rank that has its own back looks at the others'
// tables, and stays until those with the same name have theirs.
#pragma once

#include "client/reserve/rank_store.h"

namespace fdsm {

/// Whether other processes could reach that memory unasked: the program makes one-sided calls, or shares it.
[[nodiscard]] bool others_may_reach(std::span<const std::byte> memory);

/// After the value of `name` has been put back. False if it has given up, since some rank protects that name
/// only later, or waits for this one first.
[[nodiscard]] arrays::Checked<bool> await_namesakes(RankStore& store, const std::string& name);

}  // namespace fdsm
