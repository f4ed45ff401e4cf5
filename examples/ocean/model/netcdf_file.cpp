#include "netcdf_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netcdf.h>
#include <netcdf_mem.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <sstream>
#include <stdexcept>

namespace ocean {
namespace {

constexpr std::size_t most_values = 400'000'000;  // In one read.

bool is_real(nc_type type) { return type == NC_FLOAT || type == NC_DOUBLE; }

// Data centres also write FillValue, fmissing_value, CodeMissingValue and the like.
bool names_a_mark(std::string_view attribute) {
  std::string letters;
  for (const unsigned char letter : attribute) {
    if (std::isalpha(letter) != 0) letters += static_cast<char>(std::tolower(letter));
  }
  return letters.ends_with("fillvalue") || letters.ends_with("missingvalue") || letters == "nodatavalue";
}

// What the library leaves wherever nothing was written. Bytes have no such value.
std::vector<double> default_fill(nc_type type) {
  static const std::map<nc_type, double> fills{{NC_SHORT, NC_FILL_SHORT}, {NC_USHORT, NC_FILL_USHORT},
                                               {NC_INT, NC_FILL_INT},     {NC_UINT, NC_FILL_UINT},
                                               {NC_FLOAT, NC_FILL_FLOAT}, {NC_DOUBLE, NC_FILL_DOUBLE}};
  return fills.contains(type) ? std::vector{fills.at(type)} : std::vector<double>{};
}

/// A private mapping of a file, followed by bytes that are not zero.
class PaddedFile {
 public:
  explicit PaddedFile(const std::filesystem::path& path)
      : size_(std::filesystem::file_size(path) + padding),
        data_(mmap(nullptr, size_, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0)) {
    const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    const bool mapped = data_ != MAP_FAILED && mmap(data_, size_ - padding, PROT_READ | PROT_WRITE,
                                                    flags | MAP_FIXED, file, 0) == data_;
    const int error = errno;
    close(file);
    if (!mapped) throw std::system_error(error, std::generic_category(), path.string());
    std::fill_n(static_cast<char*>(data_) + size_ - padding, padding, '\1');
  }
  PaddedFile(const PaddedFile&) = delete;
  PaddedFile& operator=(const PaddedFile&) = delete;
  ~PaddedFile() { munmap(data_, size_); }

  [[nodiscard]] void* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  static constexpr std::size_t padding = 1 << 20;  // The library reads a header in large pieces.
  static constexpr int flags = MAP_PRIVATE | MAP_NORESERVE;
  std::size_t size_;
  void* data_;
};

}  // namespace

NetcdfFile::NetcdfFile(const std::filesystem::path& path) : path_(path) {
  // The library would also open a URL, so ask for a file first.
  if (!std::filesystem::is_regular_file(path)) {
    refuse("no such file. Install Debian's ferret-datasets, or name its data folder with --data");
  }
  check(nc_open(std::filesystem::canonical(path).c_str(), NC_NOWRITE, &id_), "not a readable NetCDF file");
  try {
    check_complete();
  } catch (...) {
    nc_close(id_);
    throw;
  }
}

NetcdfFile::~NetcdfFile() { nc_close(id_); }

void NetcdfFile::refuse(const std::string& cause) const {
  throw std::runtime_error(fmt::format("{}: {}", path_.string(), cause));
}

void NetcdfFile::check(int status, const std::string& cause) const {
  if (status != NC_NOERR) refuse(fmt::format("{} ({})", cause, nc_strerror(status)));
}

// The library reads zeros past the end of a classic file that was cut short, and does not say where a
// variable lies. So each one's last value is read again from a copy that goes on with other bytes.
void NetcdfFile::check_complete() const {
  int format = 0, variables = 0, copy = 0;
  check(nc_inq_format(id_, &format), "cannot read its format");
  if (format == NC_FORMAT_NETCDF4 || format == NC_FORMAT_NETCDF4_CLASSIC) return;
  check(nc_inq_nvars(id_, &variables), "cannot list its variables");
  const PaddedFile padded{path_};
  if (nc_open_mem("copy", NC_NOWRITE, padded.size(), padded.data(), &copy) != NC_NOERR)
    refuse("the file is cut short");
  const std::unique_ptr<const int, int (*)(const int*)> closer{&copy,
                                                               [](const int* id) { return nc_close(*id); }};
  for (int variable = 0; variable < variables; variable++) {
    std::array<char, NC_MAX_NAME + 1> name{};
    check(nc_inq_varname(id_, variable, name.data()), "bad variable");
    std::vector<std::size_t> last;
    for (const Dimension& dimension : dimensions(name.data())) last.push_back(dimension.length - 1);
    if (std::ranges::count(last, SIZE_MAX) != 0) continue;  // It has no records.
    std::uint64_t in_file = 0, in_copy = 0;
    check(nc_get_var1(id_, variable, last.data(), &in_file), "bad variable");
    if (nc_get_var1(copy, variable, last.data(), &in_copy) != NC_NOERR || in_copy != in_file)
      refuse("the file is cut short");
  }
}

bool NetcdfFile::has(const std::string& variable) const {
  int found = 0;
  return nc_inq_varid(id_, variable.c_str(), &found) == NC_NOERR;
}

int NetcdfFile::find(const std::string& variable) const {
  int found = 0;
  check(nc_inq_varid(id_, variable.c_str(), &found), "has no variable " + variable);
  return found;
}

std::vector<NetcdfFile::Dimension> NetcdfFile::dimensions(const std::string& variable) const {
  int rank = 0;
  std::array<int, NC_MAX_VAR_DIMS> ids{};
  check(nc_inq_var(id_, find(variable), nullptr, nullptr, &rank, ids.data(), nullptr),
        "cannot read " + variable);
  std::vector<Dimension> found(rank);
  for (int n = 0; n < rank; n++) {
    std::array<char, NC_MAX_NAME + 1> name{};
    check(nc_inq_dim(id_, ids[n], name.data(), &found[n].length), "cannot read a dimension");
    found[n].name = name.data();
  }
  return found;
}

std::string NetcdfFile::text(const std::string& variable, const char* attribute) const {
  const int id = find(variable);
  nc_type type = 0;
  std::size_t length = 0;
  if (nc_inq_att(id_, id, attribute, &type, &length) != NC_NOERR || length == 0) return {};
  const std::string failure = fmt::format("{}:{} is not text", variable, attribute);
  // Salinity's unit is the number 1, and some files store it as one.
  if (type != NC_CHAR && type != NC_STRING) return fmt::format("{}", numbers(variable, attribute).front());
  return words_of(id, attribute, type, length, failure);
}

std::string NetcdfFile::words_of(int id, const char* attribute, int type, std::size_t length,
                                 const std::string& failure) const {
  if (length == 0) return {};
  if (type == NC_STRING) {
    std::vector<char*> strings(length);
    check(nc_get_att_string(id_, id, attribute, strings.data()), failure);
    std::string first = strings[0] != nullptr ? strings[0] : "";
    nc_free_string(length, strings.data());
    return first;
  }
  std::string found(length, '\0');
  check(nc_get_att_text(id_, id, attribute, found.data()), failure);
  return found.substr(0, found.find('\0'));
}

std::vector<double> NetcdfFile::numbers(const std::string& variable, const char* attribute) const {
  const int id = find(variable);
  std::size_t length = 0;
  if (nc_inq_attlen(id_, id, attribute, &length) != NC_NOERR || length == 0) return {};
  std::vector<double> found(length);
  check(nc_get_att_double(id_, id, attribute, found.data()),
        fmt::format("{}:{} is not a number", variable, attribute));
  return found;
}

std::vector<double> NetcdfFile::named_marks(int id) const {
  std::vector<double> marks;
  std::array<char, NC_MAX_NAME + 1> name{};
  for (int index = 0; nc_inq_attname(id_, id, index, name.data()) == NC_NOERR; ++index) {
    nc_type type = 0;
    std::size_t length = 0;
    if (!names_a_mark(name.data()) || nc_inq_att(id_, id, name.data(), &type, &length) != NC_NOERR) continue;
    const std::string failure = fmt::format("cannot read the attribute {}", name.data());
    if (type == NC_CHAR || type == NC_STRING) {
      std::istringstream words{words_of(id, name.data(), type, length, failure)};
      for (double mark = 0; words >> mark;) marks.push_back(mark);
    } else if (length != 0) {
      marks.resize(marks.size() + length);
      check(nc_get_att_double(id_, id, name.data(), &marks[marks.size() - length]), failure);
    }
  }
  return marks;
}

std::vector<double> NetcdfFile::read(const std::string& variable) const {
  std::vector<std::size_t> count;
  for (const Dimension& dimension : dimensions(variable)) count.push_back(dimension.length);
  return read(variable, std::vector<std::size_t>(count.size()), count);
}

std::vector<double> NetcdfFile::read(const std::string& variable, std::span<const std::size_t> start,
                                     std::span<const std::size_t> count) const {
  const int id = find(variable);
  const std::string failure = "cannot read " + variable;
  const double size = std::accumulate(count.begin(), count.end(), 1.0, std::multiplies<double>{});
  if (size > most_values) refuse(fmt::format("{} has more than {} values", variable, most_values));
  std::vector<double> values(static_cast<std::size_t>(size));
  nc_type type = 0;
  std::size_t bytes = 0;
  check(nc_inq_vartype(id_, id, &type), failure);
  check(nc_inq_type(id_, type, nullptr, &bytes), failure);
  check(nc_get_vara_double(id_, id, start.data(), count.data(), values.data()), failure);

  const bool is_unsigned = !is_real(type) && text(variable, "_Unsigned") == "true";
  const auto number_or = [&](const char* attribute, double otherwise) {
    const std::vector<double> found = numbers(variable, attribute);
    return found.empty() ? otherwise : found.front();
  };
  const double scale = number_or("scale_factor", 1), offset = number_or("add_offset", 0);
  const auto unpack = [&](double stored) {
    if (is_unsigned && stored < 0) stored += std::ldexp(1.0, static_cast<int>(8 * bytes));
    return stored * scale + offset;
  };

  std::vector<double> gaps = numbers(variable, "_FillValue");
  if (gaps.empty()) gaps = default_fill(type);
  std::ranges::copy(numbers(variable, "missing_value"), std::back_inserter(gaps));
  std::ranges::copy(named_marks(id), std::back_inserter(gaps));
  // The whole file's marks are not meant for its axes, where -99 is a longitude.
  if (count.size() > 1) std::ranges::copy(named_marks(NC_GLOBAL), std::back_inserter(gaps));
  // Files mark the gaps among floats with a double, and the reverse.
  const auto rounded = [&](double value) { return is_real(type) ? static_cast<float>(value) : value; };
  std::ranges::transform(gaps, gaps.begin(), rounded);

  // Limits are in stored units, unless they are real numbers for a variable of integers.
  double lowest = -NC_FILL_FLOAT, highest = NC_FILL_FLOAT;
  for (const std::string attribute : {"valid_range", "valid_min", "valid_max"}) {
    std::vector<double> limits = numbers(variable, attribute.c_str());
    if (limits.empty()) continue;
    nc_type limit_type = 0;
    check(nc_inq_atttype(id_, id, attribute.c_str(), &limit_type), failure);
    const bool packed = is_real(type) || !is_real(limit_type);
    if (attribute == "valid_min") limits = {limits.front(), HUGE_VAL};
    if (attribute == "valid_max") limits = {-HUGE_VAL, limits.front()};
    if (packed) std::ranges::transform(limits, limits.begin(), unpack);
    lowest = std::max(lowest, std::ranges::min(limits));
    highest = std::min(highest, std::ranges::max(limits));
  }

  for (double& value : values) {
    const bool missing = std::ranges::find(gaps, rounded(value)) != gaps.end();
    value = unpack(value);
    if (missing || !(value >= lowest && value <= highest)) value = NAN;
  }
  return values;
}

}  // namespace ocean
