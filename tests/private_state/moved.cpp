// Protected memory that moves, and an object that looks like a range.
#include <cstdio>
#include <cstdlib>
#include <fdsm.hpp>

namespace {

struct Mean {
  std::array<double, 4> last{};
  int count = 0;

  double* begin() { return last.data(); }
  double* end() { return last.data() + last.size(); }
};

bool all_held = true;

void expect(bool holds, const char* what) {
  if (!holds) std::printf("not so: %s\n", what);
  all_held = all_held && holds;
}

}  // namespace

// With an argument it protects all of a vector, since only malloc can tell where an allocation ends.
int main(int count, char** /*words*/) try {
  fdsm::Block block;
  const auto is_refused = [&] { return fdsm_checkpoint(block.handle(), 2) == FDSM_INVALID; };
  Mean mean;
  mean.count = block.rank();
  block.broadcast(mean);
  expect(mean.count == 0, "all of an object is broadcast");
  block.protect("mean", mean);
  block.restore();
  mean.count = 1;
  block.checkpoint(1);
  mean.count = 2;
  block.restore();
  expect(mean.count == 1, "all of an object comes back");

  int month = 0;
  block.protect("month", month);
  month = 1;
  block.checkpoint(1);
  std::vector<int> next(3, 2);
  block.protect_new("month", next);
  expect(next[0] == 2 && !is_refused(), "a new variable keeps its own values");
  next[0] = 3;
  block.restore();
  expect(next[0] == 2 && month == 1, "it has taken the old one's place");

  std::vector<double> field(100);
  const auto protect_interior = [&] {
    block.protect("field", std::span{field}.subspan(count > 1 ? 0 : 10, 80));
  };
  protect_interior();
  expect(!is_refused(), "memory that stays is saved");
  field.reserve(1000);
  expect(is_refused(), "a vector that has grown is refused");
  protect_interior();
  expect(!is_refused(), "its new address is saved");

  void* const list = std::calloc(100, 8);
  block.protect("list", list, 400);
  const std::unique_ptr<void, void (*)(void*)> shorter{std::realloc(list, 400), std::free};
  expect(!is_refused(), "a variable stays if realloc frees only what follows it");
  void* const bergs = std::calloc(100, 8);
  block.protect("list", bergs, 800);
  const std::unique_ptr<void, void (*)(void*)> fewer{std::realloc(bergs, 792), std::free};
  expect(is_refused(), "one that realloc has cut is refused");
  // It has room to grow in place, since every allocation has at least 24 bytes.
  void* const few = std::calloc(1, 8);
  block.protect("list", few, 8);
  const std::unique_ptr<void, void (*)(void*)> more{std::realloc(few, 16), std::free};
  expect(is_refused(), "one that realloc has made longer is refused");
  block.unprotect("list");

  void* cells = std::calloc(100, 1);
  block.protect("cells", cells, 100);
  // It cannot grow in place, since one of this size is mapped by itself.
  const std::unique_ptr<void, void (*)(void*)> grown{std::realloc(cells, std::size_t{1} << 26), std::free};
  expect(is_refused(), "memory that realloc has moved is refused");
  if (all_held) expect(fdsm_restore(block.handle(), nullptr) == FDSM_INVALID, "nothing is put back there");
  return all_held ? 0 : 1;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
