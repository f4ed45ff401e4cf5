#include "coherence/queue.h"

namespace fdsm {

using Kind = msg::Request::Kind;

void insert_in_turn(std::vector<msg::Request>& queue, msg::Request request, std::ptrdiff_t fixed) {
  auto place = queue.end();
  while (request.kind == Kind::own && place - queue.begin() > fixed && place[-1].kind == Kind::own &&
         place[-1].last_seen > request.last_seen) {
    --place;
  }
  queue.insert(place, std::move(request));
}

void send_ahead(Context& context, Links& links, std::vector<msg::Request>& queue) {
  const std::ptrdiff_t stretch = context.settings.stretch;
  if (std::ssize(queue) < 2 * stretch) return;
  const auto writer =
      std::find_if(queue.begin() + stretch - 1, queue.end(), [&](const msg::Request& request) {
        return request.kind == Kind::own && request.serial != 0 && !links.silent(request.from.peer);
      });
  if (queue.end() - writer <= stretch) return;
  links.send(writer->from.peer,
             msg::Lineup{writer->subject,
                         writer->serial,
                         {std::make_move_iterator(writer + 1), std::make_move_iterator(queue.end())}});
  ++context.counters.queues_cut;
  queue.erase(writer + 1, queue.end());
}

}  // namespace fdsm
