#include "transcript.h"

#include <fmt/ranges.h>

#include <fstream>
#include <sstream>

#include "world/show.h"

namespace fdsm::sim {

Transcript::Transcript(Story& story, std::map<NodeId, std::string> names)
    : story_(story), names_(std::move(names)) {
  for (Machine& machine : story_.cluster().machines()) synced_[machine.id()] = machine.disk().syncs();
  story_.fabric().tap = [this](NodeId sender, NodeId /*next_hop*/, const Batch& batch) {
    if (sender != batch.from.node) return true;
    for (const Message& message : batch.numbered) note(sender, batch.to.node, message);
    for (const Message& message : batch.casual) note(sender, batch.to.node, message);
    return true;
  };
}

void Transcript::remark(std::string text) {
  end_instant();
  lines_.push_back({.what = std::move(text)});
}

void Transcript::note(NodeId from, NodeId to, const Message& message) {
  if (story_.now() != instant_) end_instant();
  ++messages_;
  std::string what = outline(message);
  const auto number_meeting = [&](const auto* sent) {
    if (sent == nullptr) return;
    const Meeting meeting{sent->attempt, sent->lane, sent->number};
    if (std::ranges::count(meetings_, meeting) == 0) meetings_.push_back(meeting);
    what += fmt::format(" (meeting {})", std::ranges::find(meetings_, meeting) - meetings_.begin() + 1);
  };
  number_meeting(std::get_if<msg::Arrive>(&message));
  number_meeting(std::get_if<msg::Depart>(&message));
  sent_.push_back({std::move(what), {names_.at(from)}, {names_.at(to)}});
}

void Transcript::end_instant() {
  std::ranges::sort(sent_);
  std::ranges::move(std::exchange(sent_, {}), std::back_inserter(lines_));
  instant_ = story_.now();
  for (auto& [node, synced] : synced_) {
    for (; synced < story_.host(node).disk().syncs(); ++synced, ++syncs_)
      lines_.push_back({"sync", {names_.at(node)}});
  }
}

std::string Transcript::text() {
  end_instant();
  const auto join_lines = [](const std::vector<Line>& lines, auto same, auto joined) {
    std::vector<Line> fewer;
    for (const Line& line : lines) {
      if (fewer.empty() || (line.*joined).empty() || fewer.back().what != line.what ||
          fewer.back().*same != line.*same)
        fewer.push_back(line);
      else
        std::ranges::copy(line.*joined, std::back_inserter(fewer.back().*joined));
    }
    return fewer;
  };
  std::string text;
  for (const auto& [what, from, to] :
       join_lines(join_lines(lines_, &Line::from, &Line::to), &Line::to, &Line::from)) {
    if (from.empty())
      text += fmt::format("# {}\n", what);
    else
      text += fmt::format("{}{}{}: {}\n", fmt::join(from, " "), to.empty() ? "" : " -> ", fmt::join(to, " "),
                          what);
  }
  return text +
         fmt::format("# In all: {} messages, {} meetings, {} syncs.\n", messages_, meetings_.size(), syncs_);
}

void expect_pinned(const std::string& name, const std::vector<std::string>& tellings) {
  for (const std::string& telling : tellings)
    ASSERT_EQ(tellings.front(), telling) << "This path depends on the random numbers, and cannot be pinned.";
  const std::string file = name + ".txt";
  if (std::getenv("FDSM_RENEW") != nullptr) std::ofstream{file} << tellings.front();
  std::ostringstream pinned;
  pinned << std::ifstream{file}.rdbuf();
  EXPECT_EQ(pinned.str(), tellings.front())
      << "The protocol has changed. If you meant it to, run `make transcripts` and commit " << file << ".";
}

}  // namespace fdsm::sim
