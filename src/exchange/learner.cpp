#include "exchange/learner.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// When there are more of either, those that have come to nothing are forgotten, or else all.
constexpr std::size_t most_copies = 65536;
constexpr std::size_t most_mailboxes = 4096;
/// In beats. A later load is not put down to a wait.
constexpr std::uint64_t longest_mailbox_life = 32;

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
  drops_ = {};
  next_ = {};
  barrier_at_ = 0;
  leader_ = nullptr;
  recent_.clear();
  timetable_.rewind();
  for (auto& [word, box] : mailboxes_) {
    box.timetable.rewind();
    box = {.word = word, .writer = box.writer, .life = box.life, .timetable = std::move(box.timetable)};
  }
  for (auto& [page, copy] : copies_)
    copy = {.writer = copy.writer, .life = copy.life, .mailbox = copy.mailbox};
}

const Plan& Learner::barrier(std::uint64_t number, std::uint32_t site) {
  beats_.barrier(number);
  barrier_at_ = beats_.count();
  return beat(site, nullptr);
}

const Plan& Learner::board(std::uint32_t site) {
  beats_.board();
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
  ask(forecasts_, nullptr);

  std::vector<PageId> spent = drops_.take(now + 1);
  std::ranges::sort(spent);
  for (const PageId page : spent) {
    const auto copy = copies_.find(page);
    if (copy != copies_.end() && copy->second.spent_at() == now + 1) append(next_.drop, page);
  }
  std::swap(proposed_, next_);
  next_.fetch.clear();
  next_.drop.clear();
  return proposed_;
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
  mailbox(wait.page, wait.offset).writer = writer;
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
  box.waited_at = beats_.count();
  if (std::ranges::count(recent_, &box) == 0) recent_.push_back(&box);
  if (box.declared) {
    mail_.push_back(*box.declared);
    return next_.drop.push_back(*box.declared);
  }
  const std::span<const PageId> pages = box.timetable.beat(box.siteless ? 0 : site);
  presume(pages);
  for (const PageId page : pages) append(mail_, page);
  box.timetable.forecast(forecasts_);
  std::erase_if(forecasts_, [&](const Timetable::Forecast& forecast) {
    const auto copy = copies_.find(forecast.page);
    const bool in_use = copy != copies_.end() && copy->second.used_at == beats_.count();
    if (in_use) box.put_off.push_back(forecast);
    return in_use;
  });
  ask(forecasts_, &box);
}

void Learner::close(Mailbox& box) {
  if (!std::exchange(box.open, false)) return;
  if (box.declared) return next_.fetch.push_back({*box.declared, box.next_value()});
  box.timetable.judge();
  box.timetable.forecast(box.put_off);
  ask(box.put_off, &box);
}

void Learner::ask(std::vector<Timetable::Forecast>& pages, const Mailbox* box) {
  using enum Copy::State;
  const Gate when = box != nullptr ? box->next_value() : Gate{};
  std::ranges::sort(pages, {}, &Timetable::Forecast::page);
  for (const auto [page, on_trial] : pages) {
    const auto found = copies_.find(page);
    if (found == copies_.end()) continue;
    Copy& copy = found->second;
    if (copy.state == overdue) {
      forget_strip(page);
      continue;
    }
    copy.state = copy.state == kept ? overdue : asked;
    if (copy.state == overdue) continue;
    Plan::Fetch* const last = next_.fetch.empty() ? nullptr : &next_.fetch.back();
    if (last != nullptr && raw(last->run.first) + last->run.count == raw(page) && last->when == when &&
        last->mapped != on_trial) {
      ++last->run.count;
    } else {
      next_.fetch.push_back({{page}, when, !on_trial});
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
  if (std::exchange(copy.used_at, beats_.count()) == beats_.count() || copy.state >= Copy::State::kept)
    return;
  if (copy.spent_at() > copy.used_at) drops_.add(copy.spent_at(), page);
}

Learner::Mailbox* Learner::mailbox_for(PageId page, const Copy& copy) {
  const auto remoteness = [&](const Mailbox* box) {
    const std::uint64_t word_page = box->word / page_size;
    return std::tuple(word_page != raw(page), ~box->waited_at, box != copy.mailbox,
                      std::max(word_page, raw(page)) - std::min(word_page, raw(page)));
  };
  Mailbox* nearest = nullptr;
  for (Mailbox* const box : recent_) {
    const bool fits = !box->declared && box->writer && (!copy.writer || box->writer == copy.writer);
    if (fits && (nearest == nullptr || remoteness(box) < remoteness(nearest))) nearest = box;
  }
  return nearest;
}

void Learner::load(PageId page, bool certain) {
  const std::uint64_t now = beats_.count();
  if (now == 0) return;
  if (copies_.size() >= most_copies) forget_some();
  Copy& copy = copies_[page];
  if (copy.mailbox != nullptr && copy.mailbox->declared) return;
  const bool hasty = certain && std::exchange(copy.hasty, false) && copy.state == Copy::State::asked;
  hasty_misses_ -= hasty ? 2 : 0;
  copy.certain |= certain;
  copy.tried = copy.tried || copy.state == Copy::State::asked;

  const bool foreseen = timetable_of(copy).expects(page) && (copy.mailbox == nullptr || copy.mailbox->open);
  Mailbox* const box = foreseen ? copy.mailbox : mailbox_for(page, copy);
  if (box != copy.mailbox) timetable_of(copy).forget(page);
  copy.mailbox = box;
  if (box != nullptr && certain)
    box->life = std::max(box->life, static_cast<std::uint32_t>(now + 1 - box->waited_at));

  Timetable& timetable = timetable_of(copy);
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
  note_use(page, copy);
}

void Learner::missing(PageId page) {
  const auto found = copies_.find(page);
  if (found != copies_.end() && found->second.state == Copy::State::asked)
    found->second.state = Copy::State::spoilt;
}

void Learner::sample(PageId page, std::uint64_t digest) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  copy.alike = std::exchange(copy.digest, digest) == digest ? copy.alike + 1 : 0;
}

void Learner::vouch(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end() || found->second.state != Copy::State::asked) return;
  timetable_of(found->second).vouch(page);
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

bool Learner::invalidated(PageId page, NodeId writer, std::uint64_t beat) {
  using enum Copy::State;
  const auto found = copies_.find(page);
  if (found == copies_.end()) return false;
  Copy& copy = found->second;
  exchanges_ = true;
  const bool first = !copy.writer && copy.state == faulted;
  // An owner whose programs never meet others would send nothing until it was hurried.
  copy.writer = beat != 0 ? std::optional{writer} : std::nullopt;
  const bool was_kept = copy.state >= kept;
  if (copy.state != faulted) copy.state = was_kept ? proved : spoilt;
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
  return copy.hasty = true;
}

std::optional<Lesson> Learner::lesson(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return std::nullopt;
  const Copy& copy = found->second;
  if (copy.alike != 0 && copy.most_alike == Copy{}.most_alike) return std::nullopt;
  Lesson lesson{.life = copy.life};
  if (const Mailbox* const box = copy.mailbox) {
    lesson.life = box->life;
    lesson.mailbox = box->next_value();
    lesson.mailbox.value = box->value;
    lesson.stride = box->stride;
    lesson.declared = box->declared.has_value();
  }
  // A cue of zeros has a siteless mailbox bring the page each time.
  lesson.declared ? void(lesson.cue_count = 1) : timetable_of(copy).teach(page, lesson);
  return lesson.cue_count != 0 && lesson.life != 0 ? std::optional{lesson} : std::nullopt;
}

void Learner::adopt(PageId page, const Lesson& lesson) {
  forget(page);
  Copy& copy = copies_[page] = {.state = Copy::State::asked, .life = lesson.life};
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

void Learner::doubt(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  timetable_of(found->second).doubt(page);
  if (std::exchange(found->second.retired, false)) found->second.state = Copy::State::faulted;
}

void Learner::retire(PageId page) {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return;
  found->second.retired = true;
  found->second.used_at = 0;
  timetable_of(found->second).retire(page);
}

bool Learner::is_declared(PageId page) const {
  const auto found = copies_.find(page);
  return found == copies_.end() || (found->second.mailbox != nullptr && found->second.mailbox->declared);
}

bool Learner::plans_for(PageId page) const {
  const auto found = copies_.find(page);
  if (found == copies_.end()) return false;
  const Copy& copy = found->second;
  return copy.state != Copy::State::faulted || (copy.mailbox != nullptr && copy.mailbox->declared);
}

}  // namespace fdsm
