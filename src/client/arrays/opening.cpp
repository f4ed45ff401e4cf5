#include "client/arrays/opening.h"

#include "arrays/boundaries.h"
#include "arrays/connected.h"
#include "client/arrays/creation.h"
#include "client/attachment.h"
#include "job/presence.h"

namespace fdsm {

using arrays::Checked;
using arrays::Heading;
using arrays::Premises;
using arrays::Stamp;

constexpr std::size_t pages_at_once = 1024;

Purpose purpose_of(Purpose::Kind kind, const arrays::Array& array, const arrays::Cut& cut) {
  std::string text = array.name + arrays::form_of(array);
  text.append(reinterpret_cast<const char*>(&cut), sizeof cut);
  return {.kind = kind, .argument = std::hash<std::string>{}(text)};
}

Checked<std::uint64_t> reduce_over_ranks(const Attachment& self, Reduction reduction, std::uint64_t value) {
  if (self.place->ranks == 1) return value;
  const call::Barrier meeting{.purpose = {.kind = Purpose::Kind::allreduce,
                                          .element = Element::uint64,
                                          .reduction = reduction,
                                          .argument = 1,
                                          .bytes = sizeof value},
                              .values = job::bytes_of(value)};
  const auto answer = arrays::ask(*self.link, meeting, {});
  ARRAYS_TRY(answer);
  const std::vector<std::byte>& values = std::get<Combined>(answer->report).values;
  std::memcpy(&value, values.data(), std::min(values.size(), sizeof value));
  return value;
}

Opening::Opening(Attachment& self, const arrays::Array& wanted, const arrays::Cut& cut)
    : self_(self),
      wanted_(wanted),
      tiles_(wanted, cut),
      berth_(wanted, cut),
      heading_{Heading::State::tiled, berth_.bytes(), cut},
      reach_{*self.link},
      rank_(static_cast<std::uint32_t>(self.place->rank)),
      next_meeting_(purpose_of(Purpose::Kind::tile_open, wanted, cut)),
      locks_(*self.link),
      call_(*self.link, Timeout{}) {}

Checked<Premises> Opening::run() {
  ARRAYS_TRY(meet());
  ARRAYS_TRY(check_released());
  return move_in(false);
}

Checked<void> Opening::check_released() const {
  const auto whole = Caller::Whole::to_the_end(*self_.link);
  constexpr std::uint32_t nobody = UINT32_MAX;
  std::uint32_t holder = nobody;
  self_.listing->visit_all([&](Attachment& handle) {
    if (handle.views.has_other_than(wanted_, heading_)) holder = rank_;
  });
  const auto first = reduce_over_ranks(self_, Reduction::min, holder);
  ARRAYS_TRY(first);
  if (*first == nobody) return {};
  return Views::refuse_unreleased(wanted_,
                                  *first == rank_ ? "this process" : "rank " + std::to_string(*first));
}

// The meeting keeps a rank that is slow to read the restored heading from finding the new one.
Checked<Premises> Opening::repeat() {
  ARRAYS_TRY(meet());
  return move_in(true);
}

Checked<Premises> Opening::move_in(bool repeated) {
  const auto whole = Caller::Whole::to_the_end(*self_.link);
  const auto earlier = self_.views.remove(arrays::name_of(wanted_));
  auto premises = follow_plan(repeated);
  while (!premises && premises.error().code == FDSM_INVALID && overtaken()) premises = follow_plan(repeated);
  if (notice_) ARRAYS_TRY(notice_->end_opening(reach_));
  if (!premises && earlier) ARRAYS_TRY(self_.views.add(*earlier));
  if (premises) ARRAYS_TRY(add_view(*premises));
  return premises;
}

bool Opening::overtaken() {
  const Arrangement planned = std::exchange(reach_.arrangement, {});
  if (planned == Arrangement{}) return false;
  const auto now = Stamp::read(reach_);
  return now && now->arrangement != planned;
}

Checked<void> Opening::add_view(const Premises& premises) const {
  const PageId berth{premises.berths(rank_ + 1, berth_.bytes()).at(rank_) / page_size};
  // A job's cells stay until this rank's next collective call.
  const Arrangement seen = self_.place->in_job ? self_.link->channel().arrangement.load() : arrangement_;
  return self_.views.add({premises.array(), heading_, {berth, berth_.bytes() / page_size}, seen});
}

Checked<Premises> Opening::follow_plan(bool repeated) {
  const auto plan = share(rank_ == 0 ? make_plan(repeated) : Plan{});
  ARRAYS_TRY(plan);
  auto premises = look_up();
  ARRAYS_TRY(premises);
  if (plan->way != Way::stay) ARRAYS_TRY(carry_out(*plan, *premises));
  return premises;
}

Checked<Premises> Opening::look_up() const {
  const auto all = arrays::directory_behind(*self_.link).list();
  ARRAYS_TRY(all);
  auto premises = Premises::find(wanted_.name, *all);
  if (premises) ARRAYS_TRY(arrays::place(wanted_, *all, self_.size()));
  return premises;
}

Checked<Opening::Plan> Opening::make_plan(bool repeated) {
  // One that has given notice has the lock already.
  if (!notice_) ARRAYS_TRY(wait_for_others([&] { return locks_.keep_out_openings(); }));
  if (!self_.place->in_job) {
    const auto now = Stamp::read(reach_);
    ARRAYS_TRY(now);
    if (now->replacing()) return arrays::refuse(std::string{why_not(BlockUse::write, now->block)});
    arrangement_ = now->arrangement;
  }
  auto premises = look_up();
  if (!premises && premises.error().code != FDSM_NOT_FOUND) ARRAYS_TRY(premises);
  const auto before = premises ? premises->read_any_heading(reach_) : Heading{};
  ARRAYS_TRY(before);

  const auto outlast = [&](std::span<const std::uint32_t> seats) { return await_viewers(seats); };
  Checked<Plan> plan;
  if (*before != heading_) {
    if (!self_.place->in_job) ARRAYS_TRY(check_no_job());
    if (premises && !repeated) ARRAYS_TRY(self_.tiles.viewers().check_alone(*self_.link, *premises, outlast));
    ARRAYS_TRY(give_notice(premises, *before));
    if (premises) plan = plan_move(*premises, repeated);
    ARRAYS_TRY(plan);
    if (premises && self_.place->in_job && (plan->way == Way::in_place || premises->is_plain(*before)))
      ARRAYS_TRY(note_move());
    const std::uint64_t spare =
        plan->way == Way::by_spare ? plan->staged_at + tiles_.count() * berth_.frame_bytes() : 0;
    const bool is_new = !premises;
    premises = create_between_loads(*self_.link, self_.place->in_job, [&](arrays::Directory& directory) {
      return Premises::reserve(directory, wanted_, {tiles_.count(), berth_.bytes(), spare}, self_.size());
    });
    ARRAYS_TRY(premises);
    // Another process may have made it as a plain one meanwhile.
    if (is_new && !premises->made_tiled())
      return arrays::refuse(arrays::label_of(wanted_.name) + " was created meanwhile; open it again");
    if (is_new) plan->way = Way::blank;
    if (plan->way > Way::blank) ARRAYS_TRY(keep_boundaries(*premises, plan->before));
  }
  if (!self_.place->in_job) ARRAYS_TRY(self_.tiles.viewers().join(*self_.link, *premises, outlast));
  return plan;
}

Checked<void> Opening::keep_boundaries(const Premises& premises, const Heading& before) const {
  const auto all = arrays::directory_behind(*self_.link).list();
  ARRAYS_TRY(all);
  return arrays::Boundaries{reach_, premises, *all}.keep(
      before, heading_.cut, [&](const arrays::Array& edge) {
        return create_between_loads(*self_.link, self_.place->in_job, [&](arrays::Directory& directory) {
          return directory.create(edge, self_.size())
              .and_then([&](const auto&) { return directory.list(); })
              .and_then([&](const auto& now) { return Premises::find(edge.name, now); });
        });
      });
}

// A lock that is free must be had even if the call's time is up, or a short timeout would never open a tile.
Checked<void> Opening::wait_for_others(const std::function<Checked<void>()>& wait) const {
  {
    const Caller::Whole moment{*self_.link, std::chrono::ceil<Timeout>(self_.link->lease() / 3)};
    if (wait()) return {};
  }
  const auto rest = Caller::Whole::as_part_of(call_);
  return wait();
}

Checked<std::vector<std::uint32_t>> Opening::await_viewers(std::span<const std::uint32_t> seats) const {
  std::vector<std::uint32_t> gone;
  const auto wait = [&]() -> Checked<void> {
    gone = ArrayLocks{*self_.link}.try_each(seats, job::lock_patience(*self_.link));
    if (gone.size() == seats.size() || Caller{*self_.link, Timeout{}}.standing() == Outcome::ok) return {};
    return arrays::refuse(last_error() + std::string{" while another process had a tile of the array open"},
                          FDSM_UNAVAILABLE);
  };
  return wait_for_others(wait).map([&] { return gone; });
}

Checked<void> Opening::give_notice(const Checked<Premises>& premises, const Heading& before) {
  const auto stamp = Stamp::begin_opening(reach_, arrays::name_of(wanted_));
  ARRAYS_TRY(stamp);
  notice_ = *stamp;
  const Arrangement looked_up = std::exchange(arrangement_, stamp->arrangement);
  if (!self_.place->in_job) {
    if (arrangement_ != Arrangement{looked_up.recuts + 1, looked_up.restores}) {
      reach_.arrangement = looked_up;
      return arrays::refuse("a restore or a load has come since the array was looked up");
    }
    // A job that began just now has missed the notice. The ranks of a later one wait for this opening.
    if (stamp->job != Stamp::Job::none) ARRAYS_TRY(check_no_job());
    if (stamp->restoring)
      return arrays::refuse("a restore is under way or was cut short; open the tile after one has ended",
                            FDSM_UNAVAILABLE);
    reach_.arrangement = stamp->arrangement;
  }
  if (!premises) return {};
  ARRAYS_TRY(stamp->tell_node(*self_.link));
  // Only its ranks can write then, and their nodes hear of it with the plan.
  if (stamp->job == Stamp::Job::restored) return {};
  const call::Spread spread{premises->shards(self_.link->layout(), before.state == Heading::State::staged)};
  return arrays::ask(*self_.link, spread, {}).map([](const Answer&) {});
}

// Its launchers then put the block back before they start the ranks again.
Checked<void> Opening::note_move() const {
  const auto noted = job::read_record(*self_.link).and_then([&](const job::JobRecord& known) {
    return job::change_record(*self_.link, known, job::NoteMove{});
  });
  if (!noted) return arrays::refuse(last_error(), raw(noted.error()));
  return {};
}

// A process that only wants to look would take the array from under a job's ranks, or the job's room.
Checked<void> Opening::check_no_job() const {
  const auto job = job::current_job(*self_.link, {});
  if (!job) return arrays::refuse(last_error(), raw(job.error()));
  if (!job->active()) {
    const std::string_view closed = why_not(BlockUse::write, job->block.now);
    if (closed.empty()) return {};
    return arrays::refuse(std::string{closed});
  }
  return arrays::refuse("a job is running, and " + arrays::label_of(wanted_.name) +
                        " cannot be cut anew under it; use fdsm_array_get");
}

Checked<Opening::Plan> Opening::plan_move(const Premises& premises, bool repeated) {
  const auto stamp = Stamp::read(reach_);
  ARRAYS_TRY(stamp);
  const Stamp::Job job = self_.place->in_job ? stamp->job : Stamp::Job::none;
  const auto before = premises.read_heading(reach_);
  // The last attempt failed while it moved them in place, and the coming restore brings the cells back.
  if (!before && before.error().code == FDSM_INVALID && job == Stamp::Job::yet_to_restore) return Plan{};
  ARRAYS_TRY(before);
  if (before->state == Heading::State::unused && premises.made_tiled()) return Plan{.way = Way::blank};
  if (before->state == Heading::State::staged) return Plan{.way = Way::from_spare, .before = *before};
  const Plan in_place{.way = Way::in_place, .before = *before};
  if (job == Stamp::Job::restored && !repeated) return in_place;
  const auto used = arrays::directory_behind(*self_.link).list().and_then([&](const auto& all) {
    return Premises::spare_in_use(reach_, all);
  });
  ARRAYS_TRY(used);
  // A program that opens its tile before the restore may read it then, in its next attempt too. Its first
  // opening has usually left a spare that is large enough.
  const bool fits = *used + tiles_.count() * berth_.frame_bytes() <= premises.spare_bytes();
  if (job == Stamp::Job::restored && !fits) return in_place;
  return Plan{.way = Way::by_spare, .staged_at = *used, .before = *before};
}

Checked<Opening::Plan> Opening::share(const Checked<Plan>& plan) const {
  if (self_.place->ranks == 1) return plan;
  Plan told = plan.value_or(Plan{});
  if (!plan) {
    told.code = plan.error().code;
    plan.error().cause.copy(told.cause.data(), told.cause.size() - 1);
  }
  call::Barrier meeting{
      .purpose = {.kind = Purpose::Kind::broadcast, .argument = sizeof told, .bytes = sizeof told}};
  if (rank_ == 0) meeting.values = job::bytes_of(told);
  const auto answer = arrays::ask(*self_.link, meeting, {});
  ARRAYS_TRY(answer);
  if (rank_ != 0) {
    const std::vector<std::byte>& values = std::get<Combined>(answer->report).values;
    std::memcpy(static_cast<void*>(&told), values.data(), std::min(values.size(), sizeof told));
  }
  if (told.code != FDSM_OK) return arrays::refuse(told.cause.data(), told.code);
  return told;
}

// The old berths and the new ones overlap, so every rank has all its cells in hand before any is stored. At
// each moment the heading leads to a whole copy that is saved, unless the checkpoint has one.
Checked<void> Opening::carry_out(const Plan& plan, const Premises& premises) {
  const std::uint64_t berth = premises.berths(tiles_.count(), berth_.bytes()).at(rank_);
  const arrays::Box frame = tiles_.frame(rank_);
  const std::size_t bytes = frame.cells() * arrays::element_type(wanted_.type)->bytes;
  if (plan.way == Way::blank) {
    ARRAYS_TRY(announce(premises, heading_));
    (void)fdsm_prefetch(&self_, berth, bytes, 1);
    return {};
  }

  // Cells that had wrapped around are no boundary values.
  arrays::Box lasting = frame;
  for (std::size_t axis = 0; axis < frame.dimensions; ++axis) {
    if (plan.before.cut.periodic[axis] == 0 || heading_.cut.periodic[axis] != 0) continue;
    lasting.first[axis] = 0;
    lasting.end[axis] = arrays::box_of(premises.array()).end[axis];
  }
  arrays::Cells before{reach_, premises, plan.before};
  before.keep_within(lasting);
  std::vector<std::byte> cells(bytes);
  ARRAYS_TRY(arrays::directory_behind(*self_.link).list().and_then([&](const auto& all) {
    return arrays::Boundaries{reach_, premises, all}.get(heading_.cut, frame, cells.data());
  }));
  ARRAYS_TRY(before.get(frame, cells.data()));
  if (plan.way == Way::by_spare) {
    const Heading staged{Heading::State::staged, berth_.frame_bytes(), heading_.cut, plan.staged_at};
    const std::uint64_t own = staged.staged_at + rank_ * staged.berth_bytes;
    ARRAYS_TRY(store(cells, [&](std::uint64_t done) { return premises.in_spare(own + done); }));
    ARRAYS_TRY(announce(premises, staged));
  } else if (plan.way == Way::in_place) {
    ARRAYS_TRY(announce(premises, {Heading::State::moving}));
  }
  ARRAYS_TRY(store(cells, [&](std::uint64_t done) { return berth + done; }));
  return announce(premises, heading_);
}

Checked<void> Opening::store(std::span<const std::byte> cells,
                             const std::function<std::uint64_t(std::uint64_t)>& offset_of) const {
  if (!self_.place->in_job) return write(cells, offset_of);
  for (std::size_t done = 0, end = 0; done < cells.size(); done = end) {
    const std::uint64_t first = offset_of(done);
    while (end < cells.size() && offset_of(end) == first + (end - done))
      end = std::min(cells.size(), end + page_size);
    (void)fdsm_prefetch(&self_, first, end - done, 1);
    std::memcpy(static_cast<std::byte*>(Mapping::current()->base()) + first, &cells[done], end - done);
  }
  return arrays::ask(*self_.link, call::Sync{}, {}).map([](const Answer&) {});
}

Checked<void> Opening::write(std::span<const std::byte> cells,
                             const std::function<std::uint64_t(std::uint64_t)>& offset_of) const {
  std::vector<Call> writes;
  for (std::size_t done = 0; done < cells.size();) {
    const auto page = cells.subspan(done, std::min(page_size, cells.size() - done));
    writes.emplace_back(call::Modify{
        PageId{offset_of(done) / page_size}, {.data = {page.begin(), page.end()}}, reach_.arrangement});
    done += page.size();
    if (writes.size() == pages_at_once || done == cells.size())
      ARRAYS_TRY(arrays::ask_all(*self_.link, std::exchange(writes, {}), {}));
  }
  return {};
}

Checked<void> Opening::meet() {
  ARRAYS_TRY(arrays::ask(*self_.link, call::Barrier{next_meeting_}, {}));
  ++next_meeting_.part;
  return {};
}

Checked<void> Opening::announce(const Premises& premises, const Heading& heading) {
  ARRAYS_TRY(meet());
  if (rank_ == 0) ARRAYS_TRY(premises.write_heading(reach_, heading));
  return meet();
}

}  // namespace fdsm
