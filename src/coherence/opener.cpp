#include "coherence/opener.h"

namespace fdsm {
namespace {

/// The array may end anywhere, and the next be another node's. So the lead doubles only while it is short.
constexpr std::uint64_t doubling_lead = 256;
/// From the second page on, if no other node has a rank that could want them.
constexpr std::uint64_t lead_without_rivals = 32;
constexpr std::uint64_t pages_behind_each = 8;
/// Installing them takes a few milliseconds.
constexpr std::uint64_t longest_lead = 2048;
/// A field may be written only every few steps. To hash it meanwhile costs less than its faults.
constexpr int most_idle_cuts = 64;
constexpr std::size_t most_wishes = 256;
constexpr std::size_t most_refusals = 4096;

}  // namespace

std::uint64_t Opener::filled_before(PageId page) {
  PageId first = page;
  while (first != PageId{} && raw(page) - raw(first) < pages_behind_each * longest_lead) {
    const Page* before = table_.peek(PageId{raw(first) - 1});
    if (before == nullptr || before->version.serial != 0) break;
    if (!before->dirty() && !(context_.has_whole_job() && before->resident())) break;
    first = before->id;
  }
  return raw(page) - raw(first);
}

// A quarter is left for the pages that ranks ask for.
std::uint64_t Opener::room() const {
  const auto below = [](std::uint64_t limit, std::uint64_t used) { return limit - std::min(limit, used); };
  return std::min(below(context_.resident_limit / 4 * 3, context_.counters.resident_pages),
                  below(context_.dirty_limit(), context_.counters.dirty_pages));
}

bool Opener::follows_fill(ProcessId process, PageId page) {
  if (!context_.settings.tuning.prefetch || wishes_.size() >= most_wishes) return false;
  if (const Page* own = table_.peek(page); own != nullptr && (own->version.serial != 0 || own->dirty()))
    return false;
  std::uint64_t filled = filled_before(page);
  if (filled != 0 && context_.has_whole_job()) filled = std::max(filled, lead_without_rivals);
  if (filled < context_.settings.least_fill) return false;
  const std::uint64_t lead =
      std::min({std::max(std::min(filled, doubling_lead), filled / pages_behind_each), longest_lead, room()});
  if (std::ranges::any_of(wishes_, [&](const Wish& wish) { return wish.run.overlaps({page, lead + 1}); }))
    return true;

  PageId first{raw(page) + 1};
  const PageId end{std::min(raw(first) + lead, context_.layout.block_pages())};
  // Other guesses have asked for these.
  for (const Page* next = nullptr; first < end && (next = table_.peek(first)) != nullptr;
       first = PageId{raw(first) + 1}) {
    if (!next->activity || !next->activity->demand.write) return false;
  }
  if (first >= end) return lead > 0;
  if (refused_.contains(table_.stripe_of(first).first)) return false;
  // The next run then begins with its stripe.
  const PageId whole = table_.stripe_of(PageId{raw(end) - 1}).first;
  wishes_.push_back({process, PageRun::between(first, whole > first && lead >= doubling_lead ? whole : end)});
  return true;
}

bool Opener::opens_run(PageId page, ProcessId faulter) {
  const Page* run = table_.peek(page);
  if (run == nullptr || !run->is_run() || !context_.lending()) return false;
  // It was saved early, and only this page is known to be late.
  if (!run->dirty() && run->hints.rewritten) return false;
  if (faulter != ProcessId{} || to_open_.empty() || !run->pages().overlaps({to_open_.back().page}))
    to_open_.push_back({faulter, page});
  return true;
}

void Opener::ask(Wish& wish) {
  const Tenancy* tenancy = tenancies_.obtain(context_.layout.shard_of(wish.run.first), true);
  if (tenancy == nullptr) return;
  wish.asked = true;
  const msg::Adopt adopt{{wish.run.first, tenancy->view.generation}, wish.run.count, true};
  if (tenancy->view.steward != context_.self) return links_.send(tenancy->view.steward, adopt);
  // The steward owns the rest anyway.
  static_cast<void>(take(reloader_.find_blanks(adopt)));
}

msg::Regained Opener::take(const msg::Regained& answer) {
  msg::Regained rest{answer.subject, {}, answer.kind};
  const auto wish =
      std::ranges::find(wishes_, answer.subject.page, [](const Wish& one) { return one.run.first; });
  if (wish == wishes_.end()) return answer;
  const ProcessId process = wish->process;
  wishes_.erase(wish);
  if (answer.versions.empty()) {
    if (refused_.size() >= most_refusals) refused_.clear();
    refused_.insert(table_.stripe_of(answer.subject.page).first);
    return rest;
  }
  if (!context_.lending() || !local_.may_open(Page{answer.subject.page})) return answer;
  const bool stewards =
      tenancies_.find(context_.layout.shard_of(answer.subject.page))->view.steward == context_.self;
  const PageRun granted{answer.versions.front().first, answer.versions.front().pages};
  for (PageRun run{granted.first, 0}; run.end() < granted.end();) {
    run = {run.end(), 0};
    const PageId end = std::min(granted.end(), table_.stripe_of(run.first).end());
    while (run.end() < end && !table_.knows(run.end())) ++run.count;
    if (run.count == 0) {
      append(rest.versions, run.first, {});
      run.count = 1;
      continue;
    }
    Page& page = table_.add(run);
    page.become_owner();
    page.epoch = stewards ? 0 : 1;
    frames_.open_blank(page, process);
    context_.counters.blank_pages_taken += run.count;
  }
  return rest;
}

std::vector<Opener::Store> Opener::advance() {
  if (!context_.lending()) wishes_.clear();
  // An answer at hand takes its wish away.
  for (std::size_t index = wishes_.size(); index > 0; --index) {
    if (!wishes_[index - 1].asked) ask(wishes_[index - 1]);
  }
  std::vector<Store> left;
  if (to_open_.empty()) return left;
  std::ranges::sort(to_open_, {}, &Store::page);
  for (const Store& store : std::exchange(to_open_, {})) {
    Page* run = table_.peek(store.page);
    const bool opens = run != nullptr && run->is_run() && context_.lending() && local_.may_open(*run);
    if (opens && run->access() != Access::write) {
      run->hints.rewritten = run->hints.rewritten || run->hints.changed_in_epoch || run->reverted > 0;
      run->hints.stays_open = static_cast<std::uint8_t>(
          std::clamp<int>(4 * run->reverted, run->hints.stays_open, most_idle_cuts));
      frames_.allow_writing(*run);
    }
    if (store.process == ProcessId{}) continue;
    opens ? void(++context_.counters.local_faults) : left.push_back(store);
  }
  frames_.apply();
  return left;
}

void Opener::forfeit(ShardId shard) {
  std::erase_if(wishes_, [&](const Wish& wish) { return context_.layout.shard_of(wish.run.first) == shard; });
  refused_.clear();
}

}  // namespace fdsm
