#include "coherence/firm_reads.h"

#include <algorithm>

#include "core/planted.h"

namespace fdsm {

// Only a guess if the page is elsewhere. An ordinary read leaves a copy, and is sent back if the page is
// lent.
bool FirmReads::may_be_lent(Page& page) const {
  if (planted("calls-borrow") && page.loaded()) return false;
  if (page.loaded() || page.role() == Role::owner) return page.lent();
  return context_.job_lends() && context_.layout.in_block(page.id) && page.hints.restless;
}

void FirmReads::ask(Page& page, const Tenancy& tenancy) {
  Demand& demand = page.demand();
  Traffic& traffic = page.traffic();
  if (!demand.reads.empty() && may_be_lent(page) && !context_.restoring())
    std::ranges::copy(std::exchange(demand.reads, {}), std::back_inserter(demand.firm_reads));
  if (traffic.firm_read || !demand.needs_firm_read() || tenancy.state != Tenancy::State::active) return;
  if (!tenancies_.leased(context_.layout.shard_of(page.id))) return table_.await_tenancy(page);
  traffic.firm_read = {router_.next_serial(), demand.firm_reads, demand.confirmations.size()};
  msg::Request request{{page.id, tenancy.view.generation},
                       demand.firm_reads.empty() ? msg::Request::Kind::confirm : msg::Request::Kind::firm,
                       {context_.self, tenancy.number},
                       traffic.firm_read->serial};
  if (page.role() == Role::owner) return traffic.firm_queue.push_back(std::move(request));
  router_.start(page, tenancy, std::move(request));
}

void FirmReads::on(Page& page, const msg::Firm& answer) {
  table_.wake(page);
  Demand& demand = page.demand();
  std::optional<FirmRead>& awaited = page.traffic().firm_read;
  if (!awaited || awaited->serial != answer.serial) return;
  const FirmRead read = *std::exchange(awaited, std::nullopt);
  if (answer.owner != context_.self) router_.answered(page, answer.owner, answer.epoch, answer.hops);
  if (page.version == answer.version) frames_.note_saved(page);
  page.hints.restless = !answer.was_saved;

  for (std::size_t index = 0; index < read.confirmations; ++index) {
    const std::uint64_t mark = demand.confirmations.front();
    demand.confirmations.erase(demand.confirmations.begin());
    borrowed_.confirm(mark);
  }
  for (const CallId call : read.calls) {
    if (std::erase(demand.firm_reads, call) > 0) demand.reads.push_back(call);
  }
  local_.serve_in_passing(page, read.calls, answer.bytes);
}

bool FirmReads::serve(Page& page) {
  Traffic& traffic = page.traffic();
  if (traffic.firm_queue.empty()) return true;
  if (traffic.reads_wait || (traffic.saving && !page.saved()) || !release_.sample(page)) return false;
  const std::vector<msg::Request> requests = std::exchange(traffic.firm_queue, {});
  context_.counters.firm_reads += requests.size();
  msg::Firm answer{.owner = context_.self,
                   .epoch = page.epoch,
                   .version = page.version,
                   .bytes = frames_.snapshot(page),
                   .was_saved = !page.unsaved()};
  if (planted("firm-answer-before-save") || answer.was_saved) {
    for (const msg::Request& request : requests) reply(request, answer);
    return true;
  }
  const auto [waiting, fresh] = saving_.try_emplace({page.id, page.version});
  std::ranges::copy(requests, std::back_inserter(waiting->second));
  if (!fresh) return true;
  release_.save_version(page, [this, waiting, answer = std::move(answer)] {
    for (const msg::Request& request : waiting->second) reply(request, answer);
    saving_.erase(waiting);
  });
  return true;
}

void FirmReads::reply(const msg::Request& request, msg::Firm answer) {
  answer.subject = request.subject;
  answer.serial = request.serial;
  answer.hops = request.hops;
  if (planted("firm-answer-with-latest")) {
    Page* page = table_.find(request.subject.page);
    if (page != nullptr && page->loaded() && page->access() != Access::write)
      answer.bytes = frames_.snapshot(*page);
  }
  if (request.kind == msg::Request::Kind::confirm) answer.bytes = nullptr;
  links_.send(request.from.peer, std::move(answer));
}

void FirmReads::forfeit(ShardId shard) {
  std::erase_if(saving_,
                [&](const auto& entry) { return context_.layout.shard_of(entry.first.page) == shard; });
}

}  // namespace fdsm
