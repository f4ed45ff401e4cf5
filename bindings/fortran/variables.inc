! The arguments that a call stores to. They are class(*), since gfortran passes some arrays to any other kind of
! argument as a copy, which it puts back whole whatever the call has done, and so undoes other ranks' stores.

! False, with `stat` set, if the compiler does not say where the elements lie.
logical function lay_out_variable(x, layout, stat) result(known)
  class(*), target, intent(in) :: x(..)
  type(array_layout), intent(out) :: layout
  integer, intent(out), optional :: stat
  abstract interface
    logical function lay_out_unconverted(own, layout, stat)
      import :: gfortran_class, array_layout
      type(gfortran_class), intent(in) :: own
      type(array_layout), intent(out) :: layout
      integer, intent(out), optional :: stat
    end function
  end interface
  procedure(lay_out_unconverted), pointer :: lay_out_own
  type(c_funptr), volatile :: opaque
  if (is_gfortran) then
    opaque = c_funloc(lay_out_class)
    call c_f_procpointer(opaque, lay_out_own)
    known = lay_out_own(own_class(x), layout, stat)
  else
    known = lay_out_class(x, layout, stat)
  end if
end function

logical function lay_out_class(x, layout, stat) result(known)
  class(*), target, intent(in) :: x(..)
  type(array_layout), intent(out) :: layout
  integer, intent(out), optional :: stat
  type(gfortran_class) :: own
  integer, parameter :: wide = max(selected_char_kind('ISO_10646'), kind('a'))
  known = .true.
  call lay_out(x, layout)
  layout = array_layout(layout%first, layout%element_bytes, layout%extents, layout%strides)
  if (.not. is_gfortran) return
  if (rank(x) == 0) then
    layout%element_bytes = storage_size(x) / 8
    if (.not. has_type_of(x, 'a')) then
      if (.not. has_type_of(x, wide_'a')) return
    end if
    ! A substring's descriptor has the length of the whole.
    own = own_class(x)
    known = own%length >= 0
    if (.not. known) call refuse('under -fcoarray=lib a string comes without its length; give an array of one', stat)
    layout%element_bytes = own%length
    if (.not. has_type_of(x, 'a')) layout%element_bytes = own%length * (storage_size(wide_'a') / 8)
  else if (all(layout%extents /= 0)) then
    ! p%x comes as p, z%im as z, and after `field => p%y`, field(2:) at a wrong address but otherwise like field.
    own = own_class(x)
    known = own%data%span == own%data%element_bytes .and. &
            (own%data%type == character_type .or. &
             (own%data%type >= integer_type .and. own%data%type <= complex_type .and. &
              own%data%element_bytes == storage_size(x) / 8))
    if (.not. known) call refuse('gfortran misplaces an array of components such as p%x, and one of a derived type '// &
                                 'or a class; give a copy, or give `read` the first of whole elements', stat)
  end if
end function

type(gfortran_class) function own_class(x) result(own)
  class(*), intent(in) :: x(..)
  abstract interface
    subroutine copy_unconverted(own, array, bytes)
      import
      type(gfortran_class), intent(out) :: own
      class(*), intent(in) :: array(..)
      integer(c_size_t), value :: bytes
    end subroutine
  end interface
  interface
    integer(c_int) function dladdr(address, object) bind(c)
      import
      integer(c_intptr_t), value :: address
      integer(c_intptr_t), intent(out) :: object(4)
    end function
  end interface
  procedure(copy_unconverted), pointer :: copy
  integer(c_intptr_t) :: object(4)
  call c_f_procpointer(c_funloc(copy_head), copy)
  call copy(own, x, storage_size(own, c_size_t) / 8)
  ! Under -fcoarray=lib a token follows the descriptor, so the address of the methods lies where the length would.
  if (own%length == 0 .or. own%length <= own%data%element_bytes) return
  if (dladdr(own%length, object) == 0) return
  own%methods = own%length
  own%length = merge(-1, 0, own%data%type == character_type .and. rank(x) == 0)  ! The true one is out of reach.
end function

type(c_ptr) function address_of(x)
  type(*), target, intent(in) :: x(..)
  address_of = c_loc(x)
end function

logical function has_type_of(x, sample)
  class(*), intent(in) :: x(..), sample
  abstract interface
    logical function compare_unconverted(own, sample)
      import :: gfortran_class
      type(gfortran_class), intent(in) :: own
      class(*), intent(in) :: sample
    end function
  end interface
  procedure(compare_unconverted), pointer :: compare
  type(c_funptr), volatile :: opaque
  if (is_gfortran) then
    opaque = c_funloc(class_has_type_of)
    call c_f_procpointer(opaque, compare)
    has_type_of = compare(own_class(x), sample)
  else
    has_type_of = class_has_type_of(x, sample)
  end if
end function

logical function class_has_type_of(x, sample)
  class(*), intent(in) :: x(..), sample
  class_has_type_of = same_type_as(x, sample)
end function

! FDSM_INT8 or the like. Zero for any other type.
integer(c_int) function element_of(x) result(element)
  class(*), intent(in) :: x(..)
  element = 0
  if (has_type_of(x, 0_int8)) element = FDSM_INT8
  if (has_type_of(x, 0_int16)) element = FDSM_INT16
  if (has_type_of(x, 0_int32)) element = FDSM_INT32
  if (has_type_of(x, 0_int64)) element = FDSM_INT64
  if (has_type_of(x, 0.0_real32)) element = FDSM_FLOAT32
  if (has_type_of(x, 0.0_real64)) element = FDSM_FLOAT64
  if (has_type_of(x, (0.0_real32, 0.0_real32))) element = FDSM_COMPLEX64
  if (has_type_of(x, (0.0_real64, 0.0_real64))) element = FDSM_COMPLEX128
end function

logical function lay_out_numbers(x, layout, stat) result(known)
  class(*), target, intent(in) :: x(..)
  type(array_layout), intent(out) :: layout
  integer, intent(out), optional :: stat
  known = element_of(x) /= 0
  if (known) then
    known = lay_out_variable(x, layout, stat)
    if (known) known = has_size(layout, stat)
  else
    call refuse('this call takes integers of 8 to 64 bits, and real or complex numbers of 32 or 64', stat)
  end if
end function
