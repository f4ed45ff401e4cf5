#include "node/metrics.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <charconv>
#include <sstream>

#include "transport/tcp.h"

namespace fdsm {
namespace {

namespace http = boost::beast::http;

/// The oldest makes way for a new one.
constexpr std::size_t most_clients = 16;

std::string respond(http::status status, std::string body) {
  http::response<http::string_body> response{status, 11, std::move(body)};
  response.set(http::field::content_type, "text/plain; version=0.0.4");
  response.keep_alive(false);
  response.prepare_payload();
  return (std::ostringstream{} << response).str();
}

}  // namespace

MetricsServer::MetricsServer(Poller& poller, Fd listener, std::function<std::string()> page)
    : poller_(poller), listener_(std::move(listener)), page_(std::move(page)) {}

MetricsServer::~MetricsServer() {
  while (!clients_.empty()) drop(clients_.begin());
  poller_.forget(listener_.get());
}

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(Poller& poller, const std::string& where,
                                                            std::function<std::string()> page) {
  const std::size_t colon = where.rfind(':');
  std::string host = colon == std::string::npos ? "127.0.0.1" : where.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = std::string_view{where}.substr(colon + 1);
  std::uint16_t port = 0;
  if (std::from_chars(digits.begin(), digits.end(), port).ptr != digits.end() || port == 0 || host.empty()) {
    return fail("\"" + where + "\" is no place for metrics; give PORT or ADDRESS:PORT");
  }
  auto listener = net::local_address(host, port).and_then([&](const auto& address) {
    return net::listen_on(address, port);
  });
  if (!listener) return fail("metrics: " + listener.error().message);
  std::unique_ptr<MetricsServer> server{new MetricsServer{poller, std::move(*listener), std::move(page)}};
  // Edge-triggered, so that a connection that cannot be accepted does not keep the node awake.
  FDSM_TRY(poller.watch(server->listener_.get(), EPOLLIN | EPOLLET,
                        [self = server.get()](std::uint32_t) { self->accept(); }));
  return server;
}

void MetricsServer::accept() {
  for (std::size_t i = 0; i < most_clients; ++i) {
    Fd socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!socket) return;
    if (clients_.size() == most_clients) drop(clients_.begin());
    const auto client = clients_.insert(clients_.end(), Client{std::move(socket)});
    const auto on_readable = [this, client](std::uint32_t) {
      if (!serve(*client)) drop(client);
    };
    if (!poller_.watch(client->socket.get(), EPOLLIN, on_readable)) drop(client);
  }
  poller_.change(listener_.get(), EPOLLIN | EPOLLET);  // More may be waiting: ask to be told again.
}

bool MetricsServer::serve(Client& client) {
  std::array<char, 4096> chunk{};
  const ssize_t count = ::recv(client.socket.get(), chunk.data(), chunk.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  client.request.append(chunk.data(), static_cast<std::size_t>(count));

  http::request_parser<http::empty_body> parser;  // It refuses headers over 8 KB.
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(client.request), error);
  if (error == http::error::need_more) return true;
  const bool known =
      !error && parser.get().method() == http::verb::get && parser.get().target() == "/metrics";
  const std::string response =
      known ? respond(http::status::ok, page_())
            : respond(error ? http::status::bad_request : http::status::not_found, "GET /metrics\n");
  // A new socket's buffer holds the whole response.
  ::send(client.socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
  return false;
}

void MetricsServer::drop(std::list<Client>::iterator client) {
  poller_.forget(client->socket.get());
  clients_.erase(client);
}

}  // namespace fdsm
