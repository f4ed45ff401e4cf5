! Each form of variable comes back from a checkpoint, or is refused. Prints which, for each.
module protected_forms
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type floe
    real(real64) :: age, area
  end type
  type fixed_state
    real(real64) :: time, heat(3)
  contains
    procedure, nopass :: begin
  end type
  type growing_state
    real(real64), allocatable :: heat(:)
  end type
  type nested_state
    integer :: year
    type(growing_state) :: ocean
  end type
  type(fdsm_block) :: dsm
  real(real64), target :: in_module(0:2)
  integer(int64) :: step
  integer :: stat

contains

  subroutine begin()
    if (stat == FDSM_OK) call dsm%restore(step, stat)
  end subroutine

  subroutine save()
    if (stat == FDSM_OK) call dsm%checkpoint(step + 1, stat)
  end subroutine

  subroutine tell(name, is_back)
    character(*), intent(in) :: name
    logical, intent(in) :: is_back
    if (stat == FDSM_INVALID) then
      print '(3a)', name, ': refused: ', fdsm_message()
    else
      print '(3a)', name, ': ', merge('right', 'wrong', stat == FDSM_OK .and. is_back)
    end if
    call dsm%unprotect(name)
  end subroutine

  subroutine try(name, cells)
    character(*), intent(in) :: name
    real(real64), target, intent(inout) :: cells(:)
    cells = 3
    call save()
    cells = 4
    call begin()
    call tell(name, all(nint(cells) == 3))
  end subroutine

  ! The compiler's copy lies on the stack.
  subroutine few_components()
    type(floe), target :: floes(3)
    call dsm%protect_new('few', floes%area, stat=stat)
    floes%area = 3
    call save()
    floes%area = 4
    call begin()
    call tell('few', all(nint(floes%area) == 3))
  end subroutine

  ! On the heap.
  subroutine many_components()
    type(floe), allocatable, target :: floes(:)
    allocate (floes(1000))
    call dsm%protect_new('many', floes%area, stat=stat)
    floes%area = 3
    call save()
    floes%area = 4
    call begin()
    call tell('many', all(nint(floes%area) == 3))
  end subroutine

  subroutine bounds_from_zero()
    real(real64), target :: local(0:2)
    real(real64), allocatable, target :: on_heap(:)
    allocate (on_heap(0:2))
    call dsm%protect_new('module', in_module, stat=stat)
    call try('module', in_module)
    call dsm%protect_new('allocatable', on_heap, stat=stat)
    call try('allocatable', on_heap)
    call dsm%protect_new('section', local(:), stat=stat)
    call try('section', local)
    call dsm%protect_new('local', local, stat=stat)
    call try('local', local)
  end subroutine

  subroutine derived_types()
    type(fixed_state), target :: fixed
    type(growing_state), target :: growing, row(2)
    type(nested_state), target :: nested
    call dsm%protect_new('fixed', fixed, stat=stat)
    call try('fixed', fixed%heat)
    allocate (growing%heat(3), nested%ocean%heat(3), row(1)%heat(3))
    call dsm%protect_new('growing', growing, stat=stat)
    call try('growing', growing%heat)
    call dsm%protect_new('nested', nested, stat=stat)
    call try('nested', nested%ocean%heat)
    call dsm%protect_new('row', row(1), 2*storage_size(row)/8, stat)
    call try('row', row(1)%heat)
    call dsm%protect_new('component', growing%heat, stat=stat)
    call try('component', growing%heat)
  end subroutine
end module

program fortran_protected_test
  use protected_forms
  implicit none
  call dsm%attach()
  call dsm%restore(step)
  call few_components()
  call many_components()
  call bounds_from_zero()
  call derived_types()
  call dsm%detach()
end program
