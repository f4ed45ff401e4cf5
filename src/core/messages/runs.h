// A message about a page may name a run of further pages. It then means the same as those pages' messages in
// order, each like the first but for the fields that pair_fields() lists.
#pragma once

#include <utility>

#include "core/messages/pages.h"

namespace fdsm::msg {

template <class Kind>
concept NamesRuns = requires(Kind message) { message.sequels; };

/// Visits each field that differs from page to page, with its place in the sequel.
template <NamesRuns Kind>
void pair_fields(Kind& message, Sequel& sequel, auto&& visit) {
  visit(message.subject.page, sequel.page);
  if constexpr (requires { message.serial; }) visit(message.serial, sequel.serial);
  if constexpr (requires { message.epoch; }) visit(message.epoch, sequel.epoch);
  if constexpr (requires { message.round; }) visit(message.round, sequel.number);
  if constexpr (requires { message.version; }) visit(message.version, sequel.version);
  if constexpr (std::same_as<Kind, Request>) {
    visit(message.last_seen, sequel.number);
    visit(message.held, sequel.version);
  } else if constexpr (std::same_as<Kind, Copy>) {
    visit(message.bytes, sequel.bytes);
  } else if constexpr (std::same_as<Kind, Relay>) {
    visit(message.reader.tenant, sequel.tenant);
    visit(message.reader.serial, sequel.number);
  } else if constexpr (std::same_as<Kind, Grant>) {
    visit(message.body.bytes, sequel.bytes);
    visit(message.copy_set, sequel.readers);
  } else if constexpr (std::same_as<Kind, Invalidate>) {
    visit(message.others, sequel.readers);
  }
}

template <NamesRuns Kind>
void swap_fields(Kind& message, Sequel& sequel) {
  pair_fields(message, sequel, [](auto& ours, auto& theirs) { std::ranges::swap(ours, theirs); });
}

/// Visits the message of each page.
template <class Kind>
void expand(Kind message, auto&& visit) {  // NOLINT(*-unnecessary-value-param): most visitors take it.
  if constexpr (NamesRuns<Kind>) {
    for (Sequel& sequel : std::exchange(message.sequels, {})) {
      Sequel own;
      swap_fields(message, own);
      Kind single = message;
      swap_fields(single, own);
      visit(std::move(single));
      swap_fields(message, sequel);
    }
  }
  visit(std::move(message));
}

}  // namespace fdsm::msg
