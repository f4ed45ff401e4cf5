#include "cli/command.h"

#include "config/units.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

template <class T>
CLI::Option* add_parsed(CLI::App& command, const std::string& name, T& target, const std::string& help,
                        Result<T> (*parse)(std::string_view)) {
  const auto store = [&target, name, parse](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) throw CLI::ValidationError(name, printable(value.error().message));
    target = *value;
  };
  return command.add_option_function<std::string>(name, store, help);
}

}  // namespace

void on_run(CLI::App& command, std::function<Result<int>()> action) {
  command.callback([action = std::move(action)] {
    Result<int> status = action();
    if (status && (!std::cout.flush() || std::fflush(stdout) != 0 || std::ferror(stdout) != 0))
      status = fail("the output cannot be written");
    if (!status) std::cerr << "fdsm: " + printable_lines(status.error().message) + "\n";
    if (status != 0) throw CLI::RuntimeError(status.value_or(1));
  });
}

CLI::Option* add_size(CLI::App& command, const std::string& name, std::uint64_t& bytes,
                      const std::string& help) {
  auto* option = add_parsed(command, name, bytes, help, parse_size)->type_name("SIZE");
  return bytes == 0 ? option : option->default_str(format_size(bytes));
}

CLI::Option* add_duration(CLI::App& command, const std::string& name, Duration& duration,
                          const std::string& help) {
  auto* option = add_parsed(command, name, duration, help, parse_duration)->type_name("DURATION");
  return duration.count() == 0 ? option : option->default_str(format_duration(duration));
}

std::string not_empty(const std::string& value) { return value.empty() ? "the value is empty" : ""; }

std::string without_leading_zeros(const std::string& number) {
  if (number.empty()) throw CLI::ValidationError{not_empty(number)};
  if (number.find_first_not_of("0123456789") != std::string::npos) return number;
  return number.substr(std::min(number.find_first_not_of('0'), number.size() - 1));
}

CLI::Option* add_dir(CLI::App& command, std::string& dir) {
  return command.add_option("--dir", dir, "The cluster's folder")
      ->type_name("DIR")
      ->envname("FDSM_DIR")
      ->check(not_empty)
      ->required();
}

}  // namespace fdsm::cli
