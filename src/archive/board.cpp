#include "archive/board.h"

#include <cstring>

namespace fdsm::archive {
namespace {

static_assert(std::has_unique_object_representations_v<Task> &&
              std::has_unique_object_representations_v<Report>);

static_assert(sizeof(Task) <= job::archived_steps_offset);

template <class T>
job::Tried<T> read_as(Connection& connection, std::uint64_t page, Timeout timeout) {
  return job::ask(connection, call::Read{connection.layout().control_page(page)}, timeout)
      .map([](const Answer& answer) {
        T value{};
        if (answer.bytes) std::memcpy(static_cast<void*>(&value), answer.bytes->data(), sizeof value);
        return value;
      });
}

}  // namespace

std::unique_ptr<Connection> attach_patiently(const Path& socket, Timeout timeout) {
  auto connection = Connection::attach(socket.c_str());
  if (connection && !job::ask(*connection, call::Patience{true}, timeout)) return nullptr;
  return connection;
}

Connection* Line::get() {
  const std::vector<Path> sockets = post_.sockets();
  if (connection_ && connection_->usable() && std::ranges::count(sockets, socket_) != 0)
    return connection_.get();
  drop();
  if (sockets.empty()) return nullptr;
  socket_ = sockets.back();
  auto fresh = attach_patiently(socket_, post_.call_timeout);
  const std::lock_guard lock{mutex_};
  connection_ = std::move(fresh);
  return connection_.get();
}

void Line::drop() {
  const std::lock_guard lock{mutex_};
  connection_.reset();
}

void Line::interrupt() {
  const std::lock_guard lock{mutex_};
  if (connection_) connection_->interrupt();
}

job::Tried<Task> read_task(Connection& connection, Timeout timeout) {
  return read_as<Task>(connection, job::archive_task_page, timeout);
}

void await_task(Connection& connection, std::uint64_t known, Timeout patience) {
  const call::Wait next{.page = connection.layout().control_page(job::archive_task_page), .value = known + 1};
  (void)connection.call(next, patience);
}

job::Tried<std::uint64_t> post_task(Connection& connection, Task task, Timeout timeout) {
  while (true) {
    const auto last = read_task(connection, timeout);
    JOB_TRY(last);
    if (last->run == task.run && last->kind == task.kind && last->draft == task.draft) return last->number;
    if (last->run > task.run || (last->run == task.run && last->is_last()))
      return job::refuse("the run makes no more copies");
    task.number = last->number + 1;
    const call::Modify swap{
        connection.layout().control_page(job::archive_task_page),
        {.kind = Operation::Kind::compare_write, .operand = last->number, .data = job::bytes_of(task)}};
    JOB_TRY(job::ask(connection, swap, timeout));
  }
}

job::Tried<Reports> read_reports(Connection& connection, Timeout timeout) {
  return read_as<Reports>(connection, job::archive_reports_page, timeout);
}

job::Tried<> post_report(Connection& connection, std::size_t place, const Report& report, Timeout timeout) {
  const call::Modify write{
      connection.layout().control_page(job::archive_reports_page),
      {.offset = static_cast<std::uint16_t>(place * sizeof report), .data = job::bytes_of(report)}};
  JOB_TRY(job::ask(connection, write, timeout));
  return {};
}

}  // namespace fdsm::archive
