! Arguments whose descriptors are those of misplaced ones. Prints for each call whether it is right or refused,
! and then the same for three copies. Runs as the two ranks of a job.
program fortran_refused_test
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type point
    real :: x, y
  end type
  type(fdsm_block) :: dsm
  type(point), target :: points(2)
  real, pointer :: shared(:) => null(), to_y(:)
  integer(int64) :: at
  integer :: stat

  call dsm%attach()
  call dsm%array('shared', shared, [2])
  at = dsm%offset_of(shared(1))
  points = [point(-1, 1), point(-1, 2)]
  to_y => points%y
  call try(to_y)
  call dsm%detach()

contains

  subroutine try(field)
    real, pointer, intent(in) :: field(:)
    complex :: column(3, 1)
    if (dsm%rank == 1) field = 0
    call dsm%broadcast(field, stat=stat)
    if (dsm%rank == 0) return
    call judge(points%y)
    shared = [1, 2]
    call dsm%read(at, field, 8_int64, stat)
    call judge(points%y)
    shared = 0
    field = [1, 2]
    call dsm%put('shared', field, stat=stat)
    call judge(shared)
    call dsm%write(at, field, 8_int64, stat)
    call judge(shared)
    column(:, 1) = [(1, 2), (3, 4), (5, 6)]
    call dsm%write(at, column, 8_int64, stat)
    call judge(shared)

    call dsm%put('shared', (field), stat=stat)
    call judge(shared)
    call dsm%write(at, (field), 8_int64, stat)
    call judge(shared)
    call dsm%write(at, [column], 8_int64, stat)
    call judge(shared)
  end subroutine

  subroutine judge(cells)
    real, intent(inout) :: cells(:)
    if (stat == FDSM_INVALID) then
      print '(a)', 'refused'
    else
      print '(a)', merge('right', 'wrong', stat == FDSM_OK .and. all(nint(cells) == [1, 2]))
    end if
    cells = 0
  end subroutine
end program
