! Prints 1 once the root of a broadcast, or a read of a part, has undone another rank's store to a component.
program fortran_component_test
  use, intrinsic :: iso_c_binding
  use fdsm
  implicit none
  type point
    real(c_double) :: x, y
  end type
  integer, parameter :: n = 2000, most_rounds = 2000
  type(fdsm_block) :: dsm
  type(point), pointer :: points(:)
  real(c_double), pointer :: cells(:, :)
  real(c_double) :: own(n)
  type(point) :: apart(2) = point(0, 0)
  integer :: round, undone, stat

  call dsm%attach()
  call dsm%array('points', cells, [2, n])
  call c_f_pointer(c_loc(cells), points, [n])
  undone = 0
  do round = 1, most_rounds
    if (dsm%rank == 0) then
      call dsm%broadcast(apart%x, stat=stat)
      if (stat /= FDSM_INVALID) error stop 'a component was not refused'
      call dsm%broadcast(cells(1, :))
      call dsm%read(dsm%offset_of(cells(2, 1)), apart%x, 8_c_int64_t, stat)
      if (stat /= FDSM_INVALID) error stop 'a read into a component was not refused'
      call dsm%read(dsm%offset_of(cells(2, 1)), cells(1, :), 8_c_int64_t)
    else
      call dsm%broadcast(own)
      points(n)%x = round
    end if
    call dsm%barrier()
    if (nint(points(n)%x) /= round) undone = 1
    call dsm%barrier()
    if (undone /= 0) exit
  end do
  if (dsm%rank == 0) print '(i0)', undone
  call dsm%detach()
end program
