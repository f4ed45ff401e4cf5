// fdsm where: a page's owner, epoch, readers and keepers.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

#include "cli/command.h"
#include "cli/json.h"
#include "cli/local_node.h"

namespace fdsm::cli {
namespace {

struct WhereArguments {
  std::string offset;
  std::string dir;
  bool json = false;
  Duration timeout = std::chrono::seconds{10};
};

Result<std::uint64_t> parse_offset(std::string_view text) {
  std::uint64_t offset = 0;
  if (text.starts_with("0x")) {
    const auto [end, error] = std::from_chars(text.begin() + 2, text.end(), offset, 16);
    if (error == std::errc{} && end == text.end()) return offset;
  } else if (const auto size = parse_size(text)) {
    return size;
  }
  return fail(fmt::format("\"{}\" is not an offset; write it like 8192, 0x2000 or 8K", text));
}

void print(const Whereabouts& found, std::uint64_t offset, const ClusterConfig& config, bool json) {
  const std::uint64_t page = offset / page_size;
  std::vector<unsigned> keepers;
  for (const Seat& seat : found.view.seats) keepers.push_back(raw(seat.node));
  if (json) {
    return print_json({{"offset", offset},
                       {"page", page},
                       {"owner", raw(found.owner)},
                       {"epoch", found.epoch},
                       {"generation", raw(found.view.generation)},
                       {"readers", numbers_of(found.readers)},
                       {"keepers", keepers},
                       {"shard", raw(found.shard)},
                       {"steward", raw(found.view.steward.node)}});
  }
  fmt::print("page     {} (bytes {} to {}), in shard {}\n", page, page * page_size,
             (page + 1) * page_size - 1, raw(found.shard));
  fmt::print("owner    {}\n", config.name(found.owner));
  fmt::print("epoch    {} of generation {:x}\n", found.epoch, raw(found.view.generation));
  fmt::print("readers  {}\n", ranges_of(numbers_of(found.readers)));
  fmt::print("keepers  {} (steward {})\n", fmt::join(keepers, ", "), raw(found.view.steward.node));
}

Result<int> run(const WhereArguments& arguments) {
  const auto offset = parse_offset(arguments.offset);
  FDSM_TRY(offset);
  const ClusterFolder folder{arguments.dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  if (*offset >= config->size) {
    return fail(fmt::format("offset {} is beyond the block, which has {} bytes", *offset, config->size));
  }
  const auto connection = attach_locally(folder, *config);
  FDSM_TRY(connection);
  const PageId page{*offset / page_size};
  const Answer answer = (*connection)->call(call::Where{page}, std::chrono::ceil<Timeout>(arguments.timeout));
  const auto* found = std::get_if<Whereabouts>(&answer.report);
  if (found == nullptr)
    return fail(fmt::format("page {} is unreachable ({}); see `fdsm status`", raw(page), last_error()));
  print(*found, *offset, *config, arguments.json);
  return 0;
}

}  // namespace

void add_where(CLI::App& app) {
  auto arguments = std::make_shared<WhereArguments>();
  CLI::App& command = *app.add_subcommand("where", "Show a page's owner, epoch, readers and keepers");
  command.add_option("offset", arguments->offset, "Any byte of the page, such as 8192, 0x2000 or 8K")
      ->type_name("OFFSET")
      ->required();
  add_dir(command, arguments->dir);
  command.add_flag("--json", arguments->json, "Print JSON");
  add_duration(command, "--timeout", arguments->timeout, "Give up on an unreachable page after this long");
  on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace fdsm::cli
