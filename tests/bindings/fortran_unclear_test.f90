! Arguments whose descriptors are those of other arrays. Prints a line for each, and first for a form that is clear.
program fortran_unclear_test
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type point
    integer :: x, y
  end type
  type(fdsm_block) :: dsm
  type(point) :: row(1, 2)
  integer, pointer :: shared(:) => null()
  integer :: values(4) = 0, stat

  call dsm%attach()
  call dsm%array('shared', shared, [2])
  if (dsm%rank == 0) then
    row(1, :) = [point(1, 2), point(3, 4)]
    call dsm%write(dsm%offset_of(shared(1)), (transpose(row%y)), 8_int64)
    print '(2i0)', shared
    call dsm%write(dsm%offset_of(shared(1)), transpose(row%y), 8_int64, stat)
    print '(2i0)', shared
    call dsm%put('shared', values(2:1), stat=stat)
    print '(l1)', stat == FDSM_OK
    call dsm%put('shared', pack(values, values > 0), stat=stat)
    print '(l1)', stat == FDSM_OK
  end if
  call dsm%detach()
end program
