#include "node/node_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "system/text.h"

namespace fdsm {

Result<NodeLog> NodeLog::open(const std::filesystem::path& file, NodeId node, Options options) try {
  constexpr std::size_t file_bytes = 8 << 20;
  constexpr std::size_t old_files = 2;
  constexpr std::size_t queued_lines = 512;  // Each takes 400 bytes, used or not.
  std::vector<spdlog::sink_ptr> sinks{
      std::make_shared<spdlog::sinks::rotating_file_sink_st>(file, file_bytes, old_files)};
  if (options.to_terminal) sinks.push_back(std::make_shared<spdlog::sinks::stderr_sink_st>());
  NodeLog log;
  log.writer_ = std::make_shared<spdlog::details::thread_pool>(queued_lines, 1);
  log.logger_ =
      std::make_shared<spdlog::async_logger>(fmt::format("node {}", raw(node)), sinks.begin(), sinks.end(),
                                             log.writer_, spdlog::async_overflow_policy::overrun_oldest);
  log.logger_->set_pattern("%Y-%m-%d %H:%M:%S.%e %n %l: %v");
  log.logger_->set_level(options.details ? spdlog::level::debug : spdlog::level::info);
  log.logger_->flush_on(spdlog::level::debug);
  return log;
} catch (const spdlog::spdlog_ex& error) {
  return fail(std::string{"cannot open the log: "} + error.what());
}

void NodeLog::write(Severity severity, std::string_view text) const {
  constexpr std::array levels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
  logger_->log(levels[raw(severity)], printable_lines(text));
}

}  // namespace fdsm
