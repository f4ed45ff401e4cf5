// cluster.toml, read and written.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "config/config.h"
#include "system/text.h"

namespace fdsm {
namespace {

constexpr std::size_t longest_description = 16 << 20;  // 256 bytes for each of the most hosts.
constexpr std::size_t most_dots = 256;

constexpr std::array<std::pair<std::string_view, bool Tuning::*>, 17> switches{{
    {"ship_operations", &Tuning::ship_operations},
    {"combine_operations", &Tuning::combine_operations},
    {"pass_by", &Tuning::pass_by},
    {"invalidation_tree", &Tuning::invalidation_tree},
    {"relay_reads", &Tuning::relay_reads},
    {"reclaim", &Tuning::reclaim},
    {"reload", &Tuning::reload},
    {"shared_memory", &Tuning::shared_memory},
    {"direct", &Tuning::direct},
    {"gateways", &Tuning::gateways},
    {"pulse", &Tuning::pulse},
    {"rank_sockets", &Tuning::rank_sockets},
    {"seat_writers", &Tuning::seat_writers},
    {"compress", &Tuning::compress},
    {"prefetch", &Tuning::prefetch},
    {"replay", &Tuning::replay},
    {"turns", &Tuning::turns},
}};
constexpr std::array<std::pair<std::string_view, Duration Tuning::*>, 2> times{{
    {"hold", &Tuning::hold},
    {"shortest_trunk", &Tuning::shortest_trunk},
}};

template <class T, class Parsed>
Result<> assign(T& target, Result<Parsed> parsed) {
  FDSM_TRY(parsed);
  target = static_cast<T>(*parsed);
  return {};
}

Result<bool> parse_bool(std::string_view text) {
  if (text == "true" || text == "false") return text == "true";
  return fail(fmt::format("\"{}\" is neither true nor false", text));
}

Result<std::uint64_t> parse_number(std::string_view text, std::uint64_t most, int base = 10) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error == std::errc{} && end == text.end() && number >= 1 && number <= most) return number;
  if (base == 16) return fail(fmt::format("\"{}\" is not a hexadecimal number of up to 16 digits", text));
  return fail(fmt::format("\"{}\" is not a number from 1 to {}", text, most));
}

Result<> set_host(HostConfig& host, std::string_view name, std::string_view value) {
  if (name == "address") return assign(host.address, Result<std::string_view>{value});
  if (name == "port") return assign(host.port, parse_number(value, UINT16_MAX));
  if (name == "domain") return assign(host.domain, Result<std::string_view>{value});
  if (name == "retired") return assign(host.retired, parse_bool(value));
  if (name == "lost") return assign(host.lost, parse_bool(value));
  return fail("no such setting; a host has address, port, domain, retired and lost");
}

Result<> set_cluster(ClusterConfig& config, std::string_view name, std::string_view value) {
  if (name == "id") return assign(config.id, parse_number(value, UINT64_MAX, 16));
  if (name == "move") return assign(config.move, parse_number(value, UINT32_MAX));
  if (name == "size") return assign(config.size, parse_size(value));
  if (name == "durability") return assign(config.durability, parse_durability(value));
  if (name == "lease") return assign(config.lease, parse_duration(value));
  if (name == "replace_after") return assign(config.replace_after, parse_duration(value));
  if (name == "memory_limit") return assign(config.memory_limit, parse_size(value));
  if (name == "grouped") return assign(config.grouped, parse_bool(value));
  if (name == "founders") return assign(config.founders, parse_number(value, most_hosts));
  return fail(
      "no such setting; there are id, size, durability, lease, replace_after, memory_limit, founders, "
      "grouped, move, [[host]] and [tuning]");
}

// Clusters of 0.1.0 may name two switches that are gone.
Result<> set_stored_tuning(Tuning& tuning, std::string_view name, std::string_view value) {
  return name == "routing" || name == "early_saves" ? Result<>{} : set_tuning(tuning, name, value);
}

Result<std::string> text_of(const toml::node& node) {
  if (const auto* value = node.as_string()) return value->get();
  if (const auto* value = node.as_integer()) return fmt::to_string(value->get());
  if (const auto* value = node.as_floating_point()) return fmt::to_string(value->get());
  if (const auto* value = node.as_boolean()) return fmt::to_string(value->get());
  return fail("expected a single value");
}

class Reader {
 public:
  explicit Reader(const std::string& origin) : origin_(origin) {}

  Result<ClusterConfig> read(const toml::table& root) const {
    ClusterConfig config;
    for (const auto& [name, node] : root) {
      if (name == "host") {
        FDSM_TRY(read_hosts(config.hosts, node));
      } else if (name == "tuning") {
        FDSM_TRY(read_table(config.tuning, node, set_stored_tuning));
      } else {
        FDSM_TRY(read_value(config, name, node, set_cluster));
      }
    }
    for (const char* needed : {"id", "size", "founders"}) {
      if (!root.contains(needed)) return fail(fmt::format("{}: {} is missing", origin_, needed));
    }
    const auto flaw = find_flaw(config);
    if (!flaw) return config;
    const toml::node* culprit = flaw->place.empty() ? nullptr : root.at_path(flaw->place).node();
    return culprit != nullptr ? fail_at(culprit->source(), flaw->cause) : fail(origin_ + ": " + flaw->cause);
  }

  [[nodiscard]] tl::unexpected<Error> fail_at(const toml::source_region& place,
                                              std::string_view cause) const {
    constexpr std::size_t longest = 400;  // It may quote the file.
    return fail(fmt::format("{}:{}: {}{}", origin_, place.begin.line, printable(cause.substr(0, longest)),
                            cause.size() > longest ? "..." : ""));
  }

 private:
  template <class T>
  using Setter = Result<> (*)(T&, std::string_view, std::string_view);

  template <class T>
  Result<> read_value(T& target, std::string_view name, const toml::node& node, Setter<T> set) const {
    const auto done =
        text_of(node).and_then([&](const std::string& text) { return set(target, name, text); });
    if (!done) return fail_at(node.source(), fmt::format("{}: {}", name, done.error().message));
    return {};
  }

  template <class T>
  Result<> read_table(T& target, const toml::node& table, Setter<T> set) const {
    if (!table.is_table()) return fail_at(table.source(), "expected a table");
    for (const auto& [name, node] : *table.as_table()) FDSM_TRY(read_value(target, name, node, set));
    return {};
  }

  Result<> read_hosts(std::vector<HostConfig>& hosts, const toml::node& list) const {
    if (!list.is_array()) return fail_at(list.source(), "write each host as a [[host]] table");
    for (const toml::node& entry : *list.as_array()) {
      HostConfig& host = hosts.emplace_back();
      FDSM_TRY(read_table(host, entry, set_host));
      if (host.address.empty() || host.port == 0)
        return fail_at(entry.source(), "a host needs an address and a port");
    }
    return {};
  }

  const std::string& origin_;
};

/// toml++ recurses once for each part of a dotted key, with no limit. Returns the line that has one dot too
/// many outside strings and comments.
std::optional<std::uint32_t> line_of_excess_dot(std::string_view text) {
  std::size_t dots = 0;
  std::string_view closing;  // What ends the string or comment that we are in.
  for (std::size_t at = 0; at < text.size(); ++at) {
    const std::string_view rest = text.substr(at);
    if (closing.starts_with('"') && rest.front() == '\\') {
      ++at;
    } else if (!closing.empty() && rest.starts_with(closing)) {
      // A string of several lines may end in one or two more quotes.
      if (closing.size() == 3) at += std::min(rest.find_first_not_of(closing.front()), rest.size()) - 1;
      closing = {};
    } else if (!closing.empty()) {
      continue;
    } else if (rest.front() == '#') {
      closing = "\n";
    } else if (rest.front() == '"' || rest.front() == '\'') {
      closing = rest.substr(0, rest.starts_with(std::string(3, rest.front())) ? 3 : 1);
      at += closing.size() - 1;
    } else if (rest.front() == '.' && ++dots > most_dots) {
      return 1 + std::ranges::count(text.substr(0, at), '\n');
    }
  }
  return std::nullopt;
}

std::string quoted(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter{toml::value<std::string>{text}, toml::format_flags::none};
  return out.str();
}

std::string changed_tuning(const Tuning& tuning) {
  const Tuning usual;
  std::string text;
  for (const auto& [name, member] : times) {
    if (tuning.*member != usual.*member)
      text += fmt::format("{} = \"{}\"\n", name, format_duration(tuning.*member));
  }
  for (const auto& [name, member] : switches) {
    if (tuning.*member != usual.*member) text += fmt::format("{} = {}\n", name, tuning.*member);
  }
  return text;
}

}  // namespace

Result<> set_tuning(Tuning& tuning, std::string_view name, std::string_view value) {
  std::vector<std::string_view> known;
  for (const auto& [candidate, member] : times) {
    if (name == candidate) return assign(tuning.*member, parse_duration(value));
    known.push_back(candidate);
  }
  for (const auto& [candidate, member] : switches) {
    if (name == candidate) return assign(tuning.*member, parse_bool(value));
    known.push_back(candidate);
  }
  return fail(fmt::format("no such switch; there are {}", fmt::join(known, ", ")));
}

Result<ClusterConfig> parse_cluster(std::string_view text, const std::string& origin) {
  const Reader reader{origin};
  if (text.size() > longest_description)
    return fail(fmt::format("{} is too large: a description takes {} at most", origin,
                            format_size(longest_description)));
  if (const auto line = line_of_excess_dot(text)) {
    return fail(fmt::format(
        "{}:{}: more than {} dots outside quotes; no setting has so deep a key, and addresses need quotes",
        origin, *line, most_dots));
  }
  try {
    return reader.read(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return reader.fail_at(error.source(), error.description());
  }
}

std::string to_toml(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# An fdsm cluster. Every host needs the same text. These never change:\n"
      "id = \"{:016x}\"\nsize = \"{}\"\ndurability = \"{}\"\nfounders = {}\n{}\n"
      "# Change these only while the whole cluster is down. A memory limit of 0 is automatic.\n"
      "lease = \"{}\"\nreplace_after = \"{}\"\nmemory_limit = \"{}\"\n",
      config.id, format_size(config.size), name_of(config.durability), config.founders,
      config.grouped ? "grouped = true\n" : "", format_duration(config.lease),
      format_duration(config.replace_after), format_size(config.memory_limit));
  if (config.move != 0)
    text += fmt::format("\n# Drawn at the last move to other hosts.\nmove = {}\n", config.move);
  if (const auto tuning = changed_tuning(config.tuning); !tuning.empty()) text += "\n[tuning]\n" + tuning;
  text += "\n# Append hosts, or set retired = true, at any time. Never remove or reorder them.";
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    const HostConfig& host = config.hosts[i];
    text +=
        fmt::format("\n[[host]]  # node {}\naddress = {}\nport = {}\n", i, quoted(host.address), host.port);
    if (!host.domain.empty()) text += fmt::format("domain = {}\n", quoted(host.domain));
    if (host.retired) text += "retired = true\n";
    if (host.lost) text += "lost = true\n";
  }
  return text;
}

}  // namespace fdsm
