#include "launch/link.h"

#include "record/placement.h"

namespace fdsm::launch {

using namespace std::chrono_literals;

Connection* Link::get() {
  Connection* const connection = connect();
  if (connection != nullptr && node_urges_ != urgent_ &&
      connection->call(call::Patience{!urgent_}, call_timeout_for(supervisor_.site().config)).outcome ==
          Outcome::ok)
    node_urges_ = urgent_;
  return connection;
}

Connection* Link::connect() {
  const job::NodeSet up = supervisor_.situation().up;
  if (connection_ && connection_->usable() && up[raw(connection_->node())]) return connection_.get();
  drop();
  if (up.none()) return nullptr;
  const std::vector<NodeId> nodes = job::members(up);
  const NodeId node = through_ == Through::first_node ? nodes.front() : nodes.back();
  auto fresh = Connection::attach(supervisor_.site().folder.socket(node).c_str());
  const std::lock_guard guard{mutex_};
  connection_ = std::move(fresh);
  node_urges_ = true;
  return connection_.get();
}

void Link::drop() {
  const std::lock_guard guard{mutex_};
  connection_.reset();
}

void Link::interrupt(const job::NodeSet& spared) {
  const std::lock_guard guard{mutex_};
  if (connection_ && !spared[raw(connection_->node())]) connection_->interrupt();
}

Errand::Errand(Supervisor& supervisor, Round round, Link::Through through) : link_(supervisor, through) {
  work_ =
      std::async(std::launch::async, [this, round = std::move(round), dismissed = dismissal_.get_future()] {
        do {
          if (Connection* connection = link_.get()) (void)round(*connection);
          link_.drop();
        } while (dismissed.wait_for(50ms) == std::future_status::timeout);
      });
}

Errand::~Errand() {
  dismissal_.set_value();
  // An interruption that falls between two calls is lost.
  do {
    link_.interrupt();
  } while (work_.wait_for(5ms) == std::future_status::timeout);
}

}  // namespace fdsm::launch
