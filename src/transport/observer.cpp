#include "transport/observer.h"

#include "system/limits.h"
#include "transport/route.h"
#include "transport/stream.h"
#include "wire/codec.h"
#include "wire/frame.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

class Observation final : public net::StreamListener {
 public:
  Observation(Poller& poller, net::TlsContext tls, const ClusterConfig& config, Question question,
              const std::function<bool(NodeId)>& chosen)
      : context_(poller, *this, std::move(tls), config, wire::observer) {
    wire::append_frame(question_, [&](wire::Buffer& out) { wire::encode(question, out); });
    for (const HostConfig& host : config.hosts) {
      const auto node = static_cast<NodeId>(targets_.size());
      Target& target = targets_.emplace_back(Target{net::Route{host}});
      if (!chosen(node)) target.result = fail(Error{"it was not asked", EHOSTDOWN});
      if (host.lost) target.result = fail(Error{"it is marked as lost", EHOSTDOWN});
    }
  }

  std::vector<Result<NodeReport>> run(Duration patience) {
    const Time deadline = boot_time() + patience;
    while (advance() && boot_time() < deadline) context_.poller.poll(2ms);
    std::vector<Result<NodeReport>> results;
    results.reserve(targets_.size());
    for (Target& target : targets_) {
      const bool reached = target.stream && target.stream->state() != net::Stream::State::connecting;
      const Error silence{"it does not answer", reached ? EBUSY : ETIMEDOUT};
      results.push_back(std::move(target.result).value_or(fail(silence)));
    }
    return results;
  }

 private:
  struct Target {
    net::Route route;
    std::unique_ptr<net::Stream> stream;
    std::optional<Result<NodeReport>> result;
  };

  /// Dials those whose addresses are known. False once every host has a result.
  bool advance() {
    bool unfinished = false;
    for (std::size_t i = 0; i < targets_.size(); ++i) {
      Target& target = targets_[i];
      if (!target.result && !target.stream) {
        if (auto dialled = dial(target, static_cast<NodeId>(i)); !dialled)
          target.result = fail(dialled.error());
      }
      unfinished |= !target.result;
    }
    return unfinished;
  }

  Result<> dial(Target& target, NodeId node) {
    const auto address = target.route.address(boot_time());
    FDSM_TRY(address);
    if (!*address) return {};
    auto stream = net::dial(**address, {}).and_then([&](Fd socket) {
      return net::Stream::start(context_, std::move(socket), node);
    });
    FDSM_TRY(stream);
    target.stream = std::move(*stream);
    return {};
  }

  void on_open(net::Stream& stream) override { stream.send(question_.bytes()); }

  Result<> on_frame(net::Stream& stream, wire::Bytes payload) override {
    NodeReport report;
    if (const char* fault = wire::Decoder{payload}.decode(report))
      return fail(std::string{"its report "} + fault);
    targets_[raw(stream.peer())].result = std::move(report);
    stream.close();
    return {};
  }

  void on_broken(net::Stream& stream, const Error& cause) override {
    targets_[raw(stream.peer())].result = fail(cause);
  }

  net::StreamContext context_;
  wire::Buffer question_;
  std::vector<Target> targets_;
};

}  // namespace

Result<std::vector<Result<NodeReport>>> observe(const ClusterConfig& config, const ClusterKey& key,
                                                Question question, Duration patience,
                                                const std::function<bool(NodeId)>& chosen) {
  raise_descriptor_limit();
  auto poller = Poller::create();
  FDSM_TRY(poller);
  auto tls = net::TlsContext::create(key);
  FDSM_TRY(tls);
  return Observation{*poller, std::move(*tls), config, question, chosen}.run(patience);
}

}  // namespace fdsm
