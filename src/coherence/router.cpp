#include "coherence/router.h"

#include <bit>

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::uint8_t hops_before_steward = 2;
/// By then a request is chasing a page that moves as fast as it does.
constexpr std::uint8_t hops_before_tail = 6;
/// By then, and at each doubling, it goes back to the steward for a place ahead of the page.
constexpr std::uint8_t hops_of_a_chase = 8;
/// By then the writers that keep the page moving are passing the steward by.
constexpr std::uint8_t hops_before_detours = 12;
/// While a page's writers find it without the steward, that hears of one handoff in so many.
constexpr std::uint64_t handoffs_a_report = 8;
/// A page that has moved no more often may stay for good.
constexpr std::uint64_t settling_handoffs = 2;
/// By then a press has been to the steward, and to the owner that it knew of.
constexpr std::uint8_t hops_of_a_press = 4;
constexpr std::size_t most_tails = 4096;
/// A page that left this recently is probably still where it went.
constexpr Duration fresh_handoff = std::chrono::milliseconds{1};

}  // namespace

void Router::claim_if_first_owner(Page& page, const Tenancy& tenancy) {
  if (page.was_owner() || tenancy.view.steward != context_.self) return;
  const auto version = keeper_.first_version(page.id, tenancy.view.generation);
  if (!version) return;
  page.become_owner();
  page.epoch = 0;
  page.version = *version;
  page.fingerprint = {};
  for (const auto& [peer, reclaimed] : table_.shard_of(page).reclaimed) {
    if (!planted("first-owner-forgets-reclaimed-copies") && covers(reclaimed.pages, page.id))
      page.copy_set.push_back(reclaimed.reader);
  }
  if (version->serial == 0) frames_.fill(page, nullptr);
}

void Router::send(const Page& page, const Tenancy& tenancy, msg::Request request, bool to_steward) {
  to_steward = to_steward && tenancy.view.steward != context_.self;
  request.via_steward = request.via_steward || to_steward || tenancy.view.steward == context_.self;
  request.epoch = to_steward ? 0 : page.epoch;
  pass(to_steward ? tenancy.view.steward : page.probable_owner, std::move(request));
}

void Router::pass(Peer to, msg::Request request) {
  if (request.hops < UINT8_MAX) ++request.hops;
  links_.send(to, std::move(request));
}

void Router::start(Page& page, const Tenancy& tenancy, msg::Request request) {
  request.subject = {page.id, tenancy.view.generation};
  request.from = {context_.self, tenancy.number};
  if (request.kind == msg::Request::Kind::own)
    page.traffic().likely_grantor = table_.shard_of(page).usual_grantor;
  launch(page, tenancy, std::move(request));
}

void Router::launch(Page& page, const Tenancy& tenancy, msg::Request request) {
  const bool trusted = page.hints.owner_trusted || context_.now - page.hints.touched_at < fresh_handoff;
  const bool stewards = tenancy.view.steward == context_.self;
  // A steward whose keeper has moved on has no first version to offer. The reset will bring this back.
  if (stewards && page.probable_owner == Peer{}) return;
  if (request.kind == msg::Request::Kind::own && std::exchange(page.hints.chased, false)) {
    if (!stewards || !line_up(page, request)) send(page, tenancy, std::move(request), true);
    return;
  }
  // A writer that has just had its turn belongs behind the queue that it handed on, so it waits there.
  const bool had_turn = request.kind == msg::Request::Kind::own && left_lately(page);
  if (had_turn && (send_into_line(page, request) || send_to_tail(page, request))) return;
  if (planted("leader-is-lined-up-again") && stewards && line_up(page, request)) return;
  // A steward knows of the line, which its hint does not.
  if (stewards && request.kind == msg::Request::Kind::read && line_up(page, request)) return;
  if (trusted && page.probable_owner != Peer{}) return send(page, tenancy, std::move(request), false);
  const Peer likely = guess_owner(page, request);
  if (likely == Peer{} || links_.silent(likely)) {
    // Not before a guess, which may bring the request back to be lined up behind those that wait for it.
    if (!(stewards ? line_up(page, request) : gather(tenancy, request)))
      send(page, tenancy, std::move(request), true);
    return;
  }
  request.via_steward = likely == tenancy.view.steward;
  pass(likely, std::move(request));
}

// Neighbouring pages tend to have one owner, and to move together. Whoever has owned one in this generation
// is a writer here, so its death resets the shard.
Peer Router::guess_owner(Page& page, const msg::Request& request) {
  using enum msg::Request::Kind;
  const PageTable::Shard& shard = table_.shard_of(page);
  const bool takes = request.kind == own || (request.kind == press && page.traffic().owning != 0);
  if (takes && shard.usual_grantor_trusted) return ++context_.counters.grantors_asked, shard.usual_grantor;
  return page.probable_owner == Peer{} && shard.usual_owner_trusted ? shard.usual_owner : Peer{};
}

// Shards take turns, so that the news is spread.
bool Router::spares_steward(const Page& page, const msg::Request& request) const {
  const bool guessed = request.epoch == 0 && !request.via_steward && !request.in_line && request.serial != 0;
  return guessed && page.epoch > settling_handoffs &&
         (page.epoch + raw(context_.layout.shard_of(page.id))) % handoffs_a_report != 0;
}

void Router::forward(Page& page, const Tenancy& tenancy, msg::Request request) {
  // Epoch zero is the steward's, so anywhere else the request is a wrong guess, or for a door.
  if (request.epoch == 0 && tenancy.view.steward != context_.self) {
    if (!gather(tenancy, request)) send(page, tenancy, std::move(request), true);
    return table_.wake(page);
  }
  if (page.epoch <= request.epoch || page.probable_owner == context_.self || page.probable_owner == Peer{} ||
      may_wait_here(page, request)) {
    return page.traffic().parked.push_back(std::move(request));
  }
  table_.wake(page);
  // Nothing answers a press, so it could chase a page for ever. Its sender repeats it.
  if (request.kind == msg::Request::Kind::press && request.hops >= hops_of_a_press &&
      context_.now - page.hints.touched_at < fresh_handoff + 2 * distance(tenancy) &&
      !planted("press-chases-the-page"))
    return;
  if (request.epoch == 0 && line_up(page, request)) return;
  const bool chases = request.hops >= hops_of_a_chase && left_lately(page) && !context_.one_machine();
  // A crowd passes the steward by, and its queue may end on the next machine. But this node is in it again,
  // and no cycle can form, since nobody waits behind a request that leaves the page where it is.
  if (chases && request.kind != msg::Request::Kind::own && request.kind != msg::Request::Kind::press &&
      page.traffic().owning != 0 && !page.traffic().guessing)
    return page.traffic().parked.push_back(std::move(request));
  if (chases && std::has_single_bit(request.hops) && !planted("chase-never-returns"))
    request.via_steward = false;
  if (chases && request.hops >= hops_before_detours && !planted("writers-pass-the-steward-by"))
    page.hints.chased = true;
  if (request.hops >= hops_before_tail && send_to_tail(page, request)) return;
  const bool at_hand = (chases || usher_.takes(request)) && context_.same_machine(page.probable_owner.node);
  const bool shortcut = !request.via_steward && request.hops >= hops_before_steward && !at_hand;
  if (shortcut && chases) {
    if (tenancy.view.steward != context_.self) {
      // Or it might have to begin its chase again.
      links_.send(tenancy.view.steward, msg::Moved{request.subject, page.probable_owner, page.epoch});
    } else if (line_up(page, request)) {
      return;
    }
  }
  send(page, tenancy, std::move(request), shortcut);
}

// A quiet node hears mostly from a few others, which may all be of its machine. A steward hears from all.
Duration Router::distance(const Tenancy& tenancy) const {
  if (context_.one_machine() || planted("mates-set-the-distance")) return context_.distance();
  return std::max(context_.distance(), links_.round_trip_at(tenancy.view.steward.node));
}

bool Router::left_lately(const Page& page) const {
  return context_.now - page.hints.touched_at < context_.lease_over(10);
}

// Other requests pass the owner's queue or must be found in it, and wait elsewhere only as a last resort.
Usher::Place Router::place_for(Page& page, const msg::Request& request) {
  using enum msg::Request::Kind;
  if (usher_.takes(request)) return usher_.place(page, request);
  // A repeat may be a deaf reader's. In the queue, the owner that evicts it drops that too.
  const bool load = request.kind == read && !request.urge.guess && !request.in_passing && !request.urgent &&
                    !planted("load-chases-the-line");
  if (!load && (request.hops < hops_of_a_chase || request.kind == press)) return {};
  return {usher_.last_leader(page, request.subject)};
}

bool Router::line_up(Page& page, msg::Request& request) {
  if (page.epoch == 0) return false;
  const auto [leader, follows] = place_for(page, request);
  request.via_steward = true;
  if (!leader || links_.silent(leader->writer)) return false;
  request.via_steward = !follows;
  request.epoch = planted("waits-for-the-stewards-epoch") ? page.epoch : leader->epoch;
  // What the steward knows of later epochs would send the request on.
  if (leader->writer == context_.self) return page.traffic().parked.push_back(std::move(request)), true;
  return pass(leader->writer, std::move(request)), true;
}

bool Router::gather(const Tenancy& tenancy, msg::Request& request) {
  const std::optional<Peer> door = usher_.door(request.subject);
  if (!door || !usher_.takes(request) || !context_.same_machine(request.from.peer.node) ||
      context_.same_machine(tenancy.view.steward.node))
    return false;
  if (*door != context_.self && *door != request.from.peer && !links_.silent(*door))
    return pass(*door, std::move(request)), true;
  const auto leader = usher_.gather(request);
  if (!leader || links_.silent(leader->writer)) return false;
  request.epoch = leader->epoch;
  return pass(leader->writer, std::move(request)), true;
}

const Router::Tail* Router::tail_for(const Page& page, const msg::Request& request) const {
  // A guess must wait in the owner's queue, where a press can find it.
  if (request.urge.guess || request.kind == msg::Request::Kind::press) return nullptr;
  const auto tail = tails_.find(page.id);
  const bool current = tail != tails_.end() && tail->second.generation == request.subject.generation &&
                       tail->second.epoch == page.epoch && request.urge.meeting <= tail->second.meeting;
  return current ? &tail->second : nullptr;
}

bool Router::send_to_tail(const Page& page, msg::Request& request) {
  const Tail* tail = tail_for(page, request);
  if (tail == nullptr) return false;
  request.epoch = page.epoch;
  return pass(tail->writer, std::move(request)), true;
}

bool Router::send_into_line(const Page& page, msg::Request& request) {
  const Tail* tail = tail_for(page, request);
  if (tail == nullptr || tail->ahead == Peer{}) return false;
  // The epoch that it owned the page in, so that it can pass the request on if it does not come back itself.
  request.epoch = page.epoch - 1 - context_.settings.line_lead;
  request.in_line = true;
  return pass(tail->ahead, std::move(request)), true;
}

// Each wait leads to an earlier turn, so there is no cycle, and the earliest request is bound for the queue.
bool Router::may_wait_here(Page& page, const msg::Request& request) {
  const Traffic& traffic = page.traffic();
  return request.in_line && (planted("waits-behind-a-writer-that-left") || traffic.owning != 0) &&
         !traffic.guessing && (planted("line-without-order") || page.last_turn < request.last_seen);
}

bool Router::waited_at_tail(const msg::Request& request, std::uint64_t epoch) {
  return request.epoch < epoch && !request.in_line;
}

std::uint64_t Router::waits_since(const msg::Request& request) {
  return std::max(request.epoch, request.kind == msg::Request::Kind::own ? request.last_seen : 0);
}

std::vector<Peer> Router::note_handoff(Page& page, const msg::Request& first) {
  usher_.note_turn(page.id, first.from.peer, page.epoch + 1);
  const std::vector<msg::Request>& queue = page.traffic().queue;
  std::vector<Peer> before = std::exchange(page.traffic().before, {});
  const auto is_writer = [](const msg::Request& one) {
    return one.kind == msg::Request::Kind::own && !one.urge.guess;
  };
  const auto last = std::find_if(queue.rbegin(), queue.rend(), is_writer);
  const std::size_t lead = context_.settings.line_lead;
  const auto writers = std::ranges::count_if(queue, is_writer);
  const bool lined = first.in_line || std::cmp_greater(writers, before.empty() ? 2 * lead : 0);
  // A short queue that advice may put in another order has no last writer.
  if (!lined && std::ranges::any_of(queue, [](const msg::Request& one) { return one.urge.guess; })) return {};
  // If a few writers go round within the lead, the queue is short anyway.
  const bool crowd = lined && std::ranges::count(before, context_.self) == 0;
  const Peer ahead = crowd && before.size() == lead ? before.front() : Peer{};
  if (last == queue.rend() && ahead == Peer{}) return {};
  if (tails_.size() >= most_tails) tails_.clear();
  tails_[page.id] = {first.subject.generation, page.epoch + 1, first.urge.meeting,
                     last != queue.rend() ? last->from.peer : first.from.peer, ahead};
  if (!crowd) return {};
  if (before.size() >= lead) before.erase(before.begin());
  before.push_back(context_.self);
  return before;
}

void Router::learn(Page& page, Peer owner, std::uint64_t epoch) {
  usher_.note_turn(page.id, owner, epoch);
  if (page.role() == Role::owner || (epoch <= page.epoch && page.probable_owner != Peer{})) return;
  page.probable_owner = owner;
  page.epoch = epoch;
}

void Router::answered(Page& page, Peer owner, std::uint64_t epoch, std::uint8_t hops) {
  if (page.probable_owner == Peer{} && owner != context_.self) {
    PageTable::Shard& shard = table_.shard_of(page);
    shard.usual_owner_trusted = shard.usual_owner == owner || shard.usual_owner == Peer{};
    shard.usual_owner = owner;
  }
  note_answer(page, owner, epoch, hops);
}

void Router::granted(Page& page, Peer grantor, const msg::Grant& grant) {
  const bool first_contact = page.probable_owner == Peer{};
  PageTable::Shard& shard = table_.shard_of(page);
  // Writers that take turns find the page through the steward, whoever had it last time.
  bool in_turn = false;
  usher_.note_writer(grant.subject, grantor);
  for (const auto* waiting : {&grant.queue, &std::as_const(page.traffic().parked)}) {
    if (waiting->empty() || context_.one_machine()) continue;
    for (const msg::Request& request : *waiting) {
      if (request.from.peer == grantor) continue;
      const bool planned = request.kind == msg::Request::Kind::own && request.urge.precedence != 0;
      in_turn = in_turn || usher_.takes(request) || planned;
      if (usher_.takes(request)) usher_.note_writer(grant.subject, request.from.peer);
    }
  }
  if (grant.serial != 0) {
    // Judged by what was known at the request, since a run's pages would otherwise vouch for each other.
    // A page that comes with a queue was elsewhere then.
    shard.usual_grantor_trusted = page.traffic().likely_grantor == grantor && grant.queue.empty() && !in_turn;
    shard.usual_grantor = grantor;
    // Pages that go from writer to writer say nothing of those that stay.
    grant.epoch > settling_handoffs ? note_answer(page, grantor, grant.epoch - 1, grant.hops)
                                    : answered(page, grantor, grant.epoch - 1, grant.hops);
  }
  // A page that moves earns trust only by coming back from where it went. A steward's hint is right now and
  // then by chance.
  if (first_contact || in_turn || (shard.usual_grantor_trusted && grant.epoch != page.last_turn + 1))
    page.hints.owner_trusted = false;
}

void Router::note_answer(Page& page, Peer owner, std::uint64_t epoch, std::uint8_t hops) {
  page.hints.owner_trusted = page.probable_owner == owner || page.probable_owner == Peer{};
  learn(page, owner, epoch);
  ++context_.counters.requests;
  context_.counters.hops += hops;
  context_.counters.most_hops = std::max<std::uint64_t>(context_.counters.most_hops, hops);
}

}  // namespace fdsm
