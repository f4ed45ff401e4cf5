// Text from files and from other machines, on its way to a terminal or a log.
#pragma once

#include <string>
#include <string_view>

namespace fdsm {

/// Writes control characters as \xNN, those of ASCII and those of UTF-8 alike, and bytes that are not UTF-8.
[[nodiscard]] inline std::string printable(std::string_view text) {
  std::string shown;
  int owed = 0;  // Further bytes of the character that is being copied.
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<unsigned char>(text[at]);
    const auto next = static_cast<unsigned char>(at + 1 < text.size() ? text[at + 1] : 0);
    const bool follows = (byte & 0xc0) == 0x80;
    const bool leads = byte >= 0xc2 && byte <= 0xf4 && (next & 0xc0) == 0x80 && (byte > 0xc2 || next >= 0xa0);
    const bool fit = follows ? owed > 0 : leads || (byte >= ' ' && byte < 0x7f);
    owed = follows ? owed - 1 : leads ? 1 + int{byte >= 0xe0} + int{byte >= 0xf0} : 0;
    constexpr std::string_view digits = "0123456789abcdef";
    shown += fit ? std::string{text[at]} : std::string{'\\', 'x', digits[byte >> 4], digits[byte & 15]};
  }
  return shown;
}

/// Keeps line breaks, but indents what follows them, so that it cannot pass for a message of its own.
[[nodiscard]] inline std::string printable_lines(std::string_view text) {
  std::string shown;
  for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1))
    shown += printable(text.substr(0, end)) + "\n  ";
  return shown + printable(text);
}

}  // namespace fdsm
