! Rank 0 comes to its step while its message is still on the way.
program buffered_send
  use mpi_f08
  use fdsm
  implicit none
  integer, parameter :: n = 2**17
  real(8), save :: strip(n) = 0, room(8 * n)
  type(fdsm_block) :: dsm
  integer(8) :: step
  call MPI_Init()
  call MPI_Buffer_attach(room, 8 * size(room))
  call dsm%attach()
  call dsm%restore(step)
  do step = 1, 3
    if (dsm%rank == 0) call MPI_Bsend(strip, n, MPI_DOUBLE_PRECISION, 1, 0, MPI_COMM_WORLD)
    if (dsm%rank == 1) call MPI_Recv(strip, n, MPI_DOUBLE_PRECISION, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call dsm%step(step)
  end do
  call dsm%detach()
  call MPI_Finalize()
end program
