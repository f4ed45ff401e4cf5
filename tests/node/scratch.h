#pragma once

#include <gmock/gmock.h>

#include "config/config.h"

namespace fdsm {

template <class T>
std::string cause_of(const Result<T>& result) {
  return result ? "accepted" : result.error().message;
}

/// A new cluster of five loopback hosts in a temporary folder. None is formatted or running.
class ScratchCluster : public testing::Test {
 protected:
  ScratchCluster() {
    std::string name = std::filesystem::temp_directory_path() / "fdsm-node-test-XXXXXX";
    scratch = ::mkdtemp(name.data());
    // Longer than a socket address, and with characters that a shell would act on.
    folder = {scratch / ("a $cluster; " + std::string(110, 'x'))};
    config = create_cluster(folder, {.size = 64 << 20, .hosts = loopback_hosts(5).value()}).value();
    key = load_key(folder.key()).value();
  }
  ~ScratchCluster() override { std::filesystem::remove_all(scratch); }

  std::filesystem::path scratch;
  ClusterFolder folder;
  ClusterConfig config;
  ClusterKey key{};
};

}  // namespace fdsm
