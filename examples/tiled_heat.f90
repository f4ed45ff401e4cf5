! Heat spreads from the hot top edge of a plate that is cut in two directions.
! Usage: tiled_heat [ROWS COLUMNS STEPS STEPS_A_CHECKPOINT]
! Without the last, fdsm chooses the steps for checkpoints.
program tiled_heat
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type(fdsm_block) :: dsm
  type(fdsm_tile) :: tile
  real(real64), pointer, contiguous :: plate(:, :)
  real(real64), allocatable :: next(:, :)
  integer :: given(4) = [64, 500, 400, 0], i, x, y
  integer(int64) :: step, heat, began, ended, rate
  character(20) :: word

  do i = 1, min(4, command_argument_count())
    call get_command_argument(i, word)
    read (word, *) given(i)
  end do

  call dsm%attach()
  call dsm%restore(step)
  call dsm%tile('plate', plate, tile, [given(2), given(1)], halo=[1, 1], corners=.false.)
  if (dsm%rank == 0) write (error_unit, '(*(g0))') 'starting at step ', step, ' on ', tile%parts(2), ' x ', &
    tile%parts(1), ' tiles'

  associate (west => tile%first(1), east => tile%last(1), top => tile%first(2), bottom => tile%last(2), &
             steps => given(3), every => given(4))
    allocate (next(west:east, top:bottom))
    ! The halos beyond the plate are its fixed edges.
    if (top == 1) plate(west:east, 0) = 100

    call system_clock(began, rate)
    do while (step < steps)
      call tile%refresh()
      do y = top, bottom
        do x = west, east
          next(x, y) = (((plate(x, y - 1) + plate(x, y + 1)) + plate(x - 1, y)) + plate(x + 1, y))/4
        end do
      end do
      plate(west:east, top:bottom) = next
      step = step + 1
      if (command_argument_count() < 4) call dsm%step(step)
      if (every == 0) cycle
      if (mod(step, int(every, int64)) /= 0) cycle
      call dsm%checkpoint(step)
      if (dsm%rank == 0) write (error_unit, '(*(g0))') 'saved step ', step
      flush (error_unit)
    end do

    ! In whole millionths of a degree, so that it does not depend on the number of ranks.
    heat = sum(int(plate(west:east, top:bottom)*1e6_real64, int64))
  end associate
  call dsm%allreduce(heat)
  call system_clock(ended)
  if (dsm%rank == 0) print '(a, i0, a, f0.4)', 'heat=', heat, ' seconds=', real(ended - began, real64)/real(rate, real64)
  deallocate (next)
  call dsm%detach()
end program
