! What fdsm.h declares. Programs use the module fdsm, which is built on this one.
module fdsm_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer(c_int), parameter :: FDSM_PAGE_SIZE = 4096
  enum, bind(c)
    enumerator :: FDSM_OK = 0, FDSM_INVALID, FDSM_UNAVAILABLE, FDSM_UNKNOWN, FDSM_FENCED, FDSM_HOLDER_DIED, &
                  FDSM_NOT_FOUND
  end enum
  enum, bind(c)
    enumerator :: FDSM_INT8 = 1, FDSM_UINT8, FDSM_INT16, FDSM_UINT16, FDSM_INT32, FDSM_UINT32, FDSM_INT64, &
                  FDSM_UINT64, FDSM_FLOAT32, FDSM_FLOAT64, FDSM_COMPLEX64, FDSM_COMPLEX128
  end enum
  enum, bind(c)
    enumerator :: FDSM_SUM = 1, FDSM_MIN, FDSM_MAX
  end enum

  type, bind(c) :: fdsm_array_t
    character(kind=c_char) :: name(64)
    integer(c_int32_t) :: type, dimensions
    integer(c_int64_t) :: shape(7), offset, bytes
  end type

  integer(c_int), parameter :: FDSM_SPLIT = -1, FDSM_FORTRAN_ORDER = 1, FDSM_NO_CORNERS = 2
  type, bind(c) :: fdsm_tiling_t
    integer(c_int32_t) :: type, dimensions
    integer(c_int64_t) :: shape(7) = 0
    integer(c_int32_t) :: halo(7) = 0, parts(7) = 0, periodic(7) = 0, flags = 0
  end type
  type, bind(c) :: fdsm_tile_t
    type(c_ptr) :: data = c_null_ptr
    integer(c_int64_t) :: extent(7) = 0, first(7) = 0, count(7) = 0
    integer(c_int32_t) :: parts(7) = 0
    integer(c_int64_t) :: id = 0
  end type

  abstract interface
    integer(c_int) function on_box(dsm, name, type, dimensions, first, count, cells) bind(c)
      import
      type(c_ptr), value :: dsm, cells
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type, dimensions
      integer(c_int64_t), intent(in) :: first(*), count(*)
    end function
    integer(c_int) function on_handle(dsm) bind(c)
      import
      type(c_ptr), value :: dsm
    end function
    integer(c_int) function on_number(dsm, number) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int32_t), value :: number
    end function
    type(c_ptr) function name_of_code(code) bind(c)
      import
      integer(c_int), value :: code
    end function
  end interface
  procedure(on_handle), bind(c) :: fdsm_detach
  procedure(on_handle), bind(c) :: fdsm_rank
  procedure(on_handle), bind(c) :: fdsm_ranks
  procedure(on_handle), bind(c) :: fdsm_sync
  procedure(on_handle), bind(c) :: fdsm_barrier
  procedure(on_handle), bind(c) :: fdsm_checkpoint_wait
  procedure(on_number), bind(c) :: fdsm_set_timeout
  procedure(on_number), bind(c) :: fdsm_lock
  procedure(on_number), bind(c) :: fdsm_unlock
  procedure(on_box), bind(c) :: fdsm_array_get
  procedure(on_box), bind(c) :: fdsm_array_put
  procedure(name_of_code), bind(c) :: fdsm_strerror
  procedure(name_of_code), bind(c) :: fdsm_type_name

  interface
    integer(c_int) function fdsm_attach(socket, dsm) bind(c)
      import
      character(kind=c_char), intent(in), optional :: socket(*)
      type(c_ptr), intent(inout) :: dsm
    end function
    integer(c_int64_t) function fdsm_size(dsm) bind(c)
      import
      type(c_ptr), value :: dsm
    end function
    pure type(c_ptr) function fdsm_last_error() bind(c)
      import
    end function
    integer(c_int) function fdsm_map(dsm, base) bind(c)
      import
      type(c_ptr), value :: dsm
      type(c_ptr), intent(out) :: base
    end function
    integer(c_int) function fdsm_prefetch(dsm, offset, bytes, for_writing) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: bytes
      integer(c_int), value :: for_writing
    end function
    integer(c_int) function fdsm_read(dsm, offset, to, bytes) bind(c)
      import
      type(c_ptr), value :: dsm, to
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function fdsm_write(dsm, offset, from, bytes) bind(c)
      import
      type(c_ptr), value :: dsm, from
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function fdsm_fetch_add(dsm, offset, delta, before) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: offset, delta
      integer(c_int64_t), intent(out) :: before
    end function
    integer(c_int) function fdsm_compare_swap(dsm, offset, expected, desired, before) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: offset, expected, desired
      integer(c_int64_t), intent(out) :: before
    end function
    pure integer(c_size_t) function fdsm_strlen(string) bind(c, name='strlen')
      import
      type(c_ptr), value :: string
    end function
    integer(c_int) function fdsm_wait_at_least_signed(dsm, offset, least) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: offset, least
    end function
    integer(c_int) function fdsm_step(dsm, step) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function fdsm_checkpoint_due(dsm, step, due) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: step
      integer(c_int), intent(inout) :: due
    end function
    integer(c_int) function fdsm_checkpoint(dsm, step) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function fdsm_checkpoint_start(dsm, step) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function fdsm_before_checkpoint(dsm, function, argument) bind(c)
      import
      type(c_ptr), value :: dsm, argument
      type(c_funptr), value :: function
    end function
    integer(c_int) function fdsm_restore(dsm, step) bind(c)
      import
      type(c_ptr), value :: dsm
      integer(c_int64_t), intent(out) :: step
    end function
    integer(c_int) function fdsm_allreduce(dsm, values, count, type, op) bind(c)
      import
      type(c_ptr), value :: dsm, values
      integer(c_size_t), value :: count
      integer(c_int), value :: type, op
    end function
    integer(c_int) function fdsm_broadcast(dsm, data, bytes, root) bind(c)
      import
      type(c_ptr), value :: dsm, data
      integer(c_size_t), value :: bytes
      integer(c_int), value :: root
    end function
    integer(c_int) function fdsm_array_create(dsm, name, type, dimensions, shape, entry) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type, dimensions
      integer(c_int64_t), intent(in) :: shape(*)
      type(fdsm_array_t), intent(out) :: entry
    end function
    integer(c_int) function fdsm_array_find(dsm, name, entry) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
      type(fdsm_array_t), intent(out) :: entry
    end function
    integer(c_int) function fdsm_array_expect(dsm, name, type, dimensions, entry) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type, dimensions
      type(fdsm_array_t), intent(out) :: entry
    end function
    integer(c_int) function fdsm_protect_as(dsm, name, pointer, bytes, form) bind(c)
      import
      type(c_ptr), value :: dsm, pointer
      character(kind=c_char), intent(in) :: name(*), form(*)
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function fdsm_protect_new(dsm, name, pointer, bytes, form) bind(c)
      import
      type(c_ptr), value :: dsm, pointer
      character(kind=c_char), intent(in) :: name(*), form(*)
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function fdsm_protect_later(dsm, name) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function fdsm_protect(dsm, name, pointer, bytes) bind(c)
      import
      type(c_ptr), value :: dsm, pointer
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function fdsm_keep_files(dsm, prefix) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: prefix(*)
    end function
    integer(c_int) function fdsm_keep_file(dsm, path) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: path(*)
    end function
    integer(c_int) function fdsm_array_release(dsm, name) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function fdsm_array_list(dsm, to, capacity, count) bind(c)
      import
      type(c_ptr), value :: dsm
      type(fdsm_array_t), intent(out) :: to(*)
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function fdsm_tile_open(dsm, name, tiling, tile) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
      type(fdsm_tiling_t), intent(in) :: tiling
      type(fdsm_tile_t), intent(out) :: tile
    end function
    integer(c_int) function fdsm_tile_refresh(dsm, tile) bind(c)
      import
      type(c_ptr), value :: dsm
      type(fdsm_tile_t), intent(in) :: tile
    end function
    integer(c_int) function fdsm_counter(dsm, name, count) bind(c)
      import
      type(c_ptr), value :: dsm
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(out) :: count
    end function
  end interface
end module
