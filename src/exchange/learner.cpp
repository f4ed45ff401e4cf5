#include "exchange/learner.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// When there are more of either, those that have come to nothing are forgotten, or else all.
constexpr std::size_t most_copies = 65536;
constexpr std::size_t most_mailboxes = 4096;
/// In beats. A later load is not put down to a wait.
constexpr std::uint64_t longest_mailbox_life = 32;

constexpr std::uint8_t most_ignored = 2;
/// One page in so many.
constexpr std::uint64_t tested_by_scripts = 8;
constexpr std::uint16_t rarest_keeping = 16384;
constexpr std::uint32_t many_shared = 16;
constexpr std::uint32_t visits_left_to_replay = 4096;
constexpr std::int64_t most_hasty_misses = 4096;

void append(std::vector<PageRun>& runs, PageId page) {
  if (!runs.empty() && raw(runs.back().first) + runs.back().count == raw(page)) {
    ++runs.back().count;
  } else {
    runs.push_back({page});
  }
}

}  // namespace

void Learner::rewind() {
  beats_ = {};
  drops_ = hasty_until_ = {};
  strips_.clear();
  next_ = amendment_ = {};
  barrier_at_ = 0;
  leader_ = nullptr;
  recent_.clear();
  timetable_.rewind();
  for (auto& [word, box] : mailboxes_) {
    box.timetable.rewind();
    box = {.word = word, .writer = box.writer, .life = box.life, .timetable = std::move(box.timetable)};
  }
  for (auto& [page, copy] : copies_)
    copy = {.proved = copy.proved || copy.state == Copy::State::retired,
            .loaded = copy.loaded,
            .rewritten = copy.rewritten,
            .writer = copy.writer,
            .written = copy.written,
            .period = copy.period,
            .life = copy.life,
            .mailbox = copy.mailbox};
}

const Plan& Learner::barrier(std::uint64_t number, std::uint32_t site) {
  beats_.barrier(number);
  barrier_at_ = beats_.count();
  return beat(site, nullptr);
}

const Plan& Learner::board(std::uint32_t site, std::uint64_t meetings) {
  beats_.board(meetings);
  barrier_at_ = beats_.count();
  return beat(site, nullptr);
}

const Plan& Learner::round(const call::Wait& first) {
  if (mailboxes_.size() >= most_mailboxes) {
    erase_if(copies_, [](const auto& entry) { return entry.second.mailbox != nullptr; });
    recent_.clear();
    mailboxes_.clear();
  }
  beats_.round();
  return beat(first.site, &first);
}

const Plan& Learner::beat(std::uint32_t site, const call::Wait* first) {
  const std::uint64_t now = beats_.count();
  std::erase_if(recent_, [&](Mailbox* box) {
    if (now >= box->waited_at + box->life) close(*box);
    return !box->open && (box->waited_at < barrier_at_ || now >= box->waited_at + longest_mailbox_life);
  });
  for (const PageId page : hasty_until_.take(now)) {
    const auto copy = copies_.find(page);
    if (copy != copies_.end() && std::exchange(copy->second.hasty, false))
      copy->second.state = Copy::State::faulted;
  }
  const auto sharing = sharing_.find(site);
  shares_ = first == nullptr && sharing != sharing_.end() && sharing->second.visits_left > 0;
  if (shares_) --sharing->second.visits_left;
  mail_.clear();
  round_site_ = site;
  leader_ = first != nullptr ? &mailbox(first->page, first->offset) : nullptr;
  if (first != nullptr) {
    leader_->leader = nullptr;
    std::erase_if(leader_->followers, [&](Mailbox* box) {
      if (box->leader == leader_ && box->value != leader_->value) box->leader = nullptr;
      return box->leader != leader_;
    });
    open(*leader_, first->value, site);
    for (Mailbox* const box : leader_->followers) open(*box, first->value, site);
  }
  const std::span<const PageId> presumed = timetable_.beat(site);
  for (const PageId page : shares_ ? presumed : std::span<const PageId>{}) forget(page);
  presume(presumed);
  timetable_.forecast(forecasts_);
  ask(forecasts_, nullptr, next_);
  add_drops(next_);
  std::swap(proposed_, next_);
  next_.fetch.clear();
  next_.drop.clear();
  return proposed_;
}

void Learner::add_drops(Plan& plan) {
  const std::uint64_t next = beats_.count() + 1;
  std::vector<PageId> spent = drops_.take(next);
  std::ranges::sort(spent);
  spent.erase(std::ranges::unique(spent).begin(), spent.end());
  for (const PageId page : spent) {
    const auto copy = copies_.find(page);
    if (copy != copies_.end() && copy->second.dropped_at == next) append(plan.drop, page);
  }
}

Plan Learner::take_amendment() {
  add_drops(amendment_);
  return std::exchange(amendment_, {});
}

Learner::Mailbox& Learner::mailbox(PageId page, std::uint16_t offset) {
  const Word word = raw(page) * page_size + offset;
  Mailbox& box = mailboxes_[word];
  box.word = word;
  return box;
}

void Learner::follow(Mailbox& leader, Mailbox& box) {
  if (&box == &leader || std::exchange(box.leader, &leader) == &leader) return;
  if (std::ranges::count(leader.followers, &box) == 0) leader.followers.push_back(&box);
}

void Learner::wait(const call::Wait& wait) {
  Mailbox& box = mailbox(wait.page, wait.offset);
  if (leader_ != nullptr) follow(*leader_, box);
  open(box, wait.value, round_site_);
}

void Learner::waited(const call::Wait& wait, NodeId writer) {
  const Writer known = writer_of(wait.page).value_or(Writer{});
  mailbox(wait.page, wait.offset).writer = known.node == writer ? known : Writer{writer};
}

void Learner::declare(const call::Declare& declared) {
  exchanges_ = true;
  Mailbox* first = nullptr;
  for (const auto& [run, offset] : declared.mailboxes) {
    if (copies_.size() + run.count > most_copies || mailboxes_.size() >= most_mailboxes) return;
    Mailbox& box = mailbox(PageId{raw(run.first) + run.count - 1}, offset);
    if (first == nullptr) first = &box;
    follow(*first, box);
    box.declared = run;
    box.value = box.stride = 0;
    box.life = 1;
    for (std::uint64_t page = raw(run.first); page < raw(run.first) + run.count; ++page) {
      forget(PageId{page});
      copies_[PageId{page}] = {.mailbox = &box};
    }
    box.open = true;
    close(box);
  }
}

void Learner::open(Mailbox& box, std::uint64_t value, std::uint32_t site) {
  if (!planted("repeated-wait-is-a-round") && box.value == value) return;
  close(box);
  const std::uint64_t stride = box.value != 0 && value > box.value ? value - box.value : 0;
  box.stride = box.stride != 0 ? std::min(box.stride, stride) : stride;
  box.value = value;
  box.open = true;
  box.waited_before = std::exchange(box.waited_at, beats_.count());
  if (std::ranges::count(recent_, &box) == 0) recent_.push_back(&box);
  if (box.declared) {
    mail_.push_back(*box.declared);
    return next_.drop.push_back(*box.declared);
  }
  const std::span<const PageId> pages = box.timetable.beat(box.siteless ? 0 : site);
  presume(pages);
  for (const PageId page : pages) append(mail_, page);
  forecast(box, next_);
}

void Learner::forecast(Mailbox& box, Plan& plan) {
  box.timetable.forecast(forecasts_);
  std::erase_if(forecasts_, [&](const Timetable::Forecast& forecast) {
    const auto copy = copies_.find(forecast.page);
    const bool in_use = copy != copies_.end() && copy->second.used_at >= box.waited_at && box.open;
    if (in_use) box.put_off.push_back(forecast);
    return in_use;
  });
  ask(forecasts_, &box, plan);
}

void Learner::close(Mailbox& box) {
  if (!std::exchange(box.open, false)) return;
  if (box.declared) return next_.fetch.push_back({*box.declared, box.next_value()});
  box.timetable.judge();
  box.timetable.forecast(box.put_off);
  ask(box.put_off, &box, next_);
}

void Learner::ask(std::vector<Timetable::Forecast>& pages, const Mailbox* box, Plan& plan) {
  using enum Copy::State;
  const Gate when = box != nullptr ? box->next_value() : Gate{};
  std::ranges::sort(pages, {}, &Timetable::Forecast::page);
  for (const auto [page, on_trial] : pages) {
    const auto found = copies_.find(page);
    if (found == copies_.end() || found->second.state == retired) continue;
    Copy& copy = found->second;
    if (copy.state == overdue) {
      forget_strip(page);
      continue;
    }
    copy.state = copy.state == kept ? overdue : asked;
    if (copy.state == overdue) continue;
    // It is rewritten before its next use, whatever an invalidation has seemed to show.
    if (box == nullptr && copy.used_at != 0 && copy.used_at < beats_.count() &&
        copy.spent_at() > beats_.count()) {
      copy.life = static_cast<std::uint32_t>(beats_.count() - copy.used_at);
      copy.dropped_at = 0;
    }
    Plan::Fetch* const last = plan.fetch.empty() ? nullptr : &plan.fetch.back();
    if (last != nullptr && raw(last->run.first) + last->run.count == raw(page) && last->when == when &&
        last->mapped != on_trial) {
      ++last->run.count;
    } else {
      plan.fetch.push_back({{page}, when, !on_trial});
    }
  }
  pages.clear();
}

void Learner::presume(std::span<const PageId> pages) {
  for (const PageId page : pages) {
    const auto found = copies_.find(page);
    if (found == copies_.end()) continue;
    Copy& copy = found->second;
    if (copy.state == Copy::State::asked && copy.alike >= copy.most_alike) {
      copy.state = Copy::State::kept;
      copy.alike = 0;
      copy.most_alike = std::min<std::uint16_t>(copy.most_alike, rarest_keeping / 16) * 16;
    }
    note_use(page, copy);
  }
}

void Learner::note_use(PageId page, Copy& copy) {
  const std::uint64_t before = std::exchange(copy.used_at, beats_.count());
  if (before == copy.used_at) return;
  copy.used_after = beats_.name();
  if (before != 0) copy.period = static_cast<std::uint32_t>(copy.used_at - before);
  // Only an invalidation shows that it is rewritten.
  const bool dropped = copy.writer && copy.state < Copy::State::kept && copy.spent_at() > copy.used_at;
  if (!dropped) return void(copy.dropped_at = 0);
  if (std::exchange(copy.dropped_at, copy.spent_at()) != copy.spent_at()) drops_.add(copy.dropped_at, page);
}

void Learner::note_site(std::uint64_t count) {
  const auto site = timetable_.site_at(count);
  if (site && std::ranges::count(sites_, *site) == 0) sites_.push_back(*site);
}

Learner::Strangeness Learner::strangeness(const Mailbox& box, const Copy& copy) {
  using enum Strangeness;
  if (box.declared || !box.writer || (copy.writer && box.writer->node != copy.writer->node))
    return other_node;
  if (!copy.writer || copy.writer->rank == 0 || box.writer->rank == 0) return unknown;
  return box.writer == copy.writer ? none : other_rank;
}

Learner::Mailbox* Learner::mailbox_for(PageId page, const Copy& copy) {
  const auto remoteness = [&](const Mailbox* box) {
    const std::uint64_t word_page = box->word / page_size;
    return std::tuple(word_page != raw(page), ~box->waited_at, strangeness(*box, copy), box != copy.mailbox,
                      std::max(word_page, raw(page)) - std::min(word_page, raw(page)));
  };
  Mailbox* nearest = nullptr;
  for (Mailbox* const box : recent_) {
    if (strangeness(*box, copy) != Strangeness::other_node &&
        (nearest == nullptr || remoteness(box) < remoteness(nearest)))
      nearest = box;
  }
  return nearest;
}

void Learner::note_strip(std::uint64_t count, const Copy& copy) {
  if (strips_.size() >= most_mailboxes) strips_.clear();
  if (copy.writer) strips_.emplace(count, *copy.writer, copy.written);
}

bool Learner::weigh(PageId page, Copy& copy, Evidence evidence) {
  if (!copy.writer) return copy.guessed = evidence == Evidence::guess, true;
  if (std::exchange(copy.guessed, false) && !strips_.contains({copy.used_at, *copy.writer, copy.written})) {
    timetable_of(copy).forget(page);
    copy.used_at = copy.life = 0;
  }
  if (evidence != Evidence::guess) return note_strip(beats_.count(), copy), true;
  // The pages before it may no longer be invalidated, and so have no such time to compare.
  if (copy.ignored == most_ignored || strips_.contains({beats_.count(), *copy.writer, copy.written}))
    return true;
  ++copy.ignored;
  // It may be used unseen, and the next use would then teach twice its period.
  if (copy.state == Copy::State::faulted && copy.used_at != beats_.count())
    timetable_of(copy).lose_track(page);
  return false;
}

void Learner::load(PageId page, Evidence evidence) {
  const bool certain = evidence >= Evidence::certain;
  const std::uint64_t now = beats_.count();
  if (now == 0) return;
  if (copies_.size() >= most_copies) forget_some();
  Copy& copy = copies_[page];
  if (is_declared(page) || copy.state == Copy::State::retired || !weigh(page, copy, evidence)) return;
  const bool hasty = certain && std::exchange(copy.hasty, false) && copy.state == Copy::State::asked;
  hasty_misses_ -= hasty ? 2 : 0;
  copy.certain |= certain;
  copy.proved |= certain && copy.writer;
  copy.loaded |= evidence != Evidence::awaited;
  if (copy.state == Copy::State::asked) copy.tried = true, copy.missed = false;

  const bool foreseen = timetable_of(copy).expects(page) &&
                        (copy.mailbox == nullptr ||
                         (copy.mailbox->open && strangeness(*copy.mailbox, copy) < Strangeness::other_rank));
  Mailbox* const box = foreseen ? copy.mailbox : mailbox_for(page, copy);
  if (box != copy.mailbox) {
    timetable_of(copy).forget(page);
    // Its last use was put down to another's word, as its writer was not known.
    if (box != nullptr && copy.used_at != 0 && copy.used_at >= box->waited_before &&
        copy.used_at < box->waited_at)
      box->timetable.used_before(page);
  }
  copy.mailbox = box;
  if (box != nullptr && certain)
    box->life = std::max(box->life, static_cast<std::uint32_t>(now + 1 - box->waited_at));

  Timetable& timetable = timetable_of(copy);
  // Waits that found their word here have gone unseen.
  if (box != nullptr && box->word / page_size == raw(page) && box->waited_before != 0 && !foreseen &&
      copy.used_at < box->waited_at)
    timetable.used_before(page);
  if (copy.state == Copy::State::spoilt && certain) timetable.refute(page);
  // Only a page that is rewritten between two uses is worth a cue.
  if (!copy.writer || (box == nullptr && (copy.life == 0 || shares_))) timetable.forget(page);
  // It was dropped too soon, or its last use was only presumed.
  const bool too_soon = box == nullptr && copy.used_at != now && now <= copy.spent_at();
  if (too_soon && !certain) return;
  if (too_soon) timetable.lose_track(page);
  timetable.use(page, certain);
  if (hasty) timetable.pass_first_trial(page);
  if (!(foreseen || hasty) || copy.state == Copy::State::spoilt) copy.state = Copy::State::faulted;
  if (copy.writer && copy.used_at != now && copy.spent_at() > copy.used_at) {
    note_site(copy.spent_at());
    note_site(box != nullptr ? box->waited_at : now - 1);
  }
  note_use(page, copy);
  // A script has the process fault on only some of a strip's pages.
  for (std::uint64_t above = raw(page) + 1;
       evidence == Evidence::likely && copy.writer && above <= raw(page) + tested_by_scripts; ++above)
    copy.proved |= used_at(above, now) && in_one_strip(page, PageId{above}) && has_proved(PageId{above});
  // A stream has brought those, and the process has gone through them.
  for (PageId below{raw(page) - 1}; certain && copy.writer && used_at(raw(below), now) &&
                                    in_one_strip(page, below) &&
                                    !std::exchange(copies_.at(below).proved, true);)
    below = PageId{raw(below) - 1};
}

void Learner::missing(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end() || found->second.state != Copy::State::asked) return;
  // An owner holds a page back for many reasons that say nothing of its cue.
  found->second.state =
      std::exchange(found->second.missed, true) ? Copy::State::spoilt : Copy::State::faulted;
}

void Learner::sample(PageId page, std::uint64_t digest) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  copy.alike = std::exchange(copy.digest, digest) == digest ? copy.alike + 1 : 0;
}

bool Learner::imitate(const Learner& other, PageId page) {
  using enum Copy::State;
  if (!other.knows(page) || is_declared(page)) return false;
  const Copy& theirs = other.copies_.at(page);
  const std::optional<std::uint64_t> then = beats_.count_at(theirs.used_after);
  Copy& own = copies_[page];
  if (!then || own.state == retired) return false;
  Mailbox* box = nullptr;
  if (theirs.mailbox != nullptr) {
    const auto same = mailboxes_.find(theirs.mailbox->word);
    box = same != mailboxes_.end() && same->second.waited_at == *then ? &same->second
                                                                      : mailbox_for(page, theirs);
    if (box == nullptr || !box->open || box->waited_at > *then ||
        strangeness(*box, theirs) == Strangeness::other_rank)
      return false;
  }
  timetable_of(own).forget(page);
  const bool loaded = own.loaded;
  own = theirs;
  own.loaded |= loaded;
  own.mailbox = box;
  own.used_at = *then;
  timetable_of(own).imitate(theirs.mailbox != nullptr ? theirs.mailbox->timetable : other.timetable_, page,
                            box != nullptr ? 0 : beats_.count() - *then);
  own.dropped_at = own.spent_at() > *then ? std::max(own.spent_at(), beats_.count() + 1) : 0;
  if (own.dropped_at != 0) drops_.add(own.dropped_at, page);
  if (own.hasty) hasty_until_.add(own.dropped_at, page);
  note_strip(*then, own);
  note_site(*then);
  note_site(*then - 1);
  return exchanges_ = true;
}

void Learner::vouch(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end() || found->second.state != Copy::State::asked) return;
  timetable_of(found->second).vouch(page);
  found->second.proved = true;
}

void Learner::locate(PageId page, NodeId owner) {
  const auto found = copies_.find(page);
  if (found == copies_.end() || !found->second.writer) return;
  Copy& copy = found->second;
  if (copy.writer->node != owner) copy.writer = Writer{owner};
  if (copy.mailbox != nullptr && copy.mailbox->word / page_size == raw(page))
    copy.mailbox->writer = copy.writer;
}

void Learner::store(PageId page, bool certain) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  if (const auto site = timetable_.site_at(found->second.used_at); site && found->second.mailbox == nullptr) {
    if (sharing_.size() >= most_mailboxes) sharing_.clear();
    Sharing& sharing = sharing_[*site];
    if (std::exchange(sharing.used_at, found->second.used_at) != found->second.used_at) sharing.pages = 0;
    sharing.certain |= certain && found->second.certain;
    if (++sharing.pages >= many_shared && sharing.certain) sharing.visits_left = visits_left_to_replay;
  }
  forget(page);
}

void Learner::forget(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  timetable_of(found->second).forget(page);
  copies_.erase(found);
}

bool Learner::left_to_replay(std::uint64_t count) const {
  const auto site = timetable_.site_at(count);
  const auto sharing = site ? sharing_.find(*site) : sharing_.end();
  return sharing != sharing_.end() && sharing->second.visits_left > 0;
}

bool Learner::used_at(std::uint64_t page, std::uint64_t count) const {
  const auto found = copies_.find(PageId{page});
  return found != copies_.end() && found->second.used_at == count;
}

void Learner::forget_strip(PageId page) {
  const std::uint64_t count = copies_.at(page).used_at;
  for (std::uint64_t below = raw(page) - 1; used_at(below, count); --below) forget(PageId{below});
  for (std::uint64_t above = raw(page); used_at(above, count); ++above) forget(PageId{above});
}

void Learner::forget_some() {
  for (const bool all : {false, true}) {
    if (copies_.size() < most_copies / 2) return;
    erase_if(copies_, [&](const auto& entry) {
      if (!all && entry.second.state != Copy::State::faulted) return false;
      return timetable_of(entry.second).forget(entry.first), true;
    });
  }
}

bool Learner::invalidated(PageId page, Writer writer, std::uint64_t beat) {
  using enum Copy::State;
  const auto found = copies_.find(page);
  if (found == copies_.end()) return false;
  Copy& copy = found->second;
  exchanges_ = true;
  const bool first = !copy.writer && copy.state == faulted;
  // An owner whose programs never meet others would send nothing until it was hurried.
  copy.writer = beat != 0 ? std::optional{writer} : std::nullopt;
  copy.rewritten = true;
  copy.doubted = false;
  if (beat == 0 && copy.ignored < most_ignored) ++copy.ignored;
  copy.written = beat;
  if (!copy.guessed) note_strip(copy.used_at, copy);
  if (copy.state == retired) return false;
  const bool was_kept = copy.state >= kept;
  if (copy.state != faulted) copy.state = was_kept ? changed : spoilt;
  if (was_kept || copy.used_at == 0) return false;
  if (Mailbox* const box = copy.mailbox) {
    const auto age = static_cast<std::uint32_t>(beats_.count() - box->waited_at);
    if (box->open) box->life = std::clamp(age, 1U, box->life);
    return false;
  }
  const std::uint64_t written_at =
      beat > beats_.name() ? beats_.count() + 1 : beats_.count_at(beat).value_or(0);
  const auto life = static_cast<std::uint32_t>(written_at - std::min(written_at, copy.used_at));
  // A loop's last round is presumed to be followed by another, which says nothing of the others' copies.
  if (life != 0) copy.life = copy.life != 0 ? std::min(copy.life, life) : life;
  if (life == 0 && copy.state == faulted) {
    copy.life = 0;
    // Its cues would go on fetching it, so no invalidation would tell its life again, which an import needs.
    if (!planted("cues-outlive-the-life")) timetable_.forget(page);
  }
  // A strip would otherwise be fetched on demand once more, which takes seconds between machines.
  if (!first || left_to_replay(copy.used_at) || life == 0 || hasty_misses_ >= most_hasty_misses ||
      !timetable_.alike(copy.used_at - 1, written_at) ||
      !(used_at(raw(page) - 1, copy.used_at) || used_at(raw(page) + 1, copy.used_at)))
    return false;
  ++hasty_misses_;
  copy.state = asked;
  // Otherwise a page that a stream had brought in vain would be invalidated once more.
  drops_.add(copy.dropped_at = written_at + 1 + life, page);
  hasty_until_.add(copy.dropped_at, page);
  note_site(written_at);
  return copy.hasty = true;
}

std::optional<Lesson> Learner::lesson(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return std::nullopt;
  const Copy& copy = found->second;
  if (copy.doubted && copy.alike != 0 && copy.most_alike == Copy{}.most_alike) return std::nullopt;
  Lesson lesson{.life = copy.life};
  if (const Mailbox* const box = copy.mailbox) {
    lesson.life = box->life;
    lesson.mailbox = box->gate(box->value);
    lesson.stride = box->stride;
    lesson.declared = box->declared.has_value();
  }
  // A cue of zeros has a siteless mailbox bring the page each time.
  lesson.declared ? void(lesson.cue_count = 1) : timetable_of(copy).teach(page, lesson);
  return lesson.cue_count != 0 && lesson.life != 0 ? std::optional{lesson} : std::nullopt;
}

void Learner::adopt(PageId page, const Lesson& lesson) {
  forget(page);
  Copy& copy = copies_[page] = {.state = Copy::State::asked, .writer = Writer{}, .life = lesson.life};
  if (lesson.mailbox != Gate{}) {
    Mailbox& box = mailbox(lesson.mailbox.page, lesson.mailbox.offset);
    box.value = lesson.mailbox.value;
    box.stride = lesson.stride;
    box.life = lesson.life;
    box.siteless = lesson.declared;
    copy.mailbox = &box;
  }
  timetable_of(copy).adopt(page, lesson);
}

void Learner::retire(PageRun run) {
  if (is_declared(run.first)) return;
  timetable_of(copies_.at(run.first)).retire(run);
  for (const PageId page : run.pages()) copies_.at(page).state = Copy::State::retired;
}

std::optional<Gate> Learner::resume(PageRun run, bool in_doubt) {
  const auto is_retired = [&](PageId page) {
    return has_loaded(page) && copies_.at(page).state == Copy::State::retired;
  };
  const auto pages = run.pages();
  const auto any =
      std::ranges::find_if(pages, [&](PageId page) { return is_retired(page) || is_declared(page); });
  if (any == pages.end()) return std::nullopt;
  Mailbox* const box = copies_.at(*any).mailbox;
  const std::optional<std::uint64_t> ago = timetable_of(copies_.at(*any)).resume(run, in_doubt);
  const bool in_use = box != nullptr ? box->open && (box->declared || ago == 0) : ago == 0;
  for (const PageId page : pages | std::views::filter(is_retired)) {
    Copy& copy = copies_.at(page);
    copy.state = in_use ? Copy::State::asked : Copy::State::faulted;
    copy.proved = !in_doubt;
    copy.doubted |= in_doubt;
    copy.used_at = box != nullptr ? (ago == 0 ? box->waited_at : 0) : ago ? beats_.count() - *ago : 0;
    if (in_use) copy.used_after = beats_.name(), drops_.add(copy.dropped_at = copy.spent_at(), page);
  }
  if (box == nullptr) {
    timetable_.forecast(forecasts_);
    ask(forecasts_, nullptr, amendment_);
    return in_use ? std::optional{Gate{}} : std::nullopt;
  }
  forecast(*box, amendment_);
  if (box->declared && !box->open) amendment_.fetch.push_back({run, box->next_value()});
  return in_use ? std::optional{box->gate(box->value)} : std::nullopt;
}

bool Learner::is_declared(PageId page) const {
  const auto found = copies_.find(page);
  return found != copies_.end() && found->second.mailbox != nullptr && found->second.mailbox->declared;
}

std::optional<Learner::Writer> Learner::writer_of(PageId page) const {
  const auto found = copies_.find(page);
  return found != copies_.end() ? found->second.writer : std::nullopt;
}

bool Learner::knows(PageId page) const {
  const auto found = copies_.find(page);
  return found != copies_.end() && found->second.writer && found->second.used_at != 0 &&
         !found->second.guessed && found->second.state != Copy::State::retired && !is_declared(page);
}

bool Learner::only_flags(PageId page) const {
  const auto found = copies_.find(page);
  return found != copies_.end() && found->second.rewritten && !found->second.loaded && !is_declared(page);
}

bool Learner::reads(PageId page) const {
  const auto found = copies_.find(page);
  return found != copies_.end() && found->second.certain && !left_to_replay(found->second.used_at);
}

bool Learner::watches(PageId page) const {
  const auto found = copies_.find(page);
  if (found == copies_.end() || left_to_replay(found->second.used_at)) return false;
  const Copy& copy = found->second;
  return copy.writer ? copy.mailbox == nullptr && copy.life == 0 : copy.ignored < most_ignored;
}

bool Learner::expects(PageId page) const {
  const auto found = copies_.find(page);
  if (found == copies_.end() || found->second.state != Copy::State::asked) return false;
  const Copy& copy = found->second;
  if (copy.mailbox != nullptr) return copy.mailbox->open && copy.used_at >= copy.mailbox->waited_at;
  return copy.hasty || copy.used_at == beats_.count();
}

bool Learner::in_one_strip(PageId one, PageId other) const {
  return has_loaded(one) && has_loaded(other) && writer_of(one) == writer_of(other) &&
         copies_.at(one).written == copies_.at(other).written;
}

Fallback Learner::obstacle(PageId page) const {
  const auto found = copies_.find(page);
  const bool races = found != copies_.end() && found->second.mailbox == nullptr && found->second.life == 0;
  return races ? Fallback::overwritten : Fallback::unforeseen;
}

bool Learner::plans_for(PageId page) const {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return false;
  return found->second.state != Copy::State::faulted || is_declared(page);
}

}  // namespace fdsm
