#include "link/runs.h"

#include <boost/pfr/core.hpp>

#include "core/messages/runs.h"
#include "core/planted.h"

namespace fdsm {
namespace {

/// While more messages than this wait, turns grow with their number.
constexpr std::size_t usual_backlog = 512;

/// Goes by reflection, so that a field which is added to a message cannot be lost in a run. Lists are alike
/// only if both are empty.
template <class T>
bool fields_alike(const T& a, const T& b) {
  if constexpr (requires { a.empty(); }) {
    return a.empty() && b.empty();
  } else if constexpr (std::is_aggregate_v<T>) {
    return [&]<std::size_t... index>(std::index_sequence<index...>) {
      return (fields_alike(boost::pfr::get<index>(a), boost::pfr::get<index>(b)) && ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>{});
  } else {
    return a == b;
  }
}

template <msg::NamesRuns Kind>
bool add_sequel(Kind& run, Kind& next) {
  msg::Sequel first;
  msg::Sequel sequel;
  std::vector<msg::Sequel> sequels = std::exchange(run.sequels, {});
  swap_fields(run, first);
  swap_fields(next, sequel);
  const bool fits = planted("run-of-unlike-messages") || fields_alike(run, next);
  if (fits && sequels.empty()) sequels.reserve(PageGroup::size / 2);
  fits ? sequels.push_back(std::move(sequel)) : swap_fields(next, sequel);
  swap_fields(run, first);
  run.sequels = std::move(sequels);
  return fits;
}

}  // namespace

bool extend_run(Message& last, Message& next, std::size_t longest) {
  const auto extend = [&]<class Kind>(Kind& run) {
    if constexpr (msg::NamesRuns<Kind>)
      return run.sequels.size() + 1 < longest && add_sequel(run, std::get<Kind>(next));
    return false;
  };
  return last.index() == next.index() && std::visit(extend, last);
}

std::size_t run_length(const Message& message) {
  const auto length = []<class Kind>(const Kind& run) -> std::size_t {
    if constexpr (msg::NamesRuns<Kind>) return run.sequels.size() + 1;
    return 1;
  };
  return std::visit(length, message);
}

bool Intake::make_room(const Message& message) {
  const std::size_t pages = run_length(message);
  if (pages == 1) return true;
  if (taken_ >= context_.settings.run_pages_a_turn * (1 + waiting_ / usual_backlog)) {
    context_.wake_at(context_.now);
    return false;
  }
  taken_ += pages;
  context_.counters.pages_in_runs += pages;
  return true;
}

void Intake::begin_turn(std::vector<Delivery>& due) {
  taken_ = 0;
  for (; !lines_.empty(); lines_.pop_front()) {
    Line& line = lines_.front();
    const std::size_t before = line.size();
    for (; !line.empty() && make_room(line.front().message); line.pop_front(), --waiting_)
      due.push_back(std::move(line.front()));
    if (line.size() == before) return;
    if (!line.empty()) return lines_.splice(lines_.end(), lines_, lines_.begin());
  }
}

void Intake::take(Peer from, Message&& message, std::vector<Delivery>& due) {
  auto line = std::ranges::find(lines_, from, [](const Line& one) { return one.front().from; });
  if ((planted("put-off-run-overtaken") && run_length(message) == 1) ||
      (line == lines_.end() && make_room(message)))
    return due.push_back({from, std::move(message)});
  if (line == lines_.end()) line = lines_.emplace(line);
  line->push_back({from, std::move(message)});
  ++waiting_;
  ++context_.counters.messages_put_off;
}

void Intake::forget(NodeId node) {
  std::erase_if(lines_, [&](const Line& line) {
    const bool ended = line.front().from.node == node;
    waiting_ -= ended ? line.size() : 0;
    return ended;
  });
}

}  // namespace fdsm
