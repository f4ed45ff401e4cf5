#include "launch/host_list.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <map>

#include "job/record.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using Names = std::vector<std::string>;

std::optional<unsigned> number_in(std::string_view text) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return number;
}

Result<unsigned> slot_count(std::string_view text) {
  const auto count = number_in(text);
  if (count && *count >= 1 && *count <= job::most_nodes) return *count;
  return fail(fmt::format("\"{}\" is not a number of slots from 1 to {}", text, job::most_nodes));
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
    if (!first || !last)
      return fail(fmt::format("\"{}\" is neither a number nor a range such as 001-400", part));
    if (*last < *first) return fail(fmt::format("the range {} runs backwards", part));
    if (numbers.size() + (*last - *first) >= job::most_nodes) return too_many();
    for (std::uint64_t n = *first; n <= *last; ++n)
      numbers.push_back(fmt::format("{:0{}}", n, first_text.size()));
  }
  return numbers;
}

Result<Names> expand(std::string pattern) {
  Names names{""};
  for (std::size_t open = 0; (open = pattern.find('[')) != std::string::npos;) {
    const std::size_t close = pattern.find(']', open);
    if (close == std::string::npos) return fail("a [ has no ]");
    const auto numbers = numbers_of(pattern.substr(open + 1, close - open - 1));
    FDSM_TRY(numbers);
    if (names.size() * numbers->size() > job::most_nodes) return too_many();
    Names longer;
    for (const std::string& name : names) {
      for (const std::string& number : *numbers) longer.push_back(name + pattern.substr(0, open) += number);
    }
    names = std::move(longer);
    pattern.erase(0, close + 1);
  }
  const auto legal = boost::is_alnum() || boost::is_any_of("._-");
  for (std::string& name : names) {
    name += pattern;
    if (name.empty() || name.size() > 253 || name.starts_with('-') || !boost::all(name, legal)) {
      return fail(fmt::format("\"{}\" is not a host name or address", name));
    }
  }
  return names;
}

/// `pattern`, `pattern:4`, an IPv6 address, or `[address]:4`. Without a count the slots are zero.
Result<HostList> parse_entry(const std::string& entry) {
  if (is_ipv6(entry)) return HostList{{entry}};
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

/// Splits at spaces and commas outside brackets, and keeps `slots = 4` together.
Names words_of(const std::string& line) {
  Names words{""};
  bool in_brackets = false;
  bool gap = false;
  for (const char letter : line) {
    if (std::isspace(static_cast<unsigned char>(letter)) != 0 || (letter == ',' && !in_brackets)) {
      gap = !in_brackets;
      continue;
    }
    std::string& word = words.back();
    const bool joined = letter == '=' || word.ends_with('=');
    if (std::exchange(gap, false) && !word.empty() && !joined) words.emplace_back();
    words.back() += letter;
    in_brackets = letter == '[' || (in_brackets && letter != ']');
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

Result<HostList> parse_line(const std::string& line, unsigned default_slots) {
  HostList hosts;
  std::optional<unsigned> slots;
  for (const std::string& word : words_of(line.substr(0, line.find('#')))) {
    if (number_in(word))
      return fail(fmt::format("\"{0}\" is not a host name; for a count, write slots={0}", word));
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos) {
      const auto more = parse_entry(word);
      FDSM_TRY(more);
      hosts.insert(hosts.end(), more->begin(), more->end());
      if (hosts.size() > job::most_nodes) return too_many();
      continue;
    }
    if (hosts.empty()) return fail(fmt::format("\"{}\" must follow a host name", word));
    const std::string setting = boost::to_lower_copy(word.substr(0, equals));
    if (setting == "slots" || setting == "cpu" || setting == "count") {
      const auto count = slot_count(word.substr(equals + 1));
      FDSM_TRY(count);
      if (slots || hosts.back().slots != 0) return fail("the number of slots is given twice");
      slots = *count;
    } else if (setting == "domain") {
      if (word.ends_with('=')) return fail("domain= needs a name, such as that of a rack");
      for (ListedHost& host : hosts) host.domain = word.substr(equals + 1);
    } else if (!boost::contains(" max_slots max-slots user username binding ", " " + setting + " ")) {
      return fail(fmt::format("\"{}\" is not a known setting; write slots=N or domain=NAME", word));
    }
  }
  for (ListedHost& host : hosts) {
    if (host.slots == 0) host.slots = slots.value_or(std::max(default_slots, 1U));
  }
  return hosts;
}

}  // namespace

Result<HostList> parse_host_list(std::string_view text, const std::string& origin, unsigned default_slots) {
  if (text.find('\0') != std::string::npos) return fail(origin + " is not plain text; save it as UTF-8");
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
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
        return on_this_line({fmt::format("{} is in domain {} already", host.name, listed.domain)});
      }
      listed.slots += host.slots;
      slots += host.slots;
    }
    if (slots > job::most_nodes) return on_this_line(too_many().value());
  }
  if (hosts.empty()) return fail(origin + " names no host");
  return hosts;
}

Result<HostList> read_host_file(const std::string& path, unsigned default_slots) {
  return read_file(path).and_then(
      [&](const auto& text) { return parse_host_list(text, path, default_slots); });
}

Result<std::vector<HostConfig>> nodes_for(const HostList& hosts, const std::string& suffix,
                                          std::uint16_t base_port) {
  std::vector<std::size_t> owners;
  for (std::size_t i = 0; i < hosts.size(); ++i) owners.insert(owners.end(), hosts[i].slots, i);
  for (std::size_t i = 0; owners.size() < keeper_count; ++i) owners.push_back(i % hosts.size());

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
