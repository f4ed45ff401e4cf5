// The files that dumps are read from and written to. Threads may read and write at once.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::dump {

class InputFile {
 public:
  [[nodiscard]] static Result<InputFile> open(const std::filesystem::path& path);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  /// Fills all of `to`, or fails.
  [[nodiscard]] Result<> read(std::uint64_t at, std::span<std::byte> to) const;
  /// All of it, for reading here and there.
  /// For a load. If a page of it cannot be read, the process says so and exits with 1.
  [[nodiscard]] Result<std::shared_ptr<const std::byte>> map() const;
  /// Fails if it has been written since it was opened.
  [[nodiscard]] Result<> check_unchanged() const;
  /// What that says.
  [[nodiscard]] Error changed() const { return {name_ + " has changed while it was read"}; }
  /// True if the file system knows that these bytes are zeros.
  [[nodiscard]] bool is_hole(std::uint64_t at, std::uint64_t bytes) const;

 private:
  Fd fd_;
  std::string name_;
  std::uint64_t size_ = 0;
  timespec written_{};
};

/// Written as PATH.partial, which replaces PATH only on commit(). Bytes that are never written are holes.
class OutputFile {
 public:
  [[nodiscard]] static Result<OutputFile> create(const std::filesystem::path& path);
  OutputFile(OutputFile&&) = default;
  OutputFile& operator=(OutputFile&&) = delete;
  ~OutputFile();

  [[nodiscard]] Result<> write(std::uint64_t at, std::span<const std::byte> from) const;
  /// Sets the length, syncs, and gives the file its name.
  [[nodiscard]] Result<> commit(std::uint64_t size);

 private:
  OutputFile(Fd fd, std::filesystem::path path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Fd fd_;
  std::filesystem::path path_;
};

}  // namespace fdsm::dump
