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
    logical, parameter :: is_flang = index(compiler_version(), 'flang') > 0
    character(3) :: writes
    logical :: is_open, had_more
    if (unit == input_unit .or. unit == -1) return  ! Another thread may be waiting for input.
    inquire (unit=unit, opened=is_open, write=writes, iostat=status)
    if (status /= 0) return
    if (.not. is_open .or. writes == 'NO') return
    ! After a flush, flang takes the start of its buffer for that of an unfinished record, and will write it there.
    had_more = is_flang .and. all(unit /= [output_unit, error_unit])
    if (had_more) had_more = .not. record_begins_at_end()
    flush (unit, iostat=status)
    if (status > 0) then
      fdsm_flush_units = fdsm_flush_units + 1
    else if (had_more) then
      if (.not. has_unfinished_record()) return
      write (error_unit, '(a, i0, a)') 'fdsm: unit ', unit, ' has an unfinished record, which flang may garble after '// &
        "a flush. End each record from advance='no' before the step"
      fdsm_flush_units = fdsm_flush_units + 1
    end if
  end subroutine

  ! flang's POSITION is that of the record's start, against what has been written to the file.
  logical function record_begins_at_end()
    character(9) :: position
    inquire (unit=unit, position=position, iostat=status)
    record_begins_at_end = status /= 0 .or. position == 'APPEND'
  end function

  logical function has_unfinished_record()
    character(11) :: form, access
    integer(int64) :: place, length
    has_unfinished_record = .false.
    if (record_begins_at_end()) return
    inquire (unit=unit, form=form, access=access, pos=place, size=length, iostat=status)
    if (status == 0) has_unfinished_record = form == 'FORMATTED' .and. access /= 'DIRECT' .and. length > 0 .and. &
                                             place == length + 1
  end function
end function
