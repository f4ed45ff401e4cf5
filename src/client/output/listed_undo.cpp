#include "client/output/listed_undo.h"

#include "client/connection/node_link.h"
#include "client/output/file_bytes.h"
#include "job/participant.h"

namespace fdsm {
namespace {

/// Never freed, since files are closed as the process exits.
struct Part {
  std::shared_ptr<UndoList> list;
  UndoList::Rank rank;
  Part* parents;
  std::uint64_t process = process_name();
  std::atomic<int> checkpoints = 0;
};
constinit std::atomic<Part*> newest{nullptr};

Part* own_part() {
  Part* const part = newest;
  return part != nullptr && part->process == process_name() ? part : nullptr;
}

void take_part(const auto& list_of_cluster) {
  const auto ticket = own_part() == nullptr ? job::Ticket::from_environment() : std::nullopt;
  auto list = ticket ? list_of_cluster(ticket->cluster) : nullptr;
  Part* old = newest;
  if (list == nullptr || own_part() != nullptr) return;
  std::unique_ptr<Part> made{new Part{std::move(list), {ticket->attempt, ticket->rank}, old}};
  if (newest.compare_exchange_strong(old, made.get())) std::ignore = made.release();
}

}  // namespace

void ListedUndo::find_list() { take_part(fetch_undo_list); }

void ListedUndo::note_steps(const NodeLink& link) {
  if (!link.is_rank()) return;
  take_part([&](std::uint64_t) { return link.undo_list(); });
  if (Part* const part = own_part()) part->list->note_steps(part->rank);
}

bool ListedUndo::rank_has_steps() {
  const Part* const part = own_part();
  return part != nullptr && part->list->has_steps(part->rank);
}

bool ListedUndo::is_in_own_checkpoint() { return own_part() != nullptr && own_part()->checkpoints != 0; }

ListedUndo::Hold ListedUndo::hold(int descriptor) {
  if (was_ended()) return {};
  if (has_begun()) {
    Hold held{*entry_};
    return was_ended() ? Hold{} : std::move(held);
  }
  Part* const part = own_part();
  if (part == nullptr) return {};
  Hold held = part->list->add(part->rank, part->process, part->checkpoints, path_behind(descriptor));
  entry_ = held.mutex();
  id_ = held ? entry_->id.load() : 0;
  process_ = part->process;
  return held;
}

bool ListedUndo::was_ended() const {
  return has_begun() && (process_ != process_name() || entry_->id != id_);
}

void ListedUndo::end() {
  if (has_begun() && process_ == process_name()) entry_->id.compare_exchange_strong(id_, 0);
  entry_ = nullptr;
}

UndoCheckpoint::UndoCheckpoint(const NodeLink& link) : process_(process_name()) {
  ListedUndo::note_steps(link);
  if (Part* const part = own_part()) {
    part->list->begin_checkpoint(part->rank);
    ++part->checkpoints;
  }
}

UndoCheckpoint::~UndoCheckpoint() {
  if (Part* const part = own_part(); part != nullptr && part->process == process_) {
    --part->checkpoints;
    part->list->end_checkpoint(part->rank);
  }
}

bool UndoCheckpoint::has_others() const {
  const Part* const part = own_part();
  return part != nullptr && part->list->has_others(part->rank, process_);
}

Result<> UndoCheckpoint::end_others() const {
  const Part* const part = own_part();
  return part != nullptr ? part->list->end_others(part->rank, process_) : Result<>{};
}

}  // namespace fdsm
