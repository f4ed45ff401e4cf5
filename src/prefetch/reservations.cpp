#include "prefetch/reservations.h"

#include <bit>

#include "core/planted.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// A page that has not changed while the process ran for so long is finished with.
constexpr Duration idle = 30us;
constexpr Duration idle_if_lingering = 200us;
/// A rival that needs a page waits about as long as it would take to get the page back.
constexpr Duration patience = 100us;
constexpr Duration patience_in_use = 400us;
/// A rival that wants more pages than this is sweeping them too, and a change of order would move them all.
constexpr std::uint32_t few_pages = 8;
constexpr Duration patience_in_sweep = 2ms;
constexpr Duration patience_a_page = 50us;
/// Ranks that have conceded some pages to each other, and not the rest, pass them all back and forth.
constexpr Duration patience_far_ahead = 12ms;
/// A process that waits for a page may be held up by the very rival that waits for it, in a way that no
/// precedence shows.
constexpr Duration longest_standstill = 600us;
/// Each look may interrupt the process, and many stretches are over by then.
constexpr Duration shortest_look = 80us;
constexpr std::size_t unchanged_in_a_look = 16;
constexpr std::size_t longest_look = 512;
/// The order of a script is only roughly that of its stores.
constexpr std::size_t disorder = 64;
constexpr std::size_t pages_per_turn = 32;
constexpr std::uint8_t most_yields = 16;

constexpr int level_shift = 17;
/// For readers, and rivals that have no script: after all writers, except those that have proved late.
constexpr std::uint32_t last_of_first_level = (1U << level_shift) - 1;

/// The machine's number has the low bits, so that once they are mirrored its nodes follow each other.
std::uint16_t place_in_order(const Context& context) {
  const auto hosts = std::span(context.hosts);
  const std::size_t self = raw(context.self.node);
  std::size_t number = self;
  if (self < hosts.size() && !planted("plan-parts-a-machine")) {
    const auto mates = std::ranges::count(hosts.first(self), hosts[self].machine, &Host::machine);
    const int bits = static_cast<int>(std::bit_width(std::ranges::max(hosts, {}, &Host::machine).machine));
    if (bits < 16 && mates << bits <= UINT16_MAX)
      number = static_cast<std::size_t>(mates) << bits | hosts[self].machine;
  }
  std::uint16_t mirrored = 0;
  for (int bit = 0; bit < 16; ++bit)
    mirrored = static_cast<std::uint16_t>(mirrored << 1 | (number >> bit & 1));
  return mirrored;
}

}  // namespace

std::uint32_t Reservations::precedence(std::optional<std::size_t> position) const {
  if (!scripts_.follows_meeting() || lines_.empty()) return 0;
  if (position && lines_[*position].access == Access::read) return last_of_first_level;
  const std::uint32_t level = position ? lines_[*position].level : 0;
  return level << level_shift | (1U + (scripts_.odd_visit() ? UINT16_MAX - *place_ : *place_));
}

void Reservations::begin(std::uint64_t meeting) {
  meeting_ = meeting;
  if (!place_) place_ = place_in_order(advice_.context());
  lines_ = scripts_.lines();
  slots_.assign(lines_.size(), {});
  for (std::size_t position = 0; position < lines_.size(); ++position) {
    if (lines_[position].access != Access::write) continue;
    slots_[position] = {.digest = advice_.digest(lines_[position].page), .held = true};
  }
  began_ = pace_.ran();
  waits_with_ = precedence(std::nullopt);
}

std::vector<PageId> Reservations::end(bool at_meeting) {
  std::vector<PageId> departing;
  for (std::size_t position = 0; position < lines_.size(); ++position) {
    if (!slots_[position].held) continue;
    const bool passed_on = contested(position) && advice_.view(lines_[position].page).owned;
    release(position);
    if (!passed_on) continue;
    lines_[position].passed_on_last = at_meeting;
    departing.push_back(lines_[position].page);
  }
  lines_ = {};
  leaving_.clear();
  newly_contested_.clear();
  level_after_ = {};
  in_use_.clear();
  reached_ = uses_ = begun_ = run_ended_ = 0;
  next_look_ = never;
  return departing;
}

void Reservations::reconsider() {
  level_after_ = {};
  for (const std::size_t position : contested_) advice_.reconsider(lines_[position].page);
}

// One line that is out of its place must not pass for the process's position, or all the others would be put
// behind it.
bool Reservations::leaps_to(std::size_t position) const {
  if (position < reached_ + unchanged_in_a_look || scripts_.audition()) return false;
  int doubt = 0;
  for (std::size_t before = position - unchanged_in_a_look; before < position; ++before) {
    if (lines_[before].changes) doubt += slots_[before].begun() || changed_bytes(before) ? -1 : 1;
  }
  return doubt >= Line::usual_span / 2;
}

bool Reservations::changed_bytes(std::size_t position) const {
  const PageId page = lines_[position].page;
  const auto digest = advice_.digest(page);
  return digest &&
         digest != (slots_[position].digest ? slots_[position].digest : advice_.digest_of_version(page));
}

void Reservations::note_use(std::size_t position) {
  Slot& slot = slots_[position];
  if (!slot.begun()) {
    if (leaps_to(position)) {
      scripts_.misplace(position, reached_);
    } else {
      reached_ = scripts_.audition() ? position + 1 : std::max(reached_, position + 1);
    }
    slot.ordinal = ++begun_;
    if (slot.rivals != 0) in_use_.push_back(position);
  }
  slot.changed_at = pace_.ran();
}

void Reservations::fault(std::optional<std::size_t> position) {
  waits_with_ = precedence(position);
  moved_on_ = true;
  if (!position) return;
  Line& line = lines_[*position];
  Slot& slot = slots_[*position];
  if (!slot.begun()) {
    if (*position > reached_ && line.access == Access::write && !scripts_.audition()) look();
    scripts_.place(*position, reached_);
  }
  if (line.access == Access::write && !slot.held) {
    scripts_.miss();
    if (slot.begun()) Scripts::extend(line, begun_ - slot.ordinal + 1);
    slot = {.changed_at = slot.changed_at, .ordinal = slot.ordinal, .held = true};
  }
  note_use(*position);
  slot.needed_at = never;
}

bool Reservations::glance(std::size_t position) {
  Line& line = lines_[position];
  Slot& slot = slots_[position];
  const auto digest = advice_.digest(line.page);
  if (!digest) return false;
  if (!slot.digest) slot.digest = advice_.digest_of_version(line.page);
  if (std::exchange(slot.digest, digest) == digest) return false;
  uses_ += std::exchange(line.now.used, true) ? 0 : 1;
  note_use(position);
  return true;
}

void Reservations::look() {
  if (scripts_.audition()) return;
  std::size_t unchanged = 0;
  for (std::size_t position = reached_;
       position < std::min(lines_.size(), reached_ + longest_look) && unchanged < unchanged_in_a_look;
       ++position) {
    if (slots_[position].held && !slots_[position].begun()) unchanged = glance(position) ? 0 : unchanged + 1;
  }
}

bool Reservations::finished(std::size_t position) {
  const Line& line = lines_[position];
  const Slot& slot = slots_[position];
  if (!slot.begun())
    return !line.changes && line.trust > 0 && !line.now.tested && reached_ > position + line.span + disorder;
  if (advice_.view(line.page).asked != Access::none && line.now.faults > 0) return false;
  if (begun_ >= slot.ordinal + line.span) return true;
  const Duration long_enough = line.span > Line::usual_span ? idle_if_lingering : idle;
  return pace_.ran() - slot.changed_at >= long_enough && !glance(position);
}

void Reservations::release(std::size_t position) {
  Line& line = lines_[position];
  Slot& slot = slots_[position];
  slot.held = false;
  if (!line.now.used) line.now.used = changed_bytes(position);
  // A page that has been loaded from stays shut only for a moment, in which an update's store would have
  // come.
  if (line.now.tested && !line.needed())
    line.now.absent = (line.now.loaded && line.silent) || advice_.view(line.page).access < Access::write;
  advice_.withdraw(line.page);
  if (slot.rivals == 0) return;
  line.passed_on_last = false;
  for (; slot.rivals != 0; slot.rivals &= slot.rivals - 1) --wanted_by_.at(std::countr_zero(slot.rivals));
  contested_.erase(position);
  released_.push_back(line.page);
}

void Reservations::note_rival(std::size_t position, std::size_t rival) {
  Slot& slot = slots_[position];
  const std::uint64_t bit = std::uint64_t{1} << rival;
  if ((slot.rivals & bit) != 0) return;
  if (slot.rivals == 0) {
    contested_.insert(position);
    newly_contested_.push_back(position);
    if (slot.begun()) in_use_.push_back(position);
  }
  slot.rivals |= bit;
  ++wanted_by_.at(rival);
}

bool Reservations::out_of_order(std::size_t position, std::size_t rival) const {
  if (slots_[position].begun()) return false;
  if (position + disorder < reached_) return true;
  const auto first =
      std::ranges::find_if(contested_, [&](std::size_t one) { return slots_[one].rivals >> rival & 1; });
  return position > std::max(*first, reached_) + disorder;
}

Time Reservations::yield(std::size_t position, const Rival& rival) {
  if (!rival.takes || std::exchange(slots_[position].leaving, true)) return {};
  leaving_.push_back(position);
  // A rival that has yet to come to the meeting would have taken the page without any script.
  if (rival.urge.needed() && (lines_[position].now.fetched || rival.urge.meeting >= meeting_))
    scripts_.waste(1);
  return {};
}

// A rival that is ahead here will be ahead at its next pages too. It would wait a round trip for each.
void Reservations::concede(std::size_t position, std::size_t rival, std::uint32_t theirs, bool all) {
  auto level = static_cast<std::uint8_t>(theirs >> level_shift);
  if (level != Line::first_wavefront_level - 1 && level != UINT8_MAX) ++level;
  lines_[position].level = std::max(lines_[position].level, level);
  if (!all) return;
  level_after_.at(rival) = level;
  for (const std::size_t other : contested_) {
    if ((slots_[other].rivals >> rival & 1) != 0) advice_.reconsider(lines_[other].page);
  }
}

// A rival that is far ahead would otherwise have to press for each page.
void Reservations::concede_run(std::size_t position, std::size_t rival, std::uint32_t theirs) {
  run_ = position > run_ended_ && position < run_ended_ + disorder ? std::min(4 * run_, disorder) : 1;
  std::size_t left = run_;
  for (auto next = contested_.find(position); left > 0 && next != contested_.end(); ++next) {
    if ((slots_[*next].rivals >> rival & 1) == 0) continue;
    concede(run_ended_ = *next, rival, theirs, false);
    released_.push_back(lines_[*next].page);
    --left;
  }
}

Time Reservations::keep_until(std::size_t position, const Rival& rival) {
  const Urge& urge = rival.urge;
  if (urge.meeting < meeting_ && (urge.precedence != 0 || pace_.meeting())) return yield(position, rival);
  // If two arrays are swapped each round, the last round's stores are to the very pages that others now read.
  if (!rival.takes && begun_ == 0 && !scripts_.expected()) return {};
  Line& line = lines_[position];
  Slot& slot = slots_[position];
  const std::size_t number = raw(rival.node) % rival_bits;
  line.now.wanted = true;
  line.level = std::max(line.level, level_after_.at(number));
  const std::uint32_t theirs = urge.precedence != 0 ? urge.precedence : last_of_first_level;
  const bool goes_first = theirs < precedence(position) && urge.meeting <= meeting_;
  if (!slot.begun() && (goes_first || urge.needed() || position < reached_)) glance(position);
  if (finished(position)) return release(position), Time{};
  if (goes_first && (!slot.begun() || pace_.blocked())) return yield(position, rival);

  note_rival(position, number);
  if (!urge.needed()) return never;
  const Context& context = advice_.context();
  const Time soon = std::max(pace_.next_look(), context.now + shortest_look);
  const bool sweeping = wanted_by_.at(number) > few_pages && precedence(position) != 0;
  slot.needed_since = std::min(slot.needed_since, context.now);
  if (sweeping && out_of_order(position, number)) {
    if (position < reached_) return yield(position, rival);
    if (context.now - slot.needed_since < patience_far_ahead && run_ended_ == 0) return soon;
    return concede_run(position, number, theirs), yield(position, rival);
  }
  const bool near = slot.begun() || position < reached_ + disorder;
  if (!pace_.running() && (near || sweeping)) {
    const Duration longest = longest_standstill + 2 * context.round_trip;
    // Whoever waits, waits for a lower precedence, so no circle can form.
    const bool first = waits_with_ != 0 && waits_with_ < urge.precedence;
    return first && context.now - slot.needed_since < longest ? soon : yield(position, rival);
  }
  slot.needed_at = std::min(slot.needed_at, pace_.ran());
  const Duration waited = pace_.ran() - slot.needed_at;
  if (slot.begun()) return waited < patience_in_use ? soon : yield(position, rival);
  // One that runs for longer than it did last time may be spinning, on a flag of this very rival's.
  const Duration usual = 2 * scripts_.form().ran - (slot.needed_at - began_);
  const Duration in_sweep =
      std::max(patience_in_sweep, std::min<Duration>(usual, patience_a_page * wanted_by_.at(number)));
  if (waited < (sweeping ? in_sweep : patience) && pace_.running()) return soon;
  // That rival would only spin on this process's flag.
  if (scripts_.join_wavefront(context.self.node, rival.node, theirs >> level_shift)) {
    level_after_ = {};
  } else {
    concede(position, number, theirs, sweeping);
  }
  return yield(position, rival);
}

void Reservations::ask_again() {
  std::erase_if(leaving_, [&](std::size_t position) {
    Slot& slot = slots_[position];
    Line& line = lines_[position];
    if (!slot.held) return slot.leaving = false, true;
    if (advice_.view(line.page).owned) return false;
    slot.leaving = false;
    if (++slot.yields > most_yields ||
        (slot.begun() && line.now.used && line.span == Line::usual_span && slot.ordinal < begun_))
      return release(position), true;
    slot.digest.reset();
    slot.needed_at = slot.needed_since = never;
    if (line.left_out()) return true;
    line.now.tested = line.now.tested || (line.on_trial() && !slot.begun());
    line.now.fetched = true;
    advice_.want(line.page, Access::write);
    return true;
  });
}

void Reservations::release_finished() {
  std::erase_if(in_use_, [&](std::size_t position) {
    if (slots_[position].held && finished(position)) release(position);
    return !slots_[position].held;
  });
  // No look finds a page that is rewritten with the same bytes.
  std::size_t kept = 0;
  for (auto next = contested_.begin();
       next != contested_.end() && *next + disorder < reached_ && kept < unchanged_in_a_look;) {
    const std::size_t position = *next++;
    finished(position) ? release(position) : void(++kept);
  }
}

// Pages that are woken together go in the order of their numbers, and the rival needs them in that of the
// script.
Time Reservations::pass_on() {
  const Time now = advice_.context().now;
  if (std::exchange(turn_, now) != now) passed_on_ = 0;
  for (; !released_.empty() && passed_on_ < pages_per_turn; released_.pop_front(), ++passed_on_)
    advice_.reconsider(released_.front());
  return released_.empty() ? never : now + Duration{1};
}

Time Reservations::advance() {
  ask_again();
  const Time now = advice_.context().now;
  const bool running = contested() && pace_.running();
  const bool due = running && now >= next_look_;
  if (due) look();
  if (std::exchange(moved_on_, false) || due) release_finished();
  if (due || !running) next_look_ = never;
  if (running && contested())
    next_look_ = std::min(next_look_, std::max(pace_.next_look(), now + shortest_look));
  return std::min(next_look_, pass_on());
}

}  // namespace fdsm
