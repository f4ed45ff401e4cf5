! fdsm for Fortran. Each call means what it does in fdsm.h. As with ALLOCATE, a failure sets the optional `stat`,
! or else stops the program with the cause.
module fdsm
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use fdsm_c
  implicit none
  private

  public :: fdsm_block, fdsm_message, FDSM_PAGE_SIZE, FDSM_SUM, FDSM_MIN, FDSM_MAX
  public :: FDSM_OK, FDSM_INVALID, FDSM_UNAVAILABLE, FDSM_UNKNOWN, FDSM_FENCED, FDSM_HOLDER_DIED, FDSM_NOT_FOUND

  ! An attachment to this host's node. Its components are set by attach.
  type :: fdsm_block
    type(c_ptr) :: handle = c_null_ptr  ! For the calls in fdsm_c.
    integer :: rank = 0, ranks = 1      ! Ranks count from zero.
    integer(int64) :: size = 0          ! In bytes.
  contains
    procedure :: attach, detach, set_timeout, offset_of, sync, prefetch, read, write, fetch_add, compare_swap
    procedure :: wait_at_least, lock, unlock, barrier, checkpoint, restore, counter
    ! call dsm%array(name, pointer [, shape]) points at a named array. With a shape, or a scalar pointer, it
    ! makes one that is missing. Other languages see the extents in reverse. A failure leaves the pointer as it was.
    generic :: array => array_int8, array_int16, array_int32, array_int64, array_real32, array_real64, &
      array_complex32, array_complex64
    procedure, private :: array_int8, array_int16, array_int32, array_int64, array_real32, array_real64, &
      array_complex32, array_complex64
    ! call dsm%allreduce(values [, op]) and dsm%broadcast(data [, root]) work in place, on a scalar or any array.
    ! By default they take the sum, and the data of rank 0.
    generic :: allreduce => allreduce_int8, allreduce_int16, allreduce_int32, allreduce_int64, &
      allreduce_real32, allreduce_real64, allreduce_complex32, allreduce_complex64
    procedure, private :: allreduce_int8, allreduce_int16, allreduce_int32, allreduce_int64, &
      allreduce_real32, allreduce_real64, allreduce_complex32, allreduce_complex64
    generic :: broadcast => broadcast_int8, broadcast_int16, broadcast_int32, broadcast_int64, &
      broadcast_real32, broadcast_real64, broadcast_complex32, broadcast_complex64, &
      broadcast_logical, broadcast_text
    procedure, private :: broadcast_int8, broadcast_int16, broadcast_int32, broadcast_int64, &
      broadcast_real32, broadcast_real64, broadcast_complex32, broadcast_complex64, &
      broadcast_logical, broadcast_text
  end type

contains

  ! The cause of this thread's last failed call, in words.
  function fdsm_message() result(text)
    character(:), allocatable :: text
    text = from_c(fdsm_last_error())
  end function

  ! Without a socket, uses $FDSM_SOCKET.
  subroutine attach(dsm, socket, stat)
    class(fdsm_block), intent(out) :: dsm
    character(*), intent(in), optional :: socket
    integer, intent(out), optional :: stat
    integer(c_int) :: code
    if (present(socket)) then
      code = fdsm_attach(trim(socket)//c_null_char, dsm%handle)
    else
      code = fdsm_attach(dsm=dsm%handle)
    end if
    call check(code, stat)
    if (code /= FDSM_OK) return
    dsm%rank = fdsm_rank(dsm%handle)
    dsm%ranks = fdsm_ranks(dsm%handle)
    dsm%size = fdsm_size(dsm%handle)
  end subroutine

  ! Saves first. Pointers into the block are undefined afterwards.
  subroutine detach(dsm, stat)
    class(fdsm_block), intent(inout) :: dsm
    integer, intent(out), optional :: stat
    call check(fdsm_detach(dsm%handle), stat)
    dsm%handle = c_null_ptr
  end subroutine

  ! Where an element of an array lies in the block, for the calls that take an offset.
  integer(int64) function offset_of(dsm, element)
    class(fdsm_block), intent(in) :: dsm
    type(*), target, intent(in) :: element
    type(c_ptr) :: base
    call check(fdsm_map(dsm%handle, base))
    offset_of = transfer(c_loc(element), 0_c_intptr_t) - transfer(base, 0_c_intptr_t)
  end function

  ! Zero, the default, waits for ever.
  subroutine set_timeout(dsm, milliseconds, stat)
    class(fdsm_block), intent(in) :: dsm
    integer, intent(in) :: milliseconds
    integer, intent(out), optional :: stat
    call check(fdsm_set_timeout(dsm%handle, max(milliseconds, 0)), stat)
  end subroutine

  subroutine sync(dsm, stat)
    class(fdsm_block), intent(in) :: dsm
    integer, intent(out), optional :: stat
    call check(fdsm_sync(dsm%handle), stat)
  end subroutine

  subroutine prefetch(dsm, offset, bytes, for_writing, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, bytes
    logical, intent(in) :: for_writing
    integer, intent(out), optional :: stat
    call check(fdsm_prefetch(dsm%handle, offset, bytes, merge(1, 0, for_writing)), stat)
  end subroutine

  subroutine read(dsm, offset, to, bytes, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, bytes
    type(*), target, contiguous, intent(inout) :: to(..)
    integer, intent(out), optional :: stat
    call check(fdsm_read(dsm%handle, offset, c_loc(to), bytes), stat)
  end subroutine

  subroutine write(dsm, offset, from, bytes, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, bytes
    type(*), target, contiguous, intent(in) :: from(..)
    integer, intent(out), optional :: stat
    call check(fdsm_write(dsm%handle, offset, c_loc(from), bytes), stat)
  end subroutine

  subroutine fetch_add(dsm, offset, delta, before, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, delta
    integer(int64), intent(out) :: before
    integer, intent(out), optional :: stat
    call check(fdsm_fetch_add(dsm%handle, offset, delta, before), stat)
  end subroutine

  subroutine compare_swap(dsm, offset, expected, desired, before, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, expected, desired
    integer(int64), intent(out) :: before
    integer, intent(out), optional :: stat
    call check(fdsm_compare_swap(dsm%handle, offset, expected, desired, before), stat)
  end subroutine

  subroutine wait_at_least(dsm, offset, least, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: offset, least
    integer, intent(out), optional :: stat
    call check(fdsm_wait_at_least(dsm%handle, offset, least), stat)
  end subroutine

  ! With stat = FDSM_HOLDER_DIED you hold the lock, and its last holder died inside.
  subroutine lock(dsm, id, stat)
    class(fdsm_block), intent(in) :: dsm
    integer, intent(in) :: id
    integer, intent(out), optional :: stat
    call check(fdsm_lock(dsm%handle, id), stat)
  end subroutine

  subroutine unlock(dsm, id, stat)
    class(fdsm_block), intent(in) :: dsm
    integer, intent(in) :: id
    integer, intent(out), optional :: stat
    call check(fdsm_unlock(dsm%handle, id), stat)
  end subroutine

  subroutine barrier(dsm, stat)
    class(fdsm_block), intent(in) :: dsm
    integer, intent(out), optional :: stat
    call check(fdsm_barrier(dsm%handle), stat)
  end subroutine

  subroutine checkpoint(dsm, step, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(in) :: step
    integer, intent(out), optional :: stat
    call check(fdsm_checkpoint(dsm%handle, step), stat)
  end subroutine

  subroutine restore(dsm, step, stat)
    class(fdsm_block), intent(in) :: dsm
    integer(int64), intent(out) :: step
    integer, intent(out), optional :: stat
    call check(fdsm_restore(dsm%handle, step), stat)
  end subroutine

  subroutine counter(dsm, name, count, stat)
    class(fdsm_block), intent(in) :: dsm
    character(*), intent(in) :: name
    integer(int64), intent(out) :: count
    integer, intent(out), optional :: stat
    call check(fdsm_counter(dsm%handle, trim(name)//c_null_char, count), stat)
  end subroutine

  subroutine array_int8(dsm, name, view, shape, stat)
    integer(int8), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_INT8
    include 'point_at_array.inc'
  end subroutine

  subroutine array_int16(dsm, name, view, shape, stat)
    integer(int16), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_INT16
    include 'point_at_array.inc'
  end subroutine

  subroutine array_int32(dsm, name, view, shape, stat)
    integer(int32), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_INT32
    include 'point_at_array.inc'
  end subroutine

  subroutine array_int64(dsm, name, view, shape, stat)
    integer(int64), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_INT64
    include 'point_at_array.inc'
  end subroutine

  subroutine array_real32(dsm, name, view, shape, stat)
    real(real32), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_FLOAT32
    include 'point_at_array.inc'
  end subroutine

  subroutine array_real64(dsm, name, view, shape, stat)
    real(real64), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_FLOAT64
    include 'point_at_array.inc'
  end subroutine

  subroutine array_complex32(dsm, name, view, shape, stat)
    complex(real32), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_COMPLEX64
    include 'point_at_array.inc'
  end subroutine

  subroutine array_complex64(dsm, name, view, shape, stat)
    complex(real64), pointer, intent(inout) :: view(..)
    integer(c_int), parameter :: element = FDSM_COMPLEX128
    include 'point_at_array.inc'
  end subroutine

  subroutine allreduce_int8(dsm, values, op, stat)
    integer(int8), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_INT8
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_int16(dsm, values, op, stat)
    integer(int16), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_INT16
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_int32(dsm, values, op, stat)
    integer(int32), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_INT32
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_int64(dsm, values, op, stat)
    integer(int64), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_INT64
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_real32(dsm, values, op, stat)
    real(real32), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_FLOAT32
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_real64(dsm, values, op, stat)
    real(real64), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_FLOAT64
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_complex32(dsm, values, op, stat)
    complex(real32), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_COMPLEX64
    include 'allreduce.inc'
  end subroutine

  subroutine allreduce_complex64(dsm, values, op, stat)
    complex(real64), target, contiguous, intent(inout) :: values(..)
    integer(c_int), parameter :: element = FDSM_COMPLEX128
    include 'allreduce.inc'
  end subroutine

  subroutine broadcast_int8(dsm, data, root, stat)
    integer(int8), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_int16(dsm, data, root, stat)
    integer(int16), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_int32(dsm, data, root, stat)
    integer(int32), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_int64(dsm, data, root, stat)
    integer(int64), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_real32(dsm, data, root, stat)
    real(real32), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_real64(dsm, data, root, stat)
    real(real64), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_complex32(dsm, data, root, stat)
    complex(real32), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_complex64(dsm, data, root, stat)
    complex(real64), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_logical(dsm, data, root, stat)
    logical, target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  subroutine broadcast_text(dsm, data, root, stat)
    character(*), target, contiguous, intent(inout) :: data(..)
    include 'broadcast.inc'
  end subroutine

  integer function or_else(given, usual)
    integer, intent(in), optional :: given
    integer, intent(in) :: usual
    or_else = usual
    if (present(given)) or_else = given
  end function

  ! Finds or makes an array, and gives its address and its extents in Fortran's order.
  logical function locate(dsm, name, element, dimensions, shape, address, extents, stat)
    class(fdsm_block), intent(in) :: dsm
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: element, dimensions
    integer, intent(in), optional :: shape(:)
    type(c_ptr), intent(out) :: address
    integer(int64), intent(out) :: extents(7)
    integer, intent(out), optional :: stat
    type(fdsm_array_t) :: entry
    type(c_ptr) :: base
    integer(c_int) :: code
    if (dimensions == 0) then
      code = fdsm_array_create(dsm%handle, trim(name)//c_null_char, element, 0, [0_int64], entry)
    else if (present(shape)) then
      if (size(shape) /= dimensions) call give_up("array '"//trim(name)//"': shape and pointer differ in rank")
      code = fdsm_array_create(dsm%handle, trim(name)//c_null_char, element, dimensions, &
                               int(max(shape(dimensions:1:-1), 0), int64), entry)
    else
      code = fdsm_array_expect(dsm%handle, trim(name)//c_null_char, element, dimensions, entry)
    end if
    if (code == FDSM_OK) code = fdsm_map(dsm%handle, base)
    call check(code, stat)
    locate = code == FDSM_OK
    if (.not. locate) return
    address = transfer(transfer(base, 0_c_intptr_t) + entry%offset, address)
    extents(:dimensions) = entry%shape(dimensions:1:-1)
  end function

  subroutine check(code, stat)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: stat
    if (present(stat)) then
      stat = code
    else if (code == FDSM_HOLDER_DIED) then
      call give_up(from_c(fdsm_strerror(code)))
    else if (code /= FDSM_OK) then
      call give_up(fdsm_message())
    end if
  end subroutine

  subroutine give_up(cause)
    character(*), intent(in) :: cause
    write (error_unit, '(2a)') 'fdsm: ', cause
    error stop 1
  end subroutine

  function from_c(string) result(text)
    type(c_ptr), intent(in) :: string
    character(:), allocatable :: text
    character(kind=c_char), pointer :: letters(:)
    interface
      integer(c_size_t) function strlen(string) bind(c)
        import
        type(c_ptr), value :: string
      end function
    end interface
    call c_f_pointer(string, letters, [strlen(string)])
    allocate (character(size(letters)) :: text)
    text = transfer(letters, text)
  end function
end module
