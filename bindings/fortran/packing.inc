! Copies of arrays whose elements do not follow each other. The compiler cannot be left to make them for a `contiguous`
! argument: gfortran 12 takes a name from ASSOCIATE or SELECT RANK to be contiguous already, gives a transposed
! expression the wrong shape, and puts its copy back whatever the call has done.

! gfortran 11 rewrites a descriptor that goes to a C function, even the caller's pointer. So that gets a copy.
subroutine lay_out(x, layout)
  type(*), target, intent(in) :: x(..)
  type(array_layout), intent(out) :: layout
  abstract interface
    subroutine lay_out_unconverted(own, layout)
      import :: gfortran_descriptor, array_layout
      type(gfortran_descriptor), intent(inout) :: own
      type(array_layout), intent(out) :: layout
    end subroutine
  end interface
  procedure(lay_out_unconverted), pointer :: lay_out_own
  type(c_funptr), volatile :: opaque
  type(gfortran_descriptor) :: own
  if (is_gfortran .and. rank(x) > 0) then
    own = own_descriptor(x)
    opaque = c_funloc(lay_out_described)
    call c_f_procpointer(opaque, lay_out_own)
    call lay_out_own(own, layout)
  else
    call lay_out_described(x, layout)
  end if
end subroutine

! Asks the array's C descriptor. Fortran has no element of an array of any type, and gfortran 12 misplaces those of a
! pointer to a component.
subroutine lay_out_described(x, layout)
  type(*), target, intent(in) :: x(..)
  type(array_layout), intent(out) :: layout
  integer, parameter :: derived_type = 6
  interface
    type(c_ptr) function element_address(array, subscripts) bind(c, name='CFI_address')
      import
      type(*), target, intent(in) :: array(..)
      integer(c_intptr_t), intent(in) :: subscripts(*)
    end function
  end interface
  type(descriptor_head) :: head
  type(gfortran_descriptor) :: own
  integer(c_intptr_t) :: i(15)
  integer(int64) :: given(15)
  integer :: axis
  if (is_gfortran .and. rank(x) > 0) own = own_descriptor(x)
  call copy_head(head, x, c_sizeof(head))
  layout%first = head%first
  layout%element_bytes = head%element_bytes
  given(:rank(x)) = shape(x, int64)
  if (is_gfortran .and. rank(x) > 0) given(:rank(x)) = extents_in(own%axes(:, :rank(x)))
  ! A last extent of -1 is an assumed size, which must not pass for empty.
  layout%extents(:rank(x)) = max(given(:rank(x)), 0_int64)
  if (rank(x) > 0 .and. c_associated(layout%first)) then
    if (given(rank(x)) == -1 .and. all(layout%extents(:rank(x) - 1) > 0)) layout%extents(rank(x)) = -1
  end if
  do axis = 1, rank(x)
    if (any(layout%extents < 1) .or. layout%extents(axis) == 1) cycle
    i = 0
    i(axis) = 1
    layout%strides(axis) = transfer(element_address(x, i), i(1)) - transfer(layout%first, i(1))
  end do
  if (.not. is_gfortran) return
  layout%may_be_extended = head%type == derived_type .and. is_contiguous(x)
  layout%has_no_size = head%type < integer_type .or. head%type > derived_type
  if (rank(x) == 0 .or. any(layout%extents < 1)) return
  layout%is_part = own%span > layout%element_bytes
  if (rank(x) /= 2 .or. all(head%type /= [complex_type, derived_type])) return
  ! An axis of one element may have any stride.
  layout%may_be_component = layout%extents(2) == 1 .or. abs(own%axes(1, 1)) > abs(own%axes(1, 2))
end subroutine

! gfortran marks an assumed size by a last upper bound of -1, and its `shape` looks no further. But a class(*) keeps its
! own bounds, so a(-4:-1) has that mark too. An array with gaps is not of assumed size; of the others nothing is known.
function extents_in(axes) result(extents)
  integer(c_intptr_t), intent(in) :: axes(:, :)
  integer(int64) :: extents(size(axes, 2))
  integer :: n
  n = size(axes, 2)
  extents = max(axes(3, :) - axes(2, :) + 1, 0_c_intptr_t)
  if (axes(3, n) == -1 .and. axes(1, 1) == 1 .and. &
      all(axes(1, 2:) == axes(1, :n - 1) * extents(:n - 1))) extents(n) = -1
end function

! False, with `stat` set, if the array may be of assumed size.
logical function has_size(layout, stat)
  type(array_layout), intent(in) :: layout
  integer, intent(out), optional :: stat
  has_size = all(layout%extents >= 0)
  if (.not. has_size) call refuse('gfortran describes this array like one of assumed size; give one that ends at -1 '// &
                                  'with its bounds, as a(0:n - 1), and an empty section as v(i:max(j, i - 1))', stat)
end function

! A bind(c) call would convert it.
type(gfortran_descriptor) function own_descriptor(x) result(own)
  type(*), intent(in) :: x(..)
  abstract interface
    subroutine copy_unconverted(own, array, bytes)
      import
      type(gfortran_descriptor), intent(out) :: own
      type(*), intent(in) :: array(..)
      integer(c_size_t), value :: bytes
    end subroutine
  end interface
  procedure(copy_unconverted), pointer :: copy
  call c_f_procpointer(c_funloc(copy_head), copy)
  call copy(own, x, storage_size(own, c_size_t) / 8 - size(own%axes(:, rank(x) + 1:)) * c_sizeof(own%span))
end function

! For transpose(g%depth), gfortran 12 passes transpose(g), and does not say which component was meant.
subroutine refuse_transposed_component(stat)
  integer, intent(out), optional :: stat
  call refuse('gfortran misplaces the transpose of a component, and this array may be one; '// &
              'write (transpose(g%depth)) in parentheses, or a single column as g(:, 1)', stat)
end subroutine

! After `field => p%y`, gfortran 12 gives field(2:) a wrong address, and describes it like field itself.
subroutine refuse_part(stat)
  integer, intent(out), optional :: stat
  call refuse('gfortran may misplace a pointer to a component, or a part of a polymorphic array; '// &
              'give a copy, or use select type', stat)
end subroutine

logical function has_gaps(layout)
  type(array_layout), intent(in) :: layout
  integer :: axis
  has_gaps = .false.
  if (any(layout%extents < 1) .or. layout%element_bytes == 0) return
  has_gaps = any([(layout%extents(axis) > 1 .and. &
                   layout%strides(axis) /= layout%element_bytes * product(layout%extents(:axis - 1)), axis=1, 15)])
end function

! As lay_out, for a write of the first `bytes` of any type. False, with `stat` set, if it is not clear where those lie.
logical function lay_out_bytes(x, bytes, layout, stat) result(known)
  type(*), target, intent(in) :: x(..)
  integer(int64), intent(in) :: bytes
  type(array_layout), intent(out) :: layout
  integer, intent(out), optional :: stat
  integer(int64) :: described
  known = .false.
  call lay_out(x, layout)
  described = layout%element_bytes * product(layout%extents)
  if (layout%may_be_component .and. bytes > 0 .and. bytes < described) then
    call refuse_transposed_component(stat)
  else if (layout%has_no_size .and. .not. is_contiguous(x)) then
    call refuse('write cannot tell the size of these elements; use select type', stat)
  else if (layout%has_no_size .or. (bytes > described .and. layout%may_be_extended)) then
    layout = array_layout(layout%first, bytes)
    known = .true.
  else if (layout%is_part .and. bytes > 0) then
    call refuse_part(stat)
  else
    known = holds_bytes(layout, bytes, stat)
  end if
end function

! Where there is no gap, the bytes may go on beyond the elements, as from the first one of an array.
logical function holds_bytes(layout, bytes, stat)
  type(array_layout), intent(inout) :: layout
  integer(int64), intent(in) :: bytes
  integer, intent(out), optional :: stat
  if (.not. has_gaps(layout) .or. bytes <= layout%element_bytes) layout = array_layout(layout%first, bytes)
  holds_bytes = bytes <= layout%element_bytes * product(layout%extents)
  if (.not. holds_bytes) call refuse('the section has fewer bytes than are to be read or written', stat)
end function

! Where the elements lie in a row: in the array itself, or in a `copy` that this makes, of all or of the first `bytes`.
type(c_ptr) function packed(layout, copy, bytes)
  type(array_layout), intent(in) :: layout
  integer(int8), allocatable, target, intent(out) :: copy(:)
  integer(int64), intent(in), optional :: bytes
  integer(int64) :: length
  packed = layout%first
  if (.not. has_gaps(layout)) return
  length = layout%element_bytes * product(layout%extents)
  if (present(bytes)) length = bytes
  allocate (copy(length))
  call move_elements(layout, copy, back=.false.)
  packed = c_loc(copy)
end function

subroutine put_back(layout, copy)
  type(array_layout), intent(in) :: layout
  integer(int8), allocatable, intent(inout) :: copy(:)
  if (allocated(copy)) call move_elements(layout, copy, back=.true.)
end subroutine

subroutine move_elements(layout, copy, back)
  type(array_layout), intent(in) :: layout
  integer(int8), contiguous, intent(inout) :: copy(:)
  logical, intent(in) :: back
  integer(int8), pointer, contiguous :: element(:)
  integer(c_intptr_t) :: address
  integer(int64) :: i(15), done, n
  integer :: axis
  address = transfer(layout%first, address)
  i = 1
  do done = 0, size(copy, kind=int64) - 1, layout%element_bytes
    n = min(layout%element_bytes, size(copy, kind=int64) - done)
    call c_f_pointer(transfer(address, layout%first), element, [n])
    if (back) element = copy(done + 1:done + n)
    if (.not. back) copy(done + 1:done + n) = element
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
