// A NetCDF file's variables and attributes. Every failure throws, naming the file and the cause.
#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace ocean {

class NetcdfFile {
 public:
  struct Dimension {
    std::string name;
    std::size_t length = 0;
  };

  explicit NetcdfFile(const std::filesystem::path& path);
  NetcdfFile(const NetcdfFile&) = delete;
  ~NetcdfFile();

  [[noreturn]] void refuse(const std::string& cause) const;

  bool has(const std::string& variable) const;
  std::vector<Dimension> dimensions(const std::string& variable) const;
  // Both are empty if the variable has no such attribute.
  std::string text(const std::string& variable, const char* attribute) const;
  std::vector<double> numbers(const std::string& variable, const char* attribute) const;

  // Unpacked, and NaN wherever the file marks a value as missing or invalid.
  std::vector<double> read(const std::string& variable, std::span<const std::size_t> start,
                           std::span<const std::size_t> count) const;
  std::vector<double> read(const std::string& variable) const;

 private:
  void check(int status, const std::string& cause) const;
  void check_complete() const;
  int find(const std::string& variable) const;
  std::string words_of(int id, const char* attribute, int type, std::size_t length,
                       const std::string& failure) const;
  // What any attribute of that variable, or of the file, calls a fill value or a missing one.
  std::vector<double> named_marks(int id) const;

  std::filesystem::path path_;
  int id_ = -1;
};

}  // namespace ocean
