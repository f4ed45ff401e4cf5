#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

namespace fdsm {

/// Any number of the processes that map a node's pages. Each page has several such sets, so one takes 16
/// bytes, and allocates only for members from 64 on.
class ProcessSet {
 public:
  enum class Member : std::uint32_t {};

  ProcessSet() = default;
  ProcessSet(std::initializer_list<Member> members) {
    for (const Member member : members) add(member);
  }
  ProcessSet(const ProcessSet& other) { *this |= other; }
  ProcessSet(ProcessSet&&) = default;
  ProcessSet& operator=(const ProcessSet& other) { return *this = ProcessSet{other}; }
  ProcessSet& operator=(ProcessSet&&) = default;
  ~ProcessSet() = default;

  [[nodiscard]] bool empty() const { return first_ == 0 && !rest_; }
  [[nodiscard]] bool has(Member member) const { return (word(index(member)) & bit(member)) != 0; }
  [[nodiscard]] bool meets(const ProcessSet& other) const {
    for (std::size_t at = 0; at < words(); ++at) {
      if ((word(at) & other.word(at)) != 0) return true;
    }
    return false;
  }
  /// In rising order.
  void for_each(auto visit) const {
    for (std::size_t at = 0; at < words(); ++at) {
      for (Word left = word(at); left != 0; left &= left - 1)
        visit(static_cast<Member>(at * word_bits + static_cast<std::size_t>(std::countr_zero(left))));
    }
  }
  bool operator==(const ProcessSet& other) const {
    return first_ == other.first_ && (rest_ && other.rest_ ? *rest_ == *other.rest_ : rest_ == other.rest_);
  }

  void add(Member member) { room_for(index(member)) |= bit(member); }
  void remove(Member member) {
    if (!has(member)) return;
    room_for(index(member)) &= ~bit(member);
    while (rest_ && rest_->back() == 0) rest_->size() == 1 ? rest_.reset() : rest_->pop_back();
  }
  ProcessSet& operator|=(const ProcessSet& other) {
    for (std::size_t at = other.words(); at-- > 0;) room_for(at) |= other.word(at);
    return *this;
  }

 private:
  using Word = std::uint64_t;
  static constexpr std::size_t word_bits = 64;

  static std::size_t index(Member member) { return static_cast<std::size_t>(member) / word_bits; }
  static Word bit(Member member) { return Word{1} << static_cast<std::size_t>(member) % word_bits; }
  [[nodiscard]] std::size_t words() const { return 1 + (rest_ ? rest_->size() : 0); }
  [[nodiscard]] Word word(std::size_t at) const {
    return at == 0 ? first_ : at < words() ? (*rest_)[at - 1] : 0;
  }
  Word& room_for(std::size_t at) {
    if (at == 0) return first_;
    if (!rest_) rest_ = std::make_unique<std::vector<Word>>();
    rest_->resize(std::max(rest_->size(), at));
    return (*rest_)[at - 1];
  }

  Word first_ = 0;
  std::unique_ptr<std::vector<Word>> rest_;  ///< Null, or its last word is not zero.
};

}  // namespace fdsm
