#include "cluster/succession.h"

#include <fmt/format.h>

#include <sstream>

#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

Origins read_origins(const fs::path& note) {
  Origins origins;
  std::istringstream words{note.empty() ? "" : read_own_file(note).value_or("")};
  std::string host;
  for (std::size_t node = 0; words >> node >> host;) origins[static_cast<NodeId>(node)] = host;
  return origins;
}

Result<> write_origins(const fs::path& note, const Origins& origins) {
  std::string text;
  for (const auto& [node, host] : origins) text += fmt::format("{} {}\n", raw(node), host);
  return text.empty() ? Result<>{} : write_private_file(note, text, IfExists::keep);
}

void remove_note(const fs::path& note) {
  if (::unlink(note.c_str()) == 0) (void)sync_name(note);
}

fs::path pointer_in(const ClusterFolder& folder) { return folder.root / "notes-folder"; }

}  // namespace

void point_to_notes(const ClusterFolder& folder, const ClusterConfig& config, const fs::path& notes) {
  if (!Succession{notes, config}.behind().empty() && notes_pointed_to(folder) != notes)
    (void)write_private_file(pointer_in(folder), notes.string());
}

fs::path notes_pointed_to(const ClusterFolder& folder) {
  return read_own_file(pointer_in(folder)).value_or("");
}

Succession::Succession(const fs::path& notes, const ClusterConfig& config) {
  if (notes.empty()) return;
  behind_ = notes / fmt::format(".fdsm-behind-{:016x}-{}", config.id, config.move);
  held_ = notes / fmt::format(".fdsm-held-{:016x}-{}", config.id, config.move);
}

Result<> Succession::begin(const Origins& behind, const Origins& held) const {
  FDSM_TRY(write_origins(behind_, behind));
  return write_origins(held_, held);
}

Origins Succession::behind() const { return read_origins(behind_); }

Origins Succession::held() const { return read_origins(held_); }

void Succession::release_origins() const { remove_note(held_); }

void Succession::end() const {
  release_origins();
  remove_note(behind_);
}

bool Succession::has_ended(Connection& connection, Timeout timeout) const {
  if (behind().empty()) return true;
  const Answer answer = connection.call(call::Survey{}, timeout);
  const auto* health = std::get_if<Health>(&answer.report);
  if (health == nullptr || !is_healthy(*health)) return false;
  end();
  return true;
}

}  // namespace fdsm::launch
