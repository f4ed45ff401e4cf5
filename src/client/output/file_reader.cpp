#include "client/output/file_reader.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/output/file_bytes.h"

namespace fdsm {

struct FileReader::Digest {
  XXH3_state_t state;
};

FileReader::FileReader(AppendedFile file, std::string target)
    : file_(std::move(file)), target_(std::move(target)), digest_(std::make_unique<Digest>()) {
  XXH3_64bits_reset(&digest_->state);
}
FileReader::FileReader(FileReader&&) noexcept = default;
FileReader::~FileReader() = default;

Result<FileReader> FileReader::open(const std::filesystem::path& path, bool is_link) {
  auto file = AppendedFile::open(is_link ? "" : path, O_RDONLY);
  FDSM_TRY(file);
  std::error_code missing;
  return FileReader{std::move(*file), is_link ? std::filesystem::read_symlink(path, missing).native() : ""};
}

Result<std::string> FileReader::next_piece(std::uint64_t until) {
  constexpr std::uint64_t most_bytes = 128 << 10;
  const std::uint64_t bytes = std::min(most_bytes, until - std::min(until, place_));
  auto text = target_.empty() ? file_.read(place_, bytes) : target_.substr(place_, bytes);
  FDSM_TRY(text);
  XXH3_64bits_update(&digest_->state, text->data(), text->size());
  place_ += text->size();
  return text;
}

std::uint64_t FileReader::digest() const { return XXH3_64bits_digest(&digest_->state); }

Result<bool> FileReader::begins_with(std::uint64_t length, std::uint64_t wanted) {
  while (true) {
    const auto text = next_piece(length);
    FDSM_TRY(text);
    if (text->empty()) return place_ == length && digest() == wanted;
  }
}

Result<> FileReader::copy_until(std::uint64_t until, const std::filesystem::path& to) {
  const std::string what = "cannot write " + to.string();
  if (!Fd{::open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)} && errno != EEXIST)
    return fail_errno(what);
  const auto target = AppendedFile::open(to, O_RDWR);
  FDSM_TRY(target);
  while (true) {
    const std::uint64_t from = place_;
    const auto text = next_piece(until);
    FDSM_TRY(text);
    if (text->empty()) return target->replace_tail(place_, "");
    auto there = target->read(from, from < target->end().length ? text->size() : 0);
    FDSM_TRY(there);
    there->resize(text->size());
    if (*there != *text && !write_at(target->descriptor().get(), from, *text)) return fail_errno(what);
  }
}

Result<> copy_file_text(const std::filesystem::path& from, const std::filesystem::path& to) {
  return FileReader::open(from).and_then([&](FileReader text) { return text.copy_until(UINT64_MAX, to); });
}

}  // namespace fdsm
