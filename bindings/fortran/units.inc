! The library finds gfortran's units itself. For those of any other compiler it calls this, which that compiler has
! built. Returns -1 under gfortran, and otherwise how many flushes have failed. `paths` has those of the files that the
! process may write, each followed by a null.
integer(c_int) function fdsm_flush_units(paths, bytes) bind(c)
  integer(c_size_t), value :: bytes
  character(kind=c_char), intent(in) :: paths(bytes)
  integer, parameter :: most_scanned = 9999  ! NEWUNIT counts down from about -1, or -129.
  integer :: unit, first, last, status
  fdsm_flush_units = -1
  if (is_gfortran) return
  fdsm_flush_units = 0
  if (bytes == 0) return
  ! Some runtimes know a file only by the name that it was opened with.
  do unit = -count(paths == c_null_char) - 256, most_scanned
    call flush_unit()
  end do
  first = 1
  do last = 1, int(bytes)
    if (paths(last) /= c_null_char) cycle
    inquire (file=transfer(paths(first:last - 1), repeat(' ', last - first)), number=unit, iostat=status)
    if (status == 0) call flush_unit()
    first = last + 1
  end do
contains
  subroutine flush_unit()
    character(3) :: writes
    logical :: is_open
    if (unit == input_unit .or. unit == -1) return  ! Another thread may be waiting for input.
    inquire (unit=unit, opened=is_open, write=writes, iostat=status)
    if (status /= 0) return
    if (.not. is_open .or. writes == 'NO') return
    flush (unit, iostat=status)
    if (status > 0) fdsm_flush_units = fdsm_flush_units + 1
  end subroutine
end function
