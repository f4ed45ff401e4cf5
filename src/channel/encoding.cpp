#include "channel/encoding.h"

#include <cstring>

namespace fdsm {
namespace {

using Kind = Request::Kind;
constexpr std::size_t word_size = sizeof(std::uint64_t);

/// Lays out plain values one after another. A list comes last, and fills the rest of the length.
class Writer {
 public:
  explicit Writer(Channel::Payload& payload) : payload_(payload) {}

  template <class... Value>
  Writer& put(const Value&... values) {
    (put_list(std::span{&values, 1}), ...);
    return *this;
  }

  template <class List>
  Writer& put_list(const List& list) {
    const auto bytes = std::as_bytes(std::span{list});
    const std::size_t count = std::min(bytes.size(), payload_.size() - length_);
    std::copy_n(bytes.data(), count, payload_.data() + length_);
    length_ += static_cast<std::uint32_t>(count);
    return *this;
  }

  [[nodiscard]] std::uint32_t length() const { return length_; }

 private:
  Channel::Payload& payload_;
  std::uint32_t length_ = 0;
};

class Reader {
 public:
  explicit Reader(const Channel::Payload& payload) : payload_(payload) {}

  template <class... Value>
  Reader& get(Value&... values) {
    ((std::memcpy(&values, payload_.data() + at_, sizeof values), at_ += sizeof values), ...);
    return *this;
  }

  template <class List>
  void get_list(List& list, std::size_t length) {
    const std::size_t bytes = std::clamp(length, at_, payload_.size()) - at_;
    list.resize(bytes / sizeof list[0]);
    std::copy_n(payload_.data() + at_, list.size() * sizeof list[0],
                reinterpret_cast<std::byte*>(list.data()));
  }

 private:
  const Channel::Payload& payload_;
  std::size_t at_ = 0;
};

struct CallEncoder {
  Channel::Payload& payload;

  Request operator()(const call::Read& read) const {
    return {.kind = Kind::read, .length = page_size, .page = read.page};
  }
  Request operator()(const call::Modify& modify) const {
    return {.kind = Kind::modify,
            .variety = raw(modify.operation.kind),
            .offset = modify.operation.offset,
            .length = Writer{payload}.put_list(modify.operation.data).length(),
            .page = modify.page,
            .value = modify.operation.operand};
  }
  Request operator()(const call::Wait& wait) const {
    return {.kind = Kind::wait, .offset = wait.offset, .page = wait.page, .value = wait.value};
  }
  Request operator()(const call::Lock& lock) const {
    return {.kind = Kind::lock, .variety = raw(lock.name.space), .value = lock.name.id};
  }
  Request operator()(const call::Unlock& unlock) const {
    return {.kind = Kind::unlock, .variety = raw(unlock.name.space), .value = unlock.name.id};
  }
  Request operator()(const call::Restore& restore) const {
    return {.kind = Kind::restore, .length = Writer{payload}.put(restore).length()};
  }
  Request operator()(const call::Where& where) const { return {.kind = Kind::where, .page = where.page}; }
  Request operator()(const call::Sync& sync) const {
    return {.kind = Kind::sync, .value = sync.whole_node ? 1U : 0U};
  }
  Request operator()(const call::Barrier& /*barrier*/) const { return {.kind = Kind::barrier}; }
  Request operator()(const call::Freeze& /*freeze*/) const { return {.kind = Kind::freeze}; }
  Request operator()(const call::Thaw& /*thaw*/) const { return {.kind = Kind::thaw}; }
  Request operator()(const call::Spread& /*spread*/) const { return {.kind = Kind::spread}; }
  Request operator()(const call::Survey& /*survey*/) const { return {.kind = Kind::survey}; }
  Request operator()(const call::Stocktake& stocktake) const {
    return {.kind = Kind::stocktake, .value = raw(stocktake.shard)};
  }
};

Result<> check_bytes(const Request& request, const Layout& layout) {
  const bool control = request.page >= layout.control_page(0) && raw(request.page) < layout.pages();
  if (!layout.in_block(request.page) && !control) {
    return fail("page " + std::to_string(raw(request.page)) + " is neither in the block nor a control page");
  }
  if (std::uint64_t{request.offset} + request.length > page_size) {
    return fail("the bytes run past the end of their page");
  }
  return {};
}

Result<> check_word(const Request& request) {
  if (request.offset % word_size != 0 || request.offset >= page_size) {
    return fail("a word's offset must be a multiple of 8 inside its page");
  }
  return {};
}

Result<Call> decode_modify(const Request& request, const Channel::Payload& payload) {
  if (request.variety > raw(Operation::Kind::compare_write)) return fail("there is no such operation");
  Operation operation{
      .kind = Operation::Kind{request.variety}, .offset = request.offset, .operand = request.value};
  if (operation.kind != Operation::Kind::write) FDSM_TRY(check_word(request));
  if (operation.kind != Operation::Kind::fetch_add) Reader{payload}.get_list(operation.data, request.length);
  return call::Modify{request.page, std::move(operation)};
}

Result<Call> decode_lock(const Request& request) {
  if (request.variety > raw(LockSpace::control) || request.value > UINT32_MAX) {
    return fail("there is no such lock");
  }
  const LockName name{LockSpace{request.variety}, static_cast<std::uint32_t>(request.value)};
  return request.kind == Kind::lock ? Call{call::Lock{name}} : Call{call::Unlock{name}};
}

Result<Call> decode_restore(const Channel::Payload& payload) {
  call::Restore restore;
  Reader{payload}.get(restore);
  if (restore.part >= restore.parts) return fail("a restore's part must be below its number of parts");
  return restore;
}

}  // namespace

Request encode_call(const Call& call, Channel::Payload& payload) {
  return std::visit(CallEncoder{payload}, call);
}

Result<Call> decode_call(const Request& request, const Channel::Payload& payload, const Layout& layout) {
  switch (request.kind) {
    case Kind::read:
      FDSM_TRY(check_bytes(request, layout));
      return call::Read{request.page};
    case Kind::modify:
      FDSM_TRY(check_bytes(request, layout));
      return decode_modify(request, payload);
    case Kind::wait:
      FDSM_TRY(check_bytes(request, layout));
      FDSM_TRY(check_word(request));
      return call::Wait{request.page, request.offset, request.value};
    case Kind::where:
      if (raw(request.page) >= layout.pages()) return fail("there is no such page");
      return call::Where{request.page};
    case Kind::lock:
    case Kind::unlock:
      return decode_lock(request);
    case Kind::restore:
      return decode_restore(payload);
    case Kind::spread:
      return call::Spread{};
    case Kind::sync:
      return call::Sync{request.value != 0};
    case Kind::barrier:
      return call::Barrier{};
    case Kind::freeze:
      return call::Freeze{};
    case Kind::thaw:
      return call::Thaw{};
    case Kind::survey:
      return call::Survey{};
    case Kind::stocktake:
      if (request.value >= layout.shards()) return fail("there is no such shard");
      return call::Stocktake{static_cast<ShardId>(request.value)};
    default:
      return fail("the node knows no request of kind " + std::to_string(raw(request.kind)));
  }
}

Reply encode_answer(const Request& request, const Answer& answer, Channel::Payload& payload) {
  Writer writer{payload};
  if (const auto* place = std::get_if<Whereabouts>(&answer.report)) {
    writer.put(place->shard, place->view, place->owner, place->epoch).put_list(place->readers);
  } else if (const auto* health = std::get_if<Health>(&answer.report)) {
    writer.put(health->shards, health->serving, health->whole, health->most_in_one_domain)
        .put(health->oldest_edition, health->newest_edition)
        .put_list(health->missing);
  } else if (request.kind == Kind::read && answer.outcome == Outcome::ok) {
    static constexpr PageBytes zeros{};
    writer.put_list(std::span{answer.bytes ? *answer.bytes : zeros}.subspan(request.offset, request.length));
  } else if (request.kind == Kind::stocktake && answer.bytes) {
    writer.put(*answer.bytes);
  }
  return {.outcome = answer.outcome, .length = writer.length(), .value = answer.value};
}

Answer decode_answer(Request::Kind kind, const Reply& reply, const Channel::Payload& payload) {
  Answer answer{.outcome = reply.outcome, .value = reply.value};
  if (reply.length == 0 || reply.outcome == Outcome::invalid) return answer;
  Reader reader{payload};
  if (kind == Kind::read || kind == Kind::stocktake) {
    auto bytes = std::make_shared<PageBytes>();
    reader.get(*bytes);
    answer.bytes = std::move(bytes);
  } else if (kind == Kind::where) {
    auto& place = answer.report.emplace<Whereabouts>();
    reader.get(place.shard, place.view, place.owner, place.epoch).get_list(place.readers, reply.length);
  } else if (kind == Kind::survey) {
    auto& health = answer.report.emplace<Health>();
    reader.get(health.shards, health.serving, health.whole, health.most_in_one_domain)
        .get(health.oldest_edition, health.newest_edition)
        .get_list(health.missing, reply.length);
  }
  return answer;
}

Request encode_join(const Membership& membership, Channel::Payload& payload) {
  return {
      .kind = Kind::join,
      .length = Writer{payload}.put(membership.attempt, membership.rank).put_list(membership.nodes).length(),
      .value = membership.nodes.size()};
}

Result<Membership> decode_join(const Request& request, const Channel::Payload& payload) {
  if (request.value > Channel::max_ranks) {
    return fail("a job can have at most " + std::to_string(Channel::max_ranks) + " ranks");
  }
  Membership membership;
  Reader{payload}.get(membership.attempt, membership.rank).get_list(membership.nodes, request.length);
  if (membership.attempt == 0) return fail("a job's attempts count from one");
  if (membership.rank >= membership.nodes.size()) {
    return fail("a job of " + std::to_string(membership.nodes.size()) + " ranks has no rank " +
                std::to_string(membership.rank));
  }
  return membership;
}

std::uint32_t encode_era(Era era, Channel::Payload& payload) {
  return Writer{payload}.put(era.ended, era.checkpoint, era.exclusive, std::uint8_t{era.informed}).length();
}

Era decode_era(const Channel::Payload& payload) {
  Era era;
  std::uint8_t informed = 0;
  Reader{payload}.get(era.ended, era.checkpoint, era.exclusive, informed);
  era.informed = informed != 0;
  return era;
}

std::uint32_t encode_text(std::string_view text, Channel::Payload& payload) {
  return Writer{payload}.put_list(text).length();
}

std::string decode_text(std::uint32_t length, const Channel::Payload& payload) {
  std::string text;
  Reader{payload}.get_list(text, length);
  return text;
}

}  // namespace fdsm
