#include "client/interpose/mpi_landing.h"

#include <cstring>

namespace fdsm {
namespace {

/// Of one element of a datatype, in bytes.
struct TypeShape {
  std::int64_t size = 0;
  std::int64_t stride = 0;
  std::int64_t first = 0;
  std::int64_t span = 0;

  TypeShape(const MpiLibrary& mpi, std::uintptr_t type) {
    mpi.type_size({type, word(&size)});
    mpi.type_extent({type, word(&first), word(&stride)});
    mpi.type_true_extent({type, word(&first), word(&span)});
  }
};

std::uintptr_t as_word(std::int64_t number) { return static_cast<std::uintptr_t>(number); }

}  // namespace

std::unique_ptr<MpiLanding> MpiLanding::make(const MpiLibrary& mpi, std::uintptr_t buffer, Parts read,
                                             Parts written) {
  std::int64_t low = INT64_MAX;
  std::int64_t high = INT64_MIN;
  for (Parts* parts : {&read, &written}) {
    std::erase_if(*parts, [](const Part& part) { return part.count <= 0; });
    for (const Part& part : *parts) {
      const TypeShape shape{mpi, part.type};
      if (shape.size == 0) continue;
      const std::int64_t last = (part.count - 1) * shape.stride;
      low = std::min(low, part.offset + shape.first + std::min<std::int64_t>(last, 0));
      high = std::max(high, part.offset + shape.first + shape.span + std::max<std::int64_t>(last, 0));
    }
  }
  if (low >= high || !overlaps_block(buffer + as_word(low), as_word(high - low))) return nullptr;
  std::unique_ptr<MpiLanding> landing{
      new MpiLanding(mpi, buffer, buffer + as_word(low), as_word(high - low))};
  for (Parts* parts : {&read, &written}) {
    for (Part& part : *parts) mpi.type_dup({std::exchange(part.type, 0), word(&part.type)});
  }
  landing->read_ = std::move(read);
  landing->written_ = std::move(written);
  landing->load();
  return landing;
}

MpiLanding::MpiLanding(const MpiLibrary& mpi, std::uintptr_t buffer, std::uintptr_t first, std::size_t bytes)
    : mpi_(mpi),
      buffer_(buffer),
      scratch_(first % page_size + bytes),
      address_(word(scratch_.data()) + first % page_size + (buffer - first)) {
  if (scratch_.data() == nullptr) {
    end_process(
        "there is no room to copy what MPI receives into the block. Receive less at once, and give no "
        "datatype parts both in and outside the block");
  }
}

MpiLanding::~MpiLanding() {
  for (Parts* parts : {&read_, &written_}) {
    for (Part& part : *parts) mpi_.type_free({word(&part.type)});
  }
}

void MpiLanding::load() const {
  for (const Part& part : read_) copy(part, buffer_, address_, INT64_MAX);
}

void MpiLanding::deliver() const {
  for (const Part& part : written_) copy(part, address_, buffer_, INT64_MAX);
}

void MpiLanding::deliver(std::uintptr_t status) const {
  if (answer_of(mpi_.test_cancelled, status) != 0) return;
  std::int64_t bytes = 0;
  mpi_.get_elements({status, mpi_.byte_type(), word(&bytes)});
  for (const Part& part : written_) copy(part, address_, buffer_, bytes);
}

void MpiLanding::copy(const Part& part, std::uintptr_t from, std::uintptr_t to,
                      std::int64_t most_bytes) const {
  if (part.count <= 0 || most_bytes <= 0) return;
  const TypeShape shape{mpi_, part.type};
  if (shape.size == 0) return;
  const std::int64_t whole = std::min(part.count, most_bytes / shape.size);
  const std::int64_t rest = whole < part.count ? most_bytes % shape.size : 0;
  const auto element = [&](std::uintptr_t base, std::int64_t index) {
    return base + as_word(part.offset + index * shape.stride);
  };
  if (shape.size == shape.span && (whole == 1 || shape.stride == shape.size) && rest == 0) {
    const std::uintptr_t first = as_word(part.offset + shape.first);
    std::memcpy(at<char>(to + first), at<char>(from + first), as_word(whole * shape.size));
    return;
  }
  if (shape.size > INT_MAX) end_process("MPI cannot copy a datatype of over 2 GB with gaps into the block");

  const auto pack = [&](std::uintptr_t base, std::int64_t index, std::int64_t count) {
    std::vector<char> packed(as_word(count * shape.size));
    int place = 0;
    if (mpi_.pack({element(base, index), as_word(count), part.type, word(packed.data()), packed.size(),
                   word(&place), mpi_.world()}) != 0)
      end_process("MPI_Pack has failed on what was received for the block");
    return packed;
  };
  const auto unpack = [&](const std::vector<char>& packed, std::int64_t index, std::int64_t count) {
    int place = 0;
    if (mpi_.unpack({word(packed.data()), packed.size(), word(&place), element(to, index), as_word(count),
                     part.type, mpi_.world()}) != 0)
      end_process("MPI_Unpack has failed on what was received for the block");
  };
  const std::int64_t at_once = std::max<std::int64_t>(std::int64_t{small_piece} / shape.size, 1);
  for (std::int64_t index = 0; index < whole; index += at_once) {
    const std::int64_t count = std::min(at_once, whole - index);
    unpack(pack(from, index, count), index, count);
  }
  if (rest == 0) return;
  // The message has ended inside an element, whose other bytes keep their values.
  std::vector<char> last = pack(to, whole, 1);
  std::memcpy(last.data(), pack(from, whole, 1).data(), as_word(rest));
  unpack(last, whole, 1);
}

}  // namespace fdsm
