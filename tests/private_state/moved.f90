! An allocatable that an assignment moves, and a string of wide letters.
module moved_fields
  implicit none
  real(8), allocatable :: u(:), w(:), grid(:, :)
end module

program moved
  use moved_fields
  use fdsm
  implicit none
  integer, parameter :: wide = selected_char_kind('ISO_10646')
  character(8, wide), target :: marks = wide_'abcdefgh'
  character(3), target :: words(1) = 'sea'
  type(fdsm_block) :: dsm
  integer(8) :: step
  integer :: stat, faults = 0
  allocate (u(100), w(100), grid(2, 3))
  u(:) = 1
  w(:) = 2
  grid(:, :) = 0
  call dsm%attach()
  call dsm%protect('u', u)
  call dsm%protect('grid', grid)
  call dsm%protect('words', words)
  call dsm%protect('marks', marks, stat=stat)
  call expect((stat /= 0) .eqv. (command_argument_count() > 0), 'a string is refused only under -fcoarray=lib')
  call dsm%restore(step)
  call dsm%checkpoint(1_8)
  marks = wide_''
  words = ''
  call dsm%restore(step)
  call expect(words(1) == 'sea', 'an array of strings comes back')
  call expect(stat /= 0 .or. marks == wide_'abcdefgh', 'all of a wide string comes back')

  u = cshift(w, 1)
  call dsm%checkpoint(2_8, stat=stat)
  call dsm%protect('u', u)
  if (stat /= 0) call dsm%checkpoint(2_8)
  u(:) = 0
  call dsm%restore(step)
  call expect(all(nint(u) == 2), 'a checkpoint has the allocatable, or is refused')

  grid = transpose(grid)
  call dsm%protect('grid', grid, stat=stat)
  call expect(stat /= 0, 'another shape is refused')
  call dsm%detach()
  if (faults /= 0) error stop
contains
  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print '(2a)', 'not so: ', what
    faults = faults + 1
  end subroutine
end program
