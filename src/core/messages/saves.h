// Between a tenant and a keeper, about versions. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/types.h"

namespace fdsm::msg {

struct Save {
  PageId page{};
  Version version;
  std::uint64_t epoch = 0;
  std::uint64_t number = 0;
  Body body;
  bool background = false;  ///< Nobody waits for it, so it is not worth a sync of its own.
  std::uint64_t beat =
      0;  ///< The sender's, if that is what set it off. Other nodes' saves then come with it.
};

struct Saved {
  PageId page{};
  Version version;
};

struct Fetch {
  PageId page{};
  Version version;
  bool to_mend = false;
};

struct Fetched {
  enum class Kind : std::uint8_t { found, absent, superseded };
  PageId page{};
  Version version;
  bool to_mend = false;
  Kind kind = Kind::absent;
  Body body;
};

using Saves = boost::mp11::mp_list<Save, Saved, Fetch, Fetched>;

}  // namespace fdsm::msg
