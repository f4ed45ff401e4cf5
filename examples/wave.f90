! A wave on a membrane, updated in place. Each rank takes a band of columns.
!
!   fdsm run -n 4 -- example-wave 100
program wave
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  integer, parameter :: nx = 512, ny = 64
  type(fdsm_block) :: dsm
  real(real64), pointer, contiguous :: height(:, :), speed(:, :)
  integer(int64) :: step, steps = 100
  integer :: first, last
  logical :: due
  character(20) :: argument

  call get_command_argument(1, argument)
  if (argument /= '') read (argument, *) steps

  call dsm%attach()
  call dsm%array('height', height, [nx, ny])
  call dsm%array('speed', speed, [nx, ny])
  first = 2 + (ny - 2)*dsm%rank/dsm%ranks
  last = 1 + (ny - 2)*(dsm%rank + 1)/dsm%ranks

  call dsm%restore(step)
  if (dsm%rank == 0) call say('starting at step')
  if (step == 0 .and. dsm%rank == 0) height(nx/2, ny/2) = 1
  call dsm%barrier()
  do while (step < steps)
    associate (h => height(2:nx - 1, first:last), v => speed(2:nx - 1, first:last))
      v = v + 0.25_real64*((height(1:nx - 2, first:last) + height(3:nx, first:last)) + &
                           (height(2:nx - 1, first - 1:last - 1) + height(2:nx - 1, first + 1:last + 1))) - h
      call dsm%barrier()
      h = h + v
    end associate
    step = step + 1
    call dsm%barrier()
    call dsm%checkpoint_due(step, due)
    if (dsm%rank == 0 .and. due) call say('saving step')
    call dsm%step(step)
  end do
  if (dsm%rank == 0) print '(a, es23.16)', 'highest crest ', maxval(height)
  call dsm%detach()

contains

  subroutine say(words)
    character(*), intent(in) :: words
    print '(a, 1x, i0)', words, step
    flush (output_unit)
  end subroutine
end program
