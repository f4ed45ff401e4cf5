#include "channel/encoding.h"

#include "core/overloaded.h"
#include "wire/codec.h"

namespace fdsm {
namespace {

using Kind = Request::Kind;
constexpr std::size_t word_size = sizeof(std::uint64_t);

/// What does not fit is left out, and the other side then refuses the rest.
std::uint32_t put_bytes(wire::Bytes bytes, Channel::Payload& payload) {
  const std::size_t length = std::min(bytes.size(), payload.size());
  std::copy_n(bytes.data(), length, payload.data());
  return static_cast<std::uint32_t>(length);
}

wire::Bytes bytes_in(const Channel::Payload& payload, std::size_t length) {
  return std::span{payload}.first(std::min(length, payload.size()));
}

template <class T>
wire::Buffer encoded(const T& value) {
  constexpr std::size_t usual_size = 128;
  wire::Buffer buffer;
  (void)buffer.room(usual_size);
  wire::encode(value, buffer);
  return buffer;
}

template <class T>
std::uint32_t put(const T& value, Channel::Payload& payload) {
  return put_bytes(encoded(value).bytes(), payload);
}

template <class T, class Rules = std::monostate>
Result<T> get(const Channel::Payload& payload, std::size_t length, Rules rules = {}) {
  T value;
  if (const char* fault = wire::Decoder{bytes_in(payload, length), rules}.decode(value))
    return fail(std::string{"the request "} + fault);
  return value;
}

constexpr const char* unless(bool good, const char* fault) { return good ? nullptr : fault; }

struct CallRules {
  const Layout* layout;

  [[nodiscard]] const char* fault(PageId page) const {
    return unless(raw(page) < layout->pages(), "names no page");
  }
  [[nodiscard]] const char* fault(ShardId shard) const {
    return unless(raw(shard) < layout->shards(), "names no shard");
  }
  [[nodiscard]] static const char* fault(const call::Restore& restore) {
    return unless(restore.part < restore.parts, "names a part of a restore beyond its last");
  }
};

Kind kind_of(const Call& call) {
  return std::visit(Overloaded{
                        [](const call::Read&) { return Kind::read; },
                        [](const call::Modify&) { return Kind::modify; },
                        [](const call::Wait&) { return Kind::wait; },
                        [](const call::Lock&) { return Kind::lock; },
                        [](const call::Unlock&) { return Kind::unlock; },
                        [&]<class Other>(const Other&) {
                          if (purpose_of(call)) return Kind::collective;
                          return requires { Other::only_asks; } ? Kind::inquiry : Kind::command;
                        },
                    },
                    call);
}

Result<> check_bytes(const Request& request, const Layout& layout) {
  const bool control = request.page >= layout.control_page(0) && raw(request.page) < layout.pages();
  if (!layout.in_block(request.page) && !control) {
    return fail("page " + std::to_string(raw(request.page)) + " is neither in the block nor a control page");
  }
  if (request.kind == Kind::wait) return {};
  // Its mask lies in no page.
  const bool masked = request.kind == Kind::modify && request.variety == raw(Operation::Kind::masked_write);
  if (std::uint64_t{request.offset} + request.length > page_size + (masked ? page_size / 8 : 0)) {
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
  if (request.variety > raw(Operation::Kind::masked_write)) return fail("there is no such operation");
  Operation operation{
      .kind = Operation::Kind{request.variety}, .offset = request.offset, .operand = request.value};
  if (operation.on_word()) FDSM_TRY(check_word(request));
  if (operation.kind != Operation::Kind::fetch_add)
    operation.data.assign(payload.begin(), payload.begin() + request.length);
  if (!operation.fits()) return fail("the bytes run past the end of their page");
  return call::Modify{request.page, std::move(operation), request.arrangement};
}

}  // namespace

Request encode_call(const Call& call, Channel::Payload& payload) {
  return std::visit(
      Overloaded{
          [&](const call::Read& read) {
            return Request{.kind = Kind::read, .length = page_size, .page = read.page};
          },
          [&](const call::Modify& modify) {
            return Request{.kind = Kind::modify,
                           .variety = raw(modify.operation.kind),
                           .offset = modify.operation.offset,
                           .length = put_bytes(modify.operation.data, payload),
                           .page = modify.page,
                           .value = modify.operation.operand,
                           .arrangement = modify.arrangement};
          },
          [&](const call::Wait& wait) {
            return Request{.kind = Kind::wait,
                           .variety = static_cast<std::uint8_t>((wait.is_signed ? Request::signed_wait : 0) |
                                                                (wait.by_holder ? Request::holders_wait : 0)),
                           .offset = wait.offset,
                           .length = wait.site,
                           .page = wait.page,
                           .value = wait.value};
          },
          [&](const auto&) {
            const bool steps = std::holds_alternative<call::Step>(call);
            return Request{
                .kind = kind_of(call),
                .variety = raw(steps ? Purpose::Kind::step : purpose_of(call).value_or(Purpose{}).kind),
                .length = put(call, payload)};
          },
      },
      call);
}

Result<Call> decode_call(const Request& request, const Channel::Payload& payload, const Layout& layout) {
  if (request.kind > Kind::wait) {
    Result<Call> call = get<Call>(payload, request.length, CallRules{&layout});
    if (call && kind_of(*call) != request.kind) return fail("the request is not of the kind that it says");
    return call;
  }
  FDSM_TRY(check_bytes(request, layout));
  if (request.kind == Kind::read) return call::Read{request.page};
  if (request.kind == Kind::modify) return decode_modify(request, payload);
  FDSM_TRY(check_word(request));
  return call::Wait{request.page,
                    request.offset,
                    request.value,
                    request.length,
                    (request.variety & Request::signed_wait) != 0,
                    (request.variety & Request::holders_wait) != 0};
}

Reply encode_answer(const Request& request, const Answer& answer, Channel::Payload& payload) {
  Reply reply{.outcome = answer.outcome, .value = answer.value};
  const auto* refused = std::get_if<Refusal>(&answer.report);
  if (answer.outcome == Outcome::invalid || refused != nullptr) {
    reply.length = refused != nullptr ? encode_text(refused->cause, payload) : 0;
    reply.value = raw(refused != nullptr ? refused->effect : Refusal::Effect::none);
  } else if (request.kind == Kind::read && answer.outcome == Outcome::ok) {
    static constexpr PageBytes zeros{};
    const std::span page{answer.bytes ? *answer.bytes : zeros};
    reply.length = put_bytes(page.subspan(request.offset, request.length), payload);
  } else if (request.kind > Kind::wait && (answer.bytes || answer.report.index() != 0)) {
    reply.length = put(answer, payload);
  }
  return reply;
}

Answer decode_answer(Request::Kind kind, const Reply& reply, const Channel::Payload& payload) {
  Answer answer{.outcome = reply.outcome, .value = reply.value};
  if (reply.length == 0 || reply.outcome != Outcome::ok) return answer;
  if (kind != Kind::read) return get<Answer>(payload, reply.length).value_or(Answer{Outcome::unknown});
  auto bytes = std::make_shared_for_overwrite<PageBytes>();
  std::copy_n(payload.data(), page_size, bytes->data());
  answer.bytes = std::move(bytes);
  return answer;
}

Request encode_join(const Membership& membership, Channel::Payload& payload) {
  return {.kind = Kind::join, .length = put(membership, payload), .value = membership.nodes.size()};
}

Result<Membership> decode_join(const Request& request, const Channel::Payload& payload) {
  if (request.value > Channel::max_ranks) {
    return fail("a job can have at most " + std::to_string(Channel::max_ranks) + " ranks");
  }
  Result<Membership> membership = get<Membership>(payload, request.length);
  FDSM_TRY(membership);
  if (membership->attempt == 0) return fail("a job's attempts count from one");
  if (membership->rank >= membership->nodes.size()) {
    return fail("a job of " + std::to_string(membership->nodes.size()) + " ranks has no rank " +
                std::to_string(membership->rank));
  }
  return membership;
}

std::uint32_t encode_report(const RankReport& report, Channel::Payload& payload) {
  static_assert(std::is_trivially_copyable_v<RankReport>);
  return put_bytes(std::as_bytes(std::span{&report, 1}), payload);
}

RankReport decode_report(const Channel::Payload& payload) {
  RankReport report;
  std::copy_n(payload.data(), sizeof report, reinterpret_cast<std::byte*>(&report));
  return report;
}

std::uint32_t encode_era(Era era, Channel::Payload& payload) { return put(era, payload); }

// The empty era raises nothing.
Era decode_era(const Channel::Payload& payload) {
  return get<Era>(payload, encoded(Era{}).size()).value_or(Era{});
}

std::uint32_t encode_text(std::string_view text, Channel::Payload& payload) {
  return put_bytes(std::as_bytes(std::span{text}), payload);
}

std::string decode_text(std::uint32_t length, const Channel::Payload& payload) {
  const wire::Bytes bytes = bytes_in(payload, length);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace fdsm
