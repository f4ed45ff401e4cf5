! Copies of arrays whose elements do not follow each other. The compiler cannot be left to make them: gfortran 12
! takes a name from ASSOCIATE or SELECT RANK to be contiguous, and would copy the root of a broadcast back.

! Where the elements lie in a row: in the array itself, or in a `copy` that this makes.
type(c_ptr) function packed(layout, copy)
  type(array_layout), intent(in) :: layout
  integer(int8), allocatable, target, intent(out) :: copy(:)
  integer :: axis
  packed = layout%first
  if (any(layout%extents < 1) .or. layout%element_bytes == 0) return
  if (all([(layout%extents(axis) == 1 .or. &
            layout%strides(axis) == layout%element_bytes * product(layout%extents(:axis - 1)), axis=1, 15)])) return
  allocate (copy(layout%element_bytes * product(layout%extents)))
  call move_elements(layout, copy, back=.false.)
  packed = c_loc(copy)
end function

! After a call that gave `code`, and may have changed the copy. One that timed out has changed a part.
subroutine unpack_after(code, layout, copy)
  integer(c_int), intent(in) :: code
  type(array_layout), intent(in) :: layout
  integer(int8), allocatable, intent(inout) :: copy(:)
  if (allocated(copy) .and. code /= FDSM_INVALID) call move_elements(layout, copy, back=.true.)
end subroutine

subroutine move_elements(layout, copy, back)
  type(array_layout), intent(in) :: layout
  integer(int8), intent(inout) :: copy(layout%element_bytes, product(layout%extents))
  logical, intent(in) :: back
  integer(int8), pointer, contiguous :: element(:)
  integer(c_intptr_t) :: address
  integer(int64) :: i(15), n
  integer :: axis
  address = transfer(layout%first, address)
  i = 1
  do n = 1, size(copy, 2, int64)
    call c_f_pointer(transfer(address, layout%first), element, [layout%element_bytes])
    if (back) element = copy(:, n)
    if (.not. back) copy(:, n) = element
    do axis = 1, 15
      if (i(axis) < layout%extents(axis)) then
        i(axis) = i(axis) + 1
        address = address + layout%strides(axis)
        exit
      end if
      address = address - (i(axis) - 1) * layout%strides(axis)
      i(axis) = 1
    end do
  end do
end subroutine

! For data of any type, whose strides Fortran cannot ask for. False, with `stat` set, if the compiler has not packed it.
logical function arrived_packed(data, stat)
  type(*), intent(in) :: data(..)
  integer, intent(out), optional :: stat
  arrived_packed = is_contiguous(data)
  if (arrived_packed) return
  if (.not. present(stat)) call give_up('read and write cannot take a section by an associate name; give the section itself')
  stat = FDSM_INVALID
end function
