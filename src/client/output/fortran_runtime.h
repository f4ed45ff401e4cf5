// Looks at libgfortran's units from outside.
#pragma once

#include <pthread.h>

#include <optional>

#include "client/output/flushing.h"

namespace fdsm::flushing {

struct FortranUnit {
  /// How the runtime's record of a file begins. Only a buffered one uses the numbers.
  struct Stream {
    const void* methods;
    std::int64_t buffer_place;
    std::int64_t descriptor_place;
    std::int64_t place;
    std::int64_t file_length;
  };

  int number = 0;
  int descriptor = -1;
  Stream* stream = nullptr;
  pthread_mutex_t* lock = nullptr;

  /// For one with nothing in its buffer. No statement does this without cutting the file.
  void move_to(std::int64_t place) const;
};

class FortranRuntime {
 public:
  /// Each call locks a unit, and so would never return beside a thread that waits for input, or inside a
  /// statement of this thread's. Neither holder is changing the unit, so while this lives their lock is used.
  class Visit {
   public:
    Visit();
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;
    ~Visit();
  };

  explicit FortranRuntime(Runtime runtime) : runtime_(runtime) {}

  /// A static one has only the parts that the program uses. All else here needs this.
  [[nodiscard]] bool is_whole() const {
    return flush_ != nullptr && inquire_ != nullptr && descriptor_of_ != nullptr;
  }
  /// Steps between the runtime and libc. The calls below need that, and a Visit.
  void watch() const;

  /// Nothing unless it has a file.
  [[nodiscard]] std::optional<FortranUnit> unit(int number) const;
  /// One of the units that have that file open.
  [[nodiscard]] std::optional<FortranUnit> unit_on(int descriptor) const;
  void flush(const FortranUnit& unit) const { flush_(&unit.number); }
  /// A formatted stream has a second buffer, for a record that it has not ended. Only the FLUSH statement
  /// empties that. False if a static runtime lacks it.
  [[nodiscard]] bool flush_open_record(const FortranUnit& unit) const;
  /// That leaves out those of NEWUNIT.
  void flush_numbered() const { flush_(nullptr); }
  /// The runtime's threads carry out asynchronous statements without the unit's lock. Waits for those, and
  /// returns the lock that keeps new ones off. Null if the file has no such unit.
  [[nodiscard]] pthread_mutex_t* quiet(int descriptor) const;
  /// If it appends to a kept file, hands it to that file's Appender.
  void follow_appends(const FortranUnit& unit) const;

  struct Inquiry;

 private:
  void ask(Inquiry& inquiry) const;

  Runtime runtime_;
  void (*flush_)(const int*) = runtime_.find<void(const int*)>("_gfortran_flush_i4");
  void (*inquire_)(Inquiry*) = runtime_.find<void(Inquiry*)>("_gfortran_st_inquire");
  void (*flush_statement_)(Inquiry*) = runtime_.find<void(Inquiry*)>("_gfortran_st_flush");
  int (*descriptor_of_)(const int*) = runtime_.find<int(const int*)>("_gfortran_fnum_i4");
};

}  // namespace fdsm::flushing
