! Runs as the four ranks of a job.
program fortran_ranks_test
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type(fdsm_block) :: dsm

  call dsm%attach()
  call collectives()
  call dsm%detach()

contains

  subroutine collectives()
    real(real64) :: total
    integer :: table(3, 2), stat
    complex(real32) :: wave
    character(6) :: names(2)
    logical :: done
    total = dsm%rank + 1
    call dsm%allreduce(total)
    call expect(nint(total) == 10, 'a sum')
    table = dsm%rank
    call dsm%allreduce(table(2, :), FDSM_MAX)
    call expect(all(table(2, :) == 3) .and. all(table(1:3:2, :) == dsm%rank), 'the maxima of a row with a stride')
    wave = cmplx(1, dsm%rank, real32)
    call dsm%allreduce(wave, FDSM_MIN, stat)
    call expect(stat == FDSM_INVALID, 'complex numbers have no minimum')
    call dsm%allreduce(wave)
    call expect(nint(wave%re) == 4 .and. nint(wave%im) == 6, 'a complex sum')
    names = ['rank '//achar(iachar('0') + dsm%rank), 'last '//achar(iachar('0') + dsm%rank)]
    call dsm%broadcast(names, root=2)
    call expect(names(1) == 'rank 2' .and. names(2) == 'last 2', 'a broadcast of text')
    done = dsm%rank == 0
    call dsm%broadcast(done)
    call expect(done, 'a broadcast from rank 0')
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
  end subroutine
end program
