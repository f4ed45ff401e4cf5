// The order in which requests get a page. The head of the queue moves with the page. The rest waits in
// stretches, each at the writer before it, so that a handoff costs the same however many are waiting.
#pragma once

#include "link/links.h"

namespace fdsm {

/// Adds a request at the end, or further up if it is a writer's that was slow to come. The first `fixed`
/// stay.
void insert_in_turn(std::vector<msg::Request>& queue, msg::Request request, std::ptrdiff_t fixed);

/// Cuts a long queue short after one of its writers, and sends that writer the rest. Its request is bound to
/// be granted, or else its death resets the shard and everyone asks again.
void send_ahead(Context& context, Links& links, std::vector<msg::Request>& queue);

}  // namespace fdsm
