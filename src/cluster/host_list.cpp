#include "cluster/host_list.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <map>

#include "job/record.h"
#include "system/files.h"
#include "system/text.h"

namespace fdsm::launch {
namespace {

using Names = std::vector<std::string>;

constexpr std::size_t longest_name = 253;
constexpr std::size_t longest_list = 512 * job::most_nodes;

/// The user's text for a message: in quotes, short, and with nothing that a terminal would act on.
std::string shown(std::string_view text) {
  constexpr std::size_t longest = 60;
  return fmt::format("\"{}\"{}", printable(text.substr(0, longest)), text.size() > longest ? "..." : "");
}

std::optional<unsigned> number_in(std::string_view text) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return number;
}

Result<unsigned> slot_count(std::string_view text) {
  const auto count = number_in(text);
  if (count && *count >= 1 && *count <= job::most_nodes) return *count;
  return fail(fmt::format("{} is not a number of slots from 1 to {}", shown(text), job::most_nodes));
}

bool is_ipv6(const std::string& text) {
  in6_addr address{};
  return ::inet_pton(AF_INET6, text.c_str(), &address) == 1;
}

tl::unexpected<Error> too_many() {
  return fail(fmt::format("a job can use at most {} nodes", job::most_nodes));
}

/// "08-11,15" gives 08, 09, 10, 11 and 15.
Result<Names> numbers_of(const std::string& ranges) {
  Names numbers;
  Names parts;
  for (const std::string& part : boost::split(parts, ranges, boost::is_any_of(","))) {
    const std::size_t dash = part.find('-');
    const std::string first_text = part.substr(0, dash);
    const auto first = number_in(first_text);
    const auto last = dash == std::string::npos ? first : number_in(part.substr(dash + 1));
    if (!first || !last || part.size() > longest_name)
      return fail(fmt::format("{} is neither a number nor a range such as 001-400", shown(part)));
    if (*last < *first) return fail(fmt::format("the range {} runs backwards", part));
    if (numbers.size() + (*last - *first) >= job::most_nodes) return too_many();
    for (std::uint64_t n = *first; n <= *last; ++n)
      numbers.push_back(fmt::format("{:0{}}", n, first_text.size()));
  }
  return numbers;
}

Result<Names> expand(const std::string_view pattern) {
  const auto not_a_name = [&] { return fail(shown(pattern) + " is not a host name or address"); };
  Names names{""};
  std::string_view rest = pattern;
  for (std::size_t open = 0; (open = rest.find('[')) != std::string::npos;) {
    const std::size_t close = rest.find(']', open);
    if (close == std::string::npos) return fail("a [ has no ]");
    const auto numbers = numbers_of(std::string{rest.substr(open + 1, close - open - 1)});
    FDSM_TRY(numbers);
    if (names.size() * numbers->size() > job::most_nodes) return too_many();
    if (names.front().size() + open > longest_name) return not_a_name();
    Names longer;
    for (const std::string& name : names) {
      for (const std::string& number : *numbers)
        longer.push_back(fmt::format("{}{}{}", name, rest.substr(0, open), number));
    }
    names = std::move(longer);
    rest.remove_prefix(close + 1);
  }
  const auto legal = boost::is_alnum() || boost::is_any_of("._-");
  for (std::string& name : names) {
    name += rest;
    if (name.empty() || name.size() > longest_name || name.starts_with('-') || !boost::all(name, legal))
      return not_a_name();
  }
  return names;
}

/// `pattern`, `pattern:4`, `4*pattern`, an IPv6 address, or `[address]:4`. Without a count the slots are
/// zero.
Result<HostList> parse_entry(const std::string& entry) {
  if (is_ipv6(entry)) return HostList{{entry}};
  if (const std::size_t star = entry.find('*');
      star != std::string::npos && star == entry.rfind('*') && number_in(entry.substr(0, star)))
    return parse_entry(entry.substr(star + 1) + ":" + entry.substr(0, star));
  const std::size_t colon = entry.find(':', entry.rfind(']') + 1);
  const std::string pattern = entry.substr(0, colon);
  const auto slots = colon == std::string::npos ? Result<unsigned>{0} : slot_count(entry.substr(colon + 1));
  FDSM_TRY(slots);
  if (const std::string inner = boost::trim_copy_if(pattern, boost::is_any_of("[]")); is_ipv6(inner)) {
    return HostList{{inner, *slots}};
  }
  const auto names = expand(pattern.substr(pattern.find('@') + 1));  // The user name is for ssh.
  FDSM_TRY(names);
  HostList hosts;
  for (const std::string& name : *names) hosts.push_back({name, *slots});
  return hosts;
}

/// Splits at spaces, and at commas outside brackets and bindings. Keeps `slots = 4` together.
Result<Names> words_of(std::string_view line) {
  Names words{""};
  bool in_brackets = false;
  bool gap = false;
  for (const char letter : line) {
    std::string& word = words.back();
    const bool parts = letter == ',' && !in_brackets && !word.starts_with("binding=");
    if (std::isspace(static_cast<unsigned char>(letter)) != 0 || parts) {
      gap = !in_brackets;
      continue;
    }
    const bool joined = letter == '=' || word.ends_with('=');
    if (std::exchange(gap, false) && !word.empty() && !joined) words.emplace_back();
    words.back() += letter;
    in_brackets = letter == '[' || (in_brackets && letter != ']');
    if (words.size() > 2 * job::most_nodes) return too_many();
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

/// Grid Engine writes a host, its slots, a queue and the processors. LSF writes hosts and slots in turn.
bool is_from_grid_engine(const Names& words) {
  if (words.size() < 3 || !number_in(words[1])) return false;
  const std::size_t at = words[2].find('@');
  const auto machine = [](const std::string& name) { return name.substr(0, name.find('.')); };
  return words[2].substr(0, at).ends_with(".q") ||
         (at != std::string::npos && (machine(words[2].substr(at + 1)) == machine(words[0]) ||
                                      words.size() == 3 || !number_in(words[3])));
}

/// The hosts of one line, as its words are read.
class Line {
 public:
  Result<> take(const std::string& word) {
    if (const std::size_t equals = word.find('='); equals != std::string::npos || number_in(word)) {
      if (hosts_.empty()) return fail(shown(word) + " must follow a host name");
      return equals == std::string::npos ? take_count(word) : take_setting(word, equals);
    }
    const auto more = parse_entry(word);
    FDSM_TRY(more);
    last_entry_ = hosts_.size();
    hosts_.insert(hosts_.end(), more->begin(), more->end());
    return hosts_.size() > job::most_nodes ? too_many() : Result<>{};
  }

  HostList finish(unsigned default_slots) && {
    for (ListedHost& host : hosts_) {
      if (host.slots == 0) host.slots = slots_.value_or(most_slots_.value_or(std::max(default_slots, 1U)));
      host.domain = domain_;
    }
    return std::move(hosts_);
  }

 private:
  Result<> take_count(const std::string& word) {
    const auto count = uncontested(word);
    FDSM_TRY(count);
    for (ListedHost& host : std::span{hosts_}.subspan(last_entry_)) host.slots = *count;
    return {};
  }

  Result<> take_setting(const std::string& word, std::size_t equals) {
    const std::string name = boost::replace_all_copy(boost::to_lower_copy(word.substr(0, equals)), "-", "_");
    const std::string value = word.substr(equals + 1);
    const auto among = [&](std::string_view names) { return boost::contains(names, " " + name + " "); };
    if (among(" slots cpu count np ppn ")) return uncontested(value).map([&](unsigned n) { slots_ = n; });
    if (among(" max_slots slots_max max_cpu cpu_max max_count count_max ")) {
      // Open MPI takes it for the slots if they are not given, and zero for no limit.
      if (const auto most = slot_count(value)) most_slots_ = *most;
    } else if (among(" domain ")) {
      if (value.empty()) return fail("domain= needs a name, such as that of a rack");
      if (value.size() > longest_name) return fail(shown(value) + " is too long for the name of a domain");
      domain_ = value;
    } else if (among(" ifhn ")) {
      const auto interface = parse_entry(value);
      FDSM_TRY(interface);
      if (hosts_.size() != 1 || interface->size() != 1) return fail("ifhn= names the interface of one host");
      hosts_.front().name = interface->front().name;
    } else if (!among(" user username user_name port binding boards sockets sockets_per_board cores "
                      "cores_per_socket gpus ")) {
      return fail(shown(word) + " is not a known setting; write slots=N or domain=NAME");
    }
    return {};
  }

  [[nodiscard]] Result<unsigned> uncontested(const std::string& count) const {
    if (slots_ || hosts_.back().slots != 0) return fail("the number of slots is given twice");
    return slot_count(count);
  }

  HostList hosts_;
  std::size_t last_entry_ = 0;
  std::optional<unsigned> slots_;
  std::optional<unsigned> most_slots_;
  std::string domain_;
};

Result<HostList> parse_line(std::string_view text, unsigned default_slots) {
  auto words = words_of(text.substr(0, std::min(text.find('#'), text.find("//"))));
  FDSM_TRY(words);
  if (is_from_grid_engine(*words)) words->resize(2);
  Line line;
  for (const std::string& word : *words) FDSM_TRY(line.take(word));
  return std::move(line).finish(default_slots);
}

}  // namespace

Result<HostList> parse_host_list(std::string_view text, const std::string& origin, unsigned default_slots) {
  if (text.find('\0') != std::string::npos) return fail(origin + " is not plain text; save it as UTF-8");
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  if (text.size() > longest_list) return fail(origin + " is too long for a list of hosts");
  Names lines;
  boost::split(lines, boost::replace_all_copy(std::string{text}, "\r\n", "\n"), boost::is_any_of("\r\n"));

  HostList hosts;
  std::map<std::string, std::size_t> positions;
  std::size_t slots = 0;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const auto on_this_line = [&](const Error& error) {
      return fail(fmt::format("{}, line {}: {}", origin, i + 1, error.message));
    };
    const auto more = parse_line(lines[i], default_slots);
    if (!more) return on_this_line(more.error());
    for (const ListedHost& host : *more) {
      const auto [position, fresh] = positions.try_emplace(boost::to_lower_copy(host.name), hosts.size());
      if (fresh) hosts.push_back({host.name});
      ListedHost& listed = hosts[position->second];
      if (listed.domain.empty()) listed.domain = host.domain;
      if (!host.domain.empty() && host.domain != listed.domain) {
        return on_this_line({fmt::format("{} is in domain {} already", host.name, shown(listed.domain))});
      }
      listed.slots += host.slots;
      slots += host.slots;
    }
    if (hosts.size() > job::most_nodes) return on_this_line(too_many().value());
    if (slots > job::most_ranks)
      return on_this_line({fmt::format("a job can use at most {} slots", job::most_ranks)});
  }
  if (hosts.empty()) return fail(origin + " names no host");
  return hosts;
}

Result<std::vector<HostConfig>> nodes_for(const HostList& hosts, const std::string& suffix,
                                          std::uint16_t base_port) {
  std::vector<std::size_t> owners;
  for (std::size_t i = 0; i < hosts.size(); ++i) owners.insert(owners.end(), hosts[i].slots, i);
  for (std::size_t i = 0; owners.size() < keeper_count; ++i) owners.push_back(i % hosts.size());
  if (owners.size() > job::most_nodes) return too_many();

  std::vector<HostConfig> nodes;
  std::vector<unsigned> last_ports(hosts.size(), base_port);
  for (const std::size_t owner : owners) {
    const unsigned port = ++last_ports[owner];
    if (port > UINT16_MAX)
      return fail(fmt::format("--port {} leaves too few ports for {}", base_port, hosts[owner].name));
    nodes.push_back({.address = hosts[owner].name + suffix,
                     .port = static_cast<std::uint16_t>(port),
                     .domain = hosts[owner].domain});
  }
  return nodes;
}

}  // namespace fdsm::launch
