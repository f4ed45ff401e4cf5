#pragma once

#include "config/config.h"
#include "transport/tcp.h"

namespace fdsm::net {

/// Where one host is. A name is looked up in the background, and again from time to time while dials fail.
class Route {
 public:
  explicit Route(const HostConfig& host);

  [[nodiscard]] bool leads_to(const HostConfig& host) const {
    return host.address == name_ && host.port == port_;
  }
  /// Empty while the first lookup is in progress.
  [[nodiscard]] Result<std::optional<Address>> address(Time now);
  /// The next dial tries the host's next address.
  void failed(Time now);

 private:
  std::string name_;
  std::uint16_t port_;
  std::vector<Address> addresses_;
  std::size_t choice_ = 0;
  std::unique_ptr<Lookup> lookup_;
  Time next_lookup_{};
  std::string lookup_error_;
};

}  // namespace fdsm::net
