#include "channel/encoding.h"

#include <gtest/gtest.h>

#include "wire/codec.h"

namespace fdsm {
namespace {

using Kind = Request::Kind;

constexpr Layout layout{100, 5};
Channel::Payload payload;

TEST(Encoding, TheNodeRefusesCallsThatTheCoreMustNotSee) {
  constexpr auto add = raw(Operation::Kind::fetch_add);
  for (const Request& request : {
           Request{.kind = Kind::read, .page = PageId{100}},  // A lock table.
           Request{.kind = Kind::read, .page = PageId{layout.pages()}},
           Request{.kind = Kind::read, .offset = 1, .length = page_size},
           Request{.kind = Kind::modify, .offset = 8, .length = UINT32_MAX},
           Request{.kind = Kind::modify, .variety = add, .offset = 4},
           Request{.kind = Kind::modify, .variety = add, .offset = page_size},
           Request{.kind = Kind::modify, .variety = raw(Operation::Kind::masked_write) + 1},
           Request{
               .kind = Kind::modify, .variety = raw(Operation::Kind::masked_write), .value = 8},  // No mask.
           Request{.kind = Kind::wait, .offset = 7},
           Request{.kind = Kind::lock},
           Request{.kind = Kind{200}},
       }) {
    EXPECT_FALSE(decode_call(request, payload, layout)) << "kind " << int{raw(request.kind)};
  }
  for (const Call& call : std::vector<Call>{
           call::Lock{{static_cast<LockSpace>(2), 0}},
           call::Where{PageId{UINT64_MAX}},
           call::Stocktake{ShardId{layout.shards()}},
           call::Restore{.part = 2, .parts = 2},
           call::Barrier{.values = std::vector<std::byte>(sizeof payload)},
       }) {
    EXPECT_FALSE(decode_call(encode_call(call, payload), payload, layout)) << "call " << call.index();
  }
}

TEST(Encoding, AWriteCannotSkipItsChecksByPassingForAnotherCall) {
  wire::Buffer bytes;
  wire::encode(Call{call::Modify{PageId{}, {.offset = 4095, .data = std::vector<std::byte>(8)}}}, bytes);
  std::ranges::copy(bytes.bytes(), payload.begin());
  const Request request{.kind = Kind::command, .length = static_cast<std::uint32_t>(bytes.size())};
  EXPECT_FALSE(decode_call(request, payload, layout));
}

TEST(Encoding, AWriteToAControlPageArrivesWhole) {
  const call::Modify sent{layout.control_page(3),
                          {Operation::Kind::compare_write, 4088, 77, std::vector(8, std::byte{9})}};
  const auto got = std::get<call::Modify>(decode_call(encode_call(sent, payload), payload, layout).value());
  EXPECT_EQ(got.page, sent.page);
  EXPECT_EQ(got.operation.kind, sent.operation.kind);
  EXPECT_EQ(got.operation.offset, 4088);
  EXPECT_EQ(got.operation.operand, 77);
  EXPECT_EQ(got.operation.data, sent.operation.data);
}

TEST(Encoding, TheLargestJobFitsAndALargerOneIsRefused) {
  Membership job{
      .attempt = 1, .rank = Channel::max_ranks - 1, .nodes = std::vector(Channel::max_ranks, NodeId{4})};
  EXPECT_EQ(decode_join(encode_join(job, payload), payload).value().nodes, job.nodes);
  job.nodes.push_back(NodeId{4});
  EXPECT_FALSE(decode_join(encode_join(job, payload), payload));
  EXPECT_FALSE(decode_join(encode_join({.attempt = 1, .rank = 1, .nodes = {NodeId{}}}, payload), payload));
}

}  // namespace
}  // namespace fdsm
