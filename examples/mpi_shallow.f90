! An MPI model as it is, with its state in a COMMON block and an allocatable array: waves in shallow water, stirred by
! a random wind. It has gained only the nine lines that end in "! added", and survives the loss of a host.
!
!   fdsm cluster up -n 5 --dir c
!   fdsm join --dir c --launcher "mpirun -n 4" -- example-mpi-shallow 20000 shallow.log
program shallow
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use fdsm  ! added
  implicit none
  type(fdsm_block) :: dsm  ! added
  integer, parameter :: columns = 512, height = 1, east = 2, north = 3
  real(real64) :: wind(columns), work
  integer(int64) :: seed
  common /forcing/ wind, work, seed
  real(real64), allocatable, target :: water(:, :, :)
  integer(int64) :: step, last
  integer :: rank, ranks, rows, log
  character(4096) :: word, log_name

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  if (command_argument_count() < 2) error stop 'usage: example-mpi-shallow STEPS LOG [ROWS_A_RANK]'
  call get_command_argument(1, word)
  read (word, *) last
  call get_command_argument(2, log_name)
  rows = 256
  call get_command_argument(3, word)
  if (word /= '') read (word, *) rows

  allocate (water(columns, 0:rows + 1, 3), source=0.0_real64)
  wind = 0
  work = 0
  seed = 1 + rank
  step = 0

  call dsm%attach()  ! added
  call dsm%protect('forcing', wind, bytes=8 * (columns + 2))  ! added
  call dsm%protect('water', water)  ! added
  if (rank == 0) call dsm%keep_file(log_name)  ! added
  call dsm%restore(step)  ! added

  if (rank == 0) open (newunit=log, file=log_name, position='append')
  do while (step < last)
    call blow()
    call advance(water(:, :, height), water(:, :, east), water(:, :, north))
    step = step + 1
    if (mod(step, 100_int64) == 0) call report()
    call dsm%step(step)  ! added
  end do
  call dsm%detach()  ! added
  call MPI_Finalize()

contains

  subroutine blow()
    integer :: i
    do i = 1, columns
      seed = mod(48271 * seed, 2147483647_int64)
      wind(i) = 0.99_real64 * wind(i) + 1e-3_real64 * (real(seed, real64) / 2147483647 - 0.5_real64)
    end do
  end subroutine

  subroutine advance(h, u, v)
    real(real64), dimension(columns, 0:rows + 1), intent(inout) :: h, u, v
    real(real64), parameter :: dt = 0.3_real64, drag = 0.999_real64
    integer :: j
    call shift(h(:, 1), h(:, rows + 1), -1)
    do j = 1, rows
      u(:, j) = drag * u(:, j) - dt * (cshift(h(:, j), 1) - h(:, j)) + dt * wind
      v(:, j) = drag * v(:, j) - dt * (h(:, j + 1) - h(:, j))
    end do
    work = work + dt * dot_product(wind, u(:, 1))
    call shift(v(:, rows), v(:, 0), 1)
    do j = 1, rows
      h(:, j) = h(:, j) - dt * (u(:, j) - cshift(u(:, j), -1) + v(:, j) - v(:, j - 1))
    end do
  end subroutine

  subroutine shift(edge, halo, by)
    real(real64), intent(in) :: edge(columns)
    real(real64), intent(out) :: halo(columns)
    integer, intent(in) :: by
    call MPI_Sendrecv(edge, columns, MPI_DOUBLE_PRECISION, modulo(rank + by, ranks), 0, &
                      halo, columns, MPI_DOUBLE_PRECISION, modulo(rank - by, ranks), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  subroutine report()
    real(real64) :: own(2), each(2, ranks)
    own = [sum(water(:, 1:rows, :)**2) / 2, work]
    call MPI_Gather(own, 2, MPI_DOUBLE_PRECISION, each, 2, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD)
    if (rank == 0) write (log, '(a, i0, 2(a, es23.16))') 'step ', step, ' energy', sum(each(1, :)), ' work', sum(each(2, :))
  end subroutine
end program
