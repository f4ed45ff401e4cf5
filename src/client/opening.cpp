#include "client/opening.h"

#include "arrays/cells.h"
#include "arrays/connected.h"
#include "arrays/stamp.h"
#include "client/attachment.h"
#include "job/presence.h"

namespace fdsm {

using arrays::Checked;
using arrays::Heading;
using arrays::Premises;
using arrays::Stamp;

Purpose purpose_of(Purpose::Kind kind, const arrays::Array& array, const arrays::Cut& cut) {
  std::string text = array.name + arrays::form_of(array);
  text.append(reinterpret_cast<const char*>(&cut), sizeof cut);
  return {.kind = kind, .argument = std::hash<std::string>{}(text)};
}

Opening::Opening(Attachment& self, const arrays::Array& wanted, const arrays::Cut& cut)
    : self_(self),
      wanted_(wanted),
      tiles_(wanted, cut),
      berth_(wanted, cut),
      heading_{Heading::State::tiled, berth_.bytes(), cut},
      reach_{self.connection},
      rank_(static_cast<std::uint32_t>(self.place->rank)),
      next_meeting_(purpose_of(Purpose::Kind::tile_open, wanted, cut)),
      locks_(*self.link) {}

Checked<Premises> Opening::run() {
  ARRAYS_TRY(meet());
  return move_in(false);
}

// The meeting keeps a rank that is slow to read the restored heading from finding the new one.
Checked<Premises> Opening::repeat() {
  ARRAYS_TRY(meet());
  return move_in(true);
}

Checked<Premises> Opening::move_in(bool repeated) {
  const auto whole = Caller::Whole::to_the_end(*self_.link);
  const auto plan = share(rank_ == 0 ? make_plan(repeated) : Plan{});
  ARRAYS_TRY(plan);
  auto premises = look_up();
  ARRAYS_TRY(premises);
  if (plan->way != Way::stay) ARRAYS_TRY(carry_out(*plan, *premises));
  return premises;
}

Checked<Premises> Opening::look_up() const {
  const auto all = arrays::directory_behind(self_.connection).list();
  ARRAYS_TRY(all);
  auto premises = Premises::find(wanted_.name, *all);
  if (premises) ARRAYS_TRY(arrays::place(wanted_, *all, self_.size()));
  return premises;
}

Checked<Opening::Plan> Opening::make_plan(bool repeated) {
  ARRAYS_TRY(locks_.keep_out_openings());
  auto premises = look_up();
  if (!premises && premises.error().code != FDSM_NOT_FOUND) ARRAYS_TRY(premises);
  const auto before = premises ? premises->read_any_heading(reach_) : Heading{};
  ARRAYS_TRY(before);

  Checked<Plan> plan;
  if (*before != heading_) {
    if (!self_.place->in_job) ARRAYS_TRY(check_no_job());
    if (premises && !repeated) ARRAYS_TRY(self_.tiles.viewers().check_alone(*self_.link, *premises));
    ARRAYS_TRY(locks_.keep_out_puts());
    if (premises) plan = plan_move(*premises);
    ARRAYS_TRY(plan);
    const std::uint64_t spare =
        plan->way == Way::by_spare ? plan->staged_at + tiles_.count() * berth_.frame_bytes() : 0;
    const bool is_new = !premises;
    arrays::Directory directory = arrays::directory_behind(self_.connection);
    premises = Premises::reserve(directory, wanted_, {tiles_.count(), berth_.bytes(), spare}, self_.size());
    ARRAYS_TRY(premises);
    // Another process may have made it as a plain one meanwhile.
    if (is_new && !premises->made_tiled())
      return arrays::refuse(arrays::label_of(wanted_.name) + " was created meanwhile; open it again");
    if (is_new) plan->way = Way::blank;
  }
  if (!self_.place->in_job) ARRAYS_TRY(self_.tiles.viewers().join(*self_.link, *premises));
  return plan;
}

// A process that only wants to look would take the array from under a job's ranks, or the job's room.
Checked<void> Opening::check_no_job() const {
  const auto job = job::current_job(self_.connection, {});
  if (!job) return arrays::refuse(last_error(), raw(job.error()));
  if (!job->active()) {
    const std::string_view closed = why_not(BlockUse::write, job->block.now);
    if (closed.empty()) return {};
    return arrays::refuse(std::string{closed});
  }
  return arrays::refuse("a job is running, and " + arrays::label_of(wanted_.name) +
                        " cannot be cut anew under it; use fdsm_array_get");
}

Checked<Opening::Plan> Opening::plan_move(const Premises& premises) {
  const auto stamp = Stamp::read(reach_);
  ARRAYS_TRY(stamp);
  const Stamp::Job job = self_.place->in_job ? stamp->job : Stamp::Job::none;
  const auto before = premises.read_heading(reach_);
  // The last attempt failed while it moved them in place, and the coming restore brings the cells back.
  if (!before && before.error().code == FDSM_INVALID && job == Stamp::Job::yet_to_restore) return Plan{};
  ARRAYS_TRY(before);
  if (before->state == Heading::State::unused && premises.made_tiled()) return Plan{.way = Way::blank};
  if (before->state == Heading::State::staged) return Plan{.way = Way::from_spare, .before = *before};
  if (job == Stamp::Job::restored) return Plan{.way = Way::in_place, .before = *before};
  return arrays::directory_behind(self_.connection)
      .list()
      .and_then([&](const auto& all) { return Premises::spare_in_use(reach_, all); })
      .map([&](std::uint64_t used) {
        return Plan{.way = Way::by_spare, .staged_at = used, .before = *before};
      });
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
  const auto answer = arrays::ask(self_.connection, meeting, {});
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

  std::vector<std::byte> cells(bytes);
  ARRAYS_TRY(arrays::Cells{reach_, premises, plan.before}.get(frame, cells.data()));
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
  for (std::size_t done = 0, end = 0; done < cells.size(); done = end) {
    const std::uint64_t first = offset_of(done);
    while (end < cells.size() && offset_of(end) == first + (end - done))
      end = std::min(cells.size(), end + page_size);
    (void)fdsm_prefetch(&self_, first, end - done, 1);
    std::memcpy(static_cast<std::byte*>(self_.mapping->base()) + first, &cells[done], end - done);
  }
  return arrays::ask(self_.connection, call::Sync{}, {}).map([](const Answer&) {});
}

Checked<void> Opening::meet() {
  ARRAYS_TRY(arrays::ask(self_.connection, call::Barrier{next_meeting_}, {}));
  ++next_meeting_.part;
  return {};
}

Checked<void> Opening::announce(const Premises& premises, const Heading& heading) {
  ARRAYS_TRY(meet());
  if (rank_ == 0) ARRAYS_TRY(premises.write_heading(reach_, heading));
  return meet();
}

}  // namespace fdsm
