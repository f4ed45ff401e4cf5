#include "link/packet_loss.h"

#include <map>

namespace fdsm {
namespace {

constexpr int questions_a_volley = 4;
constexpr std::size_t volleys_a_tick = 5;
constexpr std::size_t volleys_a_verdict = 20;
constexpr std::ptrdiff_t volleys_an_acquittal = 3;
/// Per cent. Where every host loses enough to stand aside, each is sure to say that it loses some.
constexpr int some_loss = 15;
constexpr int heavy_loss = 40;
/// With one, the fault may as well be at the other end.
constexpr std::size_t least_machines = 2;
constexpr int remembered_leases = 4;
/// Among more, one late machine is no reason to ask: hundreds would do so whenever a host died.
constexpr std::size_t few_contacts = 16;

}  // namespace

struct PacketLoss::Tally {
  int asked = 0;
  int answered = 0;

  void add(const Volley& volley) {
    asked += questions_a_volley;
    answered += std::min(volley.answers, questions_a_volley);
  }
  [[nodiscard]] bool loses(int percent) const {
    return asked > 0 && 100 * (asked - answered) >= percent * asked;
  }
};

void PacketLoss::review(std::span<const Contact> contacts) {
  const Time now = context_.now;
  const Duration lease = context_.settings.lease;
  std::optional<std::uint32_t> late_machine;
  for (const Contact& contact : contacts) {
    // It must learn whether it is alone in that.
    if (contact.loses_packets && !stands_aside_) late_at_ = now;
    if (!contact.late) continue;
    const std::uint32_t machine = context_.host(contact.node).machine;
    const bool several = std::exchange(late_machine, machine).value_or(machine) != machine;
    if (several || stands_aside_ || contacts.size() <= few_contacts) late_at_ = now;
  }
  // A firewall that rations UDP does no harm as long as batches are punctual.
  const bool troubled =
      late_at_ != Time{} && now - late_at_ < (stands_aside_ ? remembered_leases * lease : lease);
  const bool overloaded = context_.strain > context_.timing.ordinary_delay;
  if (troubled && !contacts.empty() && (stands_aside_ || (now >= rest_until_ && !overloaded))) {
    judge();
    if (stands_aside_ || now >= rest_until_) ask(contacts);
  } else {
    volleys_.clear();
  }
  if (stands_aside_ && (!troubled || now - lossy_at_ > context_.timing.stranded)) stand_aside(false);
}

// A cut takes whole volleys, and loss takes parts. In a large split every host asks at once, so few go until
// then.
bool PacketLoss::suspicious() const {
  return stands_aside_ || loses_packets() || std::ranges::any_of(volleys_, [](const Volley& volley) {
           return volley.answers > 0 && volley.answers < questions_a_volley;
         });
}

void PacketLoss::ask(std::span<const Contact> contacts) {
  const std::size_t first = context_.random() % contacts.size();
  const std::size_t count = std::min(suspicious() ? volleys_a_tick : 1, contacts.size());
  for (std::size_t index = 0; index < count; ++index) {
    const Contact& contact = contacts[(first + index * contacts.size() / count) % contacts.size()];
    if (!suspicious() && !probes_.take(contact.node)) continue;
    volleys_.push_back({contact, context_.now});
    for (int question = 0; question < questions_a_volley; ++question)
      context_.ports.network.ask_deputy(contact.node, context_.now);
  }
}

void PacketLoss::take_answer(const DeputyAnswer& answer) {
  for (Volley& volley : volleys_) {
    if (volley.contact.node != answer.node || volley.sent_at != answer.asked_at) continue;
    // A full queue drops packets too, but it delays the others, and waiting is the cure.
    if (context_.now - answer.asked_at <= context_.timing.ordinary_delay)
      ++volley.answers;
    else if (!stands_aside_)
      rest_until_ = context_.now + context_.settings.lease;
  }
}

void PacketLoss::judge() {
  const Time now = context_.now;
  const auto whole = [](const Volley& volley) { return volley.answers >= questions_a_volley; };
  if (!suspicious() && std::ranges::count_if(volleys_, whole) >= volleys_an_acquittal) {
    rest_until_ = now + context_.settings.lease;
    return;
  }

  const auto due = [&](const Volley& volley) {
    return now - volley.sent_at >= context_.timing.ordinary_delay;
  };
  const auto ripe = static_cast<std::size_t>(std::ranges::count_if(volleys_, due));
  if (ripe < volleys_a_verdict) return;
  volleys_.erase(volleys_.begin(), volleys_.begin() + static_cast<std::ptrdiff_t>(ripe - volleys_a_verdict));

  std::map<std::uint32_t, Tally> machines;
  std::map<std::uint32_t, Tally> sound_machines;
  Tally sound;
  for (const Volley& volley : volleys_) {
    if (!due(volley) || volley.answers == 0) continue;
    const std::uint32_t machine = context_.host(volley.contact.node).machine;
    machines[machine].add(volley);
    if (volley.contact.loses_packets) continue;
    sound_machines[machine].add(volley);
    sound.add(volley);
  }
  const auto most_lose = [&](const std::map<std::uint32_t, Tally>& tallies, int percent) {
    const auto losing = static_cast<std::size_t>(
        std::ranges::count_if(tallies, [&](const auto& entry) { return entry.second.loses(percent); }));
    return losing >= least_machines && 2 * losing > machines.size();
  };
  const bool loses = most_lose(machines, some_loss);
  if (loses) loses_until_ = now + remembered_leases * context_.settings.lease;
  if (most_lose(sound_machines, some_loss)) lossy_at_ = now;
  if (!stands_aside_ && sound.loses(heavy_loss) && most_lose(sound_machines, 2 * some_loss))
    stand_aside(true);
  if (!stands_aside_ && !loses_packets()) rest_until_ = now + context_.settings.lease;
}

void PacketLoss::stand_aside(bool aside) {
  stands_aside_ = aside;
  context_.ports.programs.note(aside ? Severity::warning : Severity::notice,
                               aside ? "this host loses a large part of its packets, so it takes no part and "
                                       "its programs wait; check its "
                                       "cable, network card and switch port"
                                     : "this host takes part again");
}

}  // namespace fdsm
