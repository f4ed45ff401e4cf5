#include "client/output/rotated_files.h"

#include <algorithm>
#include <ranges>

#include "client/output/rotations.h"
#include "system/files.h"

namespace fdsm {
namespace {

using Part = RotatedFiles::Part;

/// Takes its shifts out of `later`. A kill may have come before the last of them was made.
Result<Part> follow(const ListedMove& rotation, std::span<ListedMove> later,
                    const std::filesystem::path& kept) {
  Part part{.rotation = rotation, .path = rotation.to, .length = rotation.kept_length};
  std::vector<std::string> paths{kept, rotation.to};
  for (ListedMove& move : later) {
    if (move.kind == Move::Kind::shift && move.file.is(rotation.file) && move.from == part.path) {
      paths.push_back(part.path = move.to);
      move.kind = Move::Kind::boundary;
    } else if (move.to == part.path) {
      part.fate = Part::Fate::dropped;
      paths = {part.path};
      break;
    }
  }
  for (const std::string& path : paths | std::views::reverse) {
    if (!rotation.file.lies_at(path)) continue;
    const auto file = AppendedFile::open(path, O_RDONLY);
    FDSM_TRY(file);
    if (file->end().length >= part.length) return Part{rotation, path, Part::Fate::found, file->end().length};
  }
  return part;
}

}  // namespace

Result<RotatedFiles> RotatedFiles::find(const AppendedFile& file, const std::filesystem::path& kept,
                                        const FileEnd& end, std::vector<ListedMove> moves) {
  RotatedFiles files;
  files.kept_ = kept;
  files.saved_length_ = end.length;
  for (std::size_t next = 0; next < moves.size();) {
    const ListedMove& move = moves[next++];
    const bool is_ours = move.kept_path == digest_of_path(kept.native());
    if (move.kind == Move::Kind::shift && is_ours) files.shifts_.push_back(move);
    if (move.kind != Move::Kind::rotation) continue;
    const auto part = follow(move, std::span{moves}.subspan(next), kept);
    FDSM_TRY(part);
    files.parts_.push_back(*part);
    if (!is_ours) files.parts_.back().fate = Part::Fate::lost;
  }
  if (files.parts_.empty()) return files;

  Part& first = files.parts_.front();
  if (first.fate == Part::Fate::found && end.length != 0) {
    const auto fits = AppendedFile::open(first.path, O_RDONLY).and_then([&](const AppendedFile& rotated) {
      return rotated.has_grown_from(end);
    });
    FDSM_TRY(fits);
    if (!*fits) first.fate = Part::Fate::lost;
  }
  const bool may_be_copy = first.fate == Part::Fate::lost && end.length != 0;
  const auto is_copy = may_be_copy ? file.has_grown_from(end) : false;
  FDSM_TRY(is_copy);
  files.is_back_ = *is_copy || (first.fate == Part::Fate::found && first.path == kept) ||
                   moves.back().sequel == Move::Sequel::brought_back;
  return files;
}

bool RotatedFiles::is_any_lost() const {
  return std::ranges::count(parts_, Part::Fate::lost, &Part::fate) != 0;
}

bool RotatedFiles::has_unsaved_text() const {
  return std::ranges::any_of(
      parts_, [&](const Part& part) { return part.length != (&part == parts_.data() ? saved_length_ : 0); });
}

// A kill may come anywhere in this, and the next restore goes on from there.
Result<> RotatedFiles::take_back(const Action& bring_back, const Action& set_aside) const {
  if (!parts_.empty()) {
    if (!is_back_) FDSM_TRY(bring_back(parts_.front().path));
    FDSM_TRY(MoveList{kept_.native()}.note(Move::Sequel::brought_back));
  }
  for (const Part& part : parts_) {
    if (part.fate != Part::Fate::found || part.path == kept_ || !part.rotation.file.lies_at(part.path))
      continue;
    if (&part != parts_.data()) FDSM_TRY(set_aside(part.path));
    if (::unlink(part.path.c_str()) != 0 || !sync_name(part.path))
      return fail_errno("cannot remove " + part.path);
  }
  bool has_made_way = !parts_.empty();
  for (auto shift = shifts_.begin(); shift != shifts_.end(); ++shift)
    has_made_way |= std::ranges::find(shifts_.begin(), shift, shift->to, &ListedMove::from) != shift;
  for (const ListedMove& shift : shifts_ | std::views::reverse) {
    // With no output before it either, it need not be of a step that will be repeated.
    if (!has_made_way && shift.kept_length <= saved_length_) break;
    if (struct stat other{}; shift.file.lies_at(shift.to) && ::lstat(shift.from.c_str(), &other) != 0)
      FDSM_TRY(rotations::move(shift.to, shift.from));
  }
  return {};
}

}  // namespace fdsm
