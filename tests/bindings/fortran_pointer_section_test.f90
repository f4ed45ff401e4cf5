! Prints the sums over two ranks of a section of a pointer to a component: first from element 1, then from element 2.
program fortran_pointer_section_test
  use fdsm
  implicit none
  type point
    integer :: x, y
  end type
  type(fdsm_block) :: dsm
  type(point), target :: points(4)
  integer, pointer :: field(:)

  call dsm%attach()
  field => points%y
  call add_up(field, 1)
  call add_up(field, 2)
  call dsm%detach()

contains

  subroutine add_up(values, from)
    integer, pointer, intent(in) :: values(:)
    integer, intent(in) :: from
    points = point(3, 1)
    call dsm%allreduce(values(from:))
    if (dsm%rank == 0) print '(4i0, 1x, 4i0)', points%x, points%y
  end subroutine
end program
