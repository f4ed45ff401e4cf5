#include "cluster/founding.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <boost/asio.hpp>
#include <map>
#include <random>
#include <set>
#include <thread>

#include <fmt/ranges.h>
#include "cluster/identity.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

using Nonce = std::array<unsigned char, 16>;
using Proof = std::array<unsigned char, 32>;

constexpr Duration connect_timeout = 1s;
constexpr Duration greeting_timeout = 10s;
constexpr Duration first_reminder = 4s;
constexpr Duration reminder_interval = 10s;

/// Whose command a host runs. Two that start at once on the same hosts may well have the same plan.
struct Origin {
  std::uint64_t step = 0;    ///< Slurm's. Zero if unknown, like the next.
  std::uint64_t job = 0;     ///< See SiteOptions.
  std::uint64_t folder = 0;  ///< Its path, without the host's name.

  [[nodiscard]] bool contradicts(const Origin& other) const {
    const auto differ = [](std::uint64_t a, std::uint64_t b) { return a != 0 && b != 0 && a != b; };
    return differ(step, other.step) || differ(job, other.job);
  }
};

// The collector sends a nonce, the host its Report, and the collector, when it has them all, its Ruling.
struct Report {
  std::uint64_t cluster = 0;
  std::uint64_t host = 0;
  std::uint64_t formatted = 0;
  Origin origin;
  Nonce nonce{};
  Proof proof{};
};
struct Ruling {
  enum class Kind : std::uint64_t { format, wrong_key, other_settings, start, other_origin } kind{};
  std::uint64_t cluster = 0;
  Proof proof{};
};

Proof prove(const ClusterKey& key, std::string_view claim, const Nonce& challenge, const Report& report) {
  const std::string text =
      fmt::format("fdsm {} {} {} {} {} {} {} {:02x} {:02x}", claim, report.cluster, report.host,
                  report.formatted, report.origin.step, report.origin.job, report.origin.folder,
                  fmt::join(challenge, ""), fmt::join(report.nonce, ""));
  Proof proof{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), proof.data(), nullptr);
  return proof;
}

std::string wording(const Ruling& ruling) {
  return fmt::format("rule {} {}", raw(ruling.kind), ruling.cluster);
}

Verdict verdict_of(const Ruling& ruling) {
  return {ruling.kind == Ruling::Kind::start ? Verdict::Kind::start : Verdict::Kind::format, ruling.cluster};
}

bool same(const Proof& a, const Proof& b) { return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0; }

Nonce fresh_nonce() {
  Nonce nonce{};
  RAND_bytes(nonce.data(), static_cast<int>(nonce.size()));
  return nonce;
}

template <class T>
auto buffer_of(T& value) {
  return asio::buffer(&value, sizeof value);
}

/// A connection whose steps block, each for a limited time.
class Line {
 public:
  bool connect(const std::string& address, unsigned port) {
    const auto places = tcp::resolver{context_}.resolve(address, std::to_string(port),
                                                        tcp::resolver::numeric_service, error_);
    if (error_) return false;
    asio::async_connect(socket_, places, [this](error_code error, auto&&) { error_ = error; });
    return finish(connect_timeout);
  }
  bool read(asio::mutable_buffer into, Duration patience) {
    asio::async_read(socket_, into, [this](error_code error, std::size_t) { error_ = error; });
    return finish(patience);
  }
  bool write(asio::const_buffer from) { return asio::write(socket_, from, error_) == from.size(); }
  [[nodiscard]] std::string trouble() const { return error_.message(); }

 private:
  bool finish(Duration patience) {
    error_ = asio::error::timed_out;
    context_.restart();
    context_.run_for(patience);
    return !error_;
  }

  asio::io_context context_;
  tcp::socket socket_{context_};
  error_code error_;
};

class Founding {
 public:
  Founding(const Site& site, bool formatted, const ClusterKey& key, const SiteOptions& options,
           const Invitation& invitation)
      : site_(site),
        invitation_(invitation),
        formatted_(formatted),
        may_start_over_(options.may_start_over && !options.slurm),
        key_(key),
        deadline_(boot_time() + options.patience),
        origin_{options.slurm ? digest_of({slurm::step()}) : 0, options.job,
                digest_of({site.path_on_any_host()})} {
    ClusterConfig founders{.hosts = config_.hosts};
    founders.hosts.resize(config_.founders);
    others_ = working_hosts(founders);
    std::erase(others_, self_);
    std::ranges::shuffle(others_, std::random_device{});
  }

  Result<Verdict> collect() {
    if (others_.empty()) return verdict_of(decide());
    FDSM_TRY(listen());
    accept();
    while (!all_reported()) {
      if (boot_time() > deadline_) return give_up(waiting_for());
      const Time pause_ends = boot_time() + next_pause();
      while (!all_reported() && boot_time() < pause_ends) context_.run_one_for(pause_ends - boot_time());
      if (all_reported()) break;
      const auto running = find_running_cluster();
      FDSM_TRY(running);
      if (*running) return Verdict{Verdict::Kind::join, **running};
      remind(waiting_for());
    }
    const Ruling ruling = decide();
    acceptor_.close();  // The next reports are for the next round.
    for (const auto& [host, guest] : reported_) rule(*guest, ruling);
    return verdict_of(ruling);
  }

  Result<Verdict> report() {
    const HostConfig& collector = config_.hosts.front();
    while (true) {
      Line line;
      Nonce challenge{};
      Report report{.cluster = config_.id,
                    .host = raw(self_),
                    .formatted = formatted_,
                    .origin = origin_,
                    .nonce = fresh_nonce()};
      std::string trouble;
      if (line.connect(collector.address, collector.port - 1U) &&
          line.read(buffer_of(challenge), greeting_timeout)) {
        report.proof = prove(key_, "blank", challenge, report);
        Ruling ruling;
        if (line.write(buffer_of(report)) && line.read(buffer_of(ruling), deadline_ - boot_time())) {
          return obey(ruling, prove(key_, wording(ruling), challenge, report));
        }
        trouble = fmt::format("for {}, which has not heard that every host is blank", collector.address);
      } else {
        trouble =
            fmt::format("for {} at port {} ({})", collector.address, collector.port - 1, line.trouble());
      }
      const auto running = find_running_cluster();
      FDSM_TRY(running);
      if (*running) return Verdict{Verdict::Kind::join, **running};
      if (boot_time() > deadline_) return give_up(trouble);
      remind(trouble);
      std::this_thread::sleep_for(next_pause());
    }
  }

 private:
  struct Guest {
    tcp::socket socket;
    Nonce challenge = fresh_nonce();
    Report report;
  };

  Result<> listen() {
    const HostConfig& own = config_.hosts.front();
    const auto port = static_cast<std::uint16_t>(own.port - 1);
    error_code error;
    // A host's own name often stands for its loopback address, so only a numeric address is bound as it is.
    tcp::endpoint place{asio::ip::make_address(own.address, error), port};
    if (error) place = {tcp::v6(), port};
    if (acceptor_.open(place.protocol(), error)) place = {tcp::v4(), port};  // There may be no IPv6.
    if ((!acceptor_.is_open() && acceptor_.open(place.protocol(), error)) ||
        (place.address().is_v6() && acceptor_.set_option(asio::ip::v6_only{false}, error)) ||
        acceptor_.set_option(tcp::acceptor::reuse_address{true}, error) || acceptor_.bind(place, error) ||
        acceptor_.listen(tcp::acceptor::max_listen_connections, error)) {
      return fail(fmt::format("cannot listen on {}:{}: {}; choose another --port", own.address, port,
                              error.message()));
    }
    return {};
  }

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (acceptor_.is_open()) accept();
      if (error) return;
      auto guest = std::make_shared<Guest>(Guest{std::move(socket)});
      asio::write(guest->socket, buffer_of(guest->challenge), error);
      asio::async_read(guest->socket, buffer_of(guest->report),
                       [this, guest](error_code failure, std::size_t) {
                         if (!failure) hear(guest);
                       });
    });
  }

  void hear(const std::shared_ptr<Guest>& guest) {
    const Report& report = guest->report;
    const auto host = static_cast<NodeId>(report.host);
    if (!same(report.proof, prove(key_, "blank", guest->challenge, report))) {
      return rule(*guest, {Ruling::Kind::wrong_key});
    }
    if (!same_plan(report.cluster, config_.id) || std::ranges::count(others_, host) == 0) {
      return rule(*guest, {Ruling::Kind::other_settings});
    }
    // Before it takes the place of that host's report for this command.
    if (report.origin.contradicts(origin_) || (one_path_ && report.origin.folder != origin_.folder))
      return rule(*guest, {Ruling::Kind::other_origin});
    reported_[host] = guest;
    turn_away_other_folders();
    guest->socket.async_wait(tcp::socket::wait_read, [this, guest, host](error_code) {
      if (const auto entry = reported_.find(host); entry != reported_.end() && entry->second == guest) {
        reported_.erase(entry);
      }
    });
  }

  // Each host may have a path of its own. But if two have the same, the others' are of another command.
  void turn_away_other_folders() {
    std::set folders{origin_.folder};
    for (const auto& [host, guest] : reported_) folders.insert(guest->report.origin.folder);
    one_path_ = one_path_ || (origin_.step == 0 && folders.size() <= reported_.size());
    std::erase_if(reported_, [this](const auto& entry) {
      const bool foreign = one_path_ && entry.second->report.origin.folder != origin_.folder;
      if (foreign) rule(*entry.second, {Ruling::Kind::other_origin});
      return foreign;
    });
  }

  [[nodiscard]] Ruling decide() const {
    const bool ready =
        formatted_ && std::ranges::all_of(reported_, [&](const auto& entry) {
          return entry.second->report.formatted != 0 && entry.second->report.cluster == config_.id;
        });
    return ready ? Ruling{Ruling::Kind::start, config_.id}
                 : Ruling{Ruling::Kind::format, redrawn(config_.id)};
  }

  void rule(Guest& guest, Ruling ruling) {
    error_code error;
    if (ruling.cluster != 0) {
      ruling.proof = prove(key_, wording(ruling), guest.challenge, guest.report);
    } else {
      say("turned away {}: it has {}", guest.socket.remote_endpoint(error).address().to_string(),
          ruling.kind == Ruling::Kind::wrong_key      ? "another key"
          : ruling.kind == Ruling::Kind::other_origin ? "another job or --dir"
                                                      : "another host list or other options");
    }
    asio::write(guest.socket, buffer_of(ruling), error);
  }

  [[nodiscard]] Result<Verdict> obey(const Ruling& ruling, const Proof& expected) const {
    if (same(ruling.proof, expected)) return verdict_of(ruling);
    const std::string& collector = config_.hosts.front().address;
    if (ruling.kind == Ruling::Kind::other_origin) {
      return fail(
          collector +
          " is formatting a cluster for another command, --dir, working folder or Slurm step; give the "
          "same on every host, and another --port to another job");
    }
    if (ruling.kind == Ruling::Kind::other_settings) {
      return fail(collector +
                  " was given another host list or other options; use the same command on every host");
    }
    return fail(collector +
                " has another cluster key; copy one key file to every host and name it with --key");
  }

  /// Tries one more host that has not reported. Returns the id of the cluster that runs, if one does.
  Result<std::optional<std::uint64_t>> find_running_cluster() {
    if (const std::optional<std::uint64_t> cluster = invitation_()) return cluster;
    for (std::size_t tried = 0; tried < others_.size(); ++tried) {
      const NodeId host = others_[probes_++ % others_.size()];
      if (reported_.contains(host)) continue;
      if (!Line{}.connect(config_.hosts[raw(host)].address, config_.hosts[raw(host)].port)) break;
      auto seen = running_cluster(site_, key_);
      // They may be finding out whether their cluster is lost.
      if (!seen && may_start_over_) seen = Sighting{.doubt = seen.error().message};
      FDSM_TRY(seen);
      doubt_ = seen->doubt.empty() ? "" : "; " + seen->doubt;
      if (seen->cluster && !formatted_)
        say("this host is blank, but {} is running; joining its cluster", config_.name(host));
      return seen->cluster;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool all_reported() const { return reported_.size() == others_.size(); }

  [[nodiscard]] std::string waiting_for() const {
    std::vector<std::string> names;
    for (const NodeId host : others_) {
      if (!reported_.contains(host)) names.push_back(config_.hosts[raw(host)].address);
    }
    std::ranges::sort(names);
    return "for " + some_of(names);
  }

  Duration next_pause() { return pause_ = std::min<Duration>(pause_ * 3 / 2, 500ms); }

  void remind(const std::string& trouble) {
    if (boot_time() < next_reminder_) return;
    next_reminder_ = boot_time() + reminder_interval;
    say("a new cluster needs every listed host; waiting {}{}", trouble, doubt_);
  }

  [[nodiscard]] tl::unexpected<Error> give_up(const std::string& trouble) const {
    return fail(fmt::format("{}: gave up waiting {}{}",
                            formatted_ ? "no node was started" : "nothing was formatted", trouble, doubt_));
  }

  const Site& site_;
  const Invitation& invitation_;
  const ClusterConfig& config_ = site_.config;
  NodeId self_ = site_.host();
  bool formatted_;
  bool may_start_over_;
  const ClusterKey& key_;
  Time deadline_;
  Origin origin_;
  bool one_path_ = false;
  std::string doubt_;
  std::vector<NodeId> others_;
  std::size_t probes_ = 0;
  Duration pause_ = 10ms;
  Time next_reminder_ = boot_time() + first_reminder;

  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  std::map<NodeId, std::shared_ptr<Guest>> reported_;
};

}  // namespace

Result<Verdict> report_unused(const Site& site, bool formatted, const ClusterKey& key,
                              const SiteOptions& options, const Invitation& invitation) {
  Founding founding{site, formatted, key, options, invitation};
  return site.host() == NodeId{} ? founding.collect() : founding.report();
}

}  // namespace fdsm::launch
