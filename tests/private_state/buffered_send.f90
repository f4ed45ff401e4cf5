! Rank 0 comes to a step or a refresh while its message is still on the way. Then messages into the block are pending at checkpoints.
program buffered_send
  use mpi_f08
  use fdsm
  implicit none
  integer, parameter :: n = 2**17
  real(8), save :: strip(n) = 0, room(8 * n)
  type(fdsm_block) :: dsm
  type(fdsm_tile) :: tile
  real(8), pointer :: cells(:)
  integer(8) :: step
  real(8), allocatable, target :: ballast(:)
  real(8), pointer, asynchronous :: fields(:, :)
  type(MPI_Request) :: both(2)
  real(8), save, asynchronous :: sent(4 * n) = 1
  call MPI_Init()
  call MPI_Buffer_attach(room, 8 * size(room))
  call dsm%attach()
  call dsm%restore(step)
  call dsm%tile('cells', cells, tile, [8], halo=[1])
  call tile%refresh()
  do step = 1, 3
    if (dsm%rank == 0) call MPI_Bsend(strip, n, MPI_DOUBLE_PRECISION, 1, 0, MPI_COMM_WORLD)
    if (dsm%rank == 1) call MPI_Recv(strip, n, MPI_DOUBLE_PRECISION, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call dsm%step(step)
  end do
  if (dsm%rank == 0) call MPI_Bsend(strip, n, MPI_DOUBLE_PRECISION, 1, 0, MPI_COMM_WORLD)
  if (dsm%rank == 1) call MPI_Recv(strip, n, MPI_DOUBLE_PRECISION, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  call tile%refresh()
  ! Rank 1 takes long over its copies, so rank 0 waits for it while nobody can store.
  allocate (ballast(dsm%rank * 48 * n), source=1.0_8)
  call dsm%protect('ballast', ballast)
  call dsm%array('fields', fields, [4 * n, 2])
  do step = 4, 9
    call MPI_Irecv(fields(1, dsm%rank + 1), 4 * n, MPI_DOUBLE_PRECISION, 1 - dsm%rank, 0, MPI_COMM_WORLD, both(1))
    call MPI_Isend(sent, 4 * n, MPI_DOUBLE_PRECISION, 1 - dsm%rank, 0, MPI_COMM_WORLD, both(2))
    call dsm%checkpoint(step)
    call MPI_Waitall(2, both, MPI_STATUSES_IGNORE)
  end do
  call dsm%detach()
  call MPI_Finalize()
end program
