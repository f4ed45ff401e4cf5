! Protects variables of several kinds, and appends to a unit that it opened before the restore. Its first attempt dies
! at step 7.
program protected
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use fdsm
  implicit none
  type :: particle
    real(real64) :: x = 0
    integer :: hits = 0
  end type
  interface
    subroutine raise(signal) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: signal
    end subroutine
  end interface
  type(fdsm_block) :: dsm
  integer :: a(3), b
  common /counts/ a, b
  real(real64), allocatable :: field(:, :), empty(:)
  type(particle) :: one, many(5)
  character(10) :: letters
  character(4096) :: path
  integer :: total, log, stat
  integer, target :: sums(2)
  integer(int64) :: step, first

  call get_command_argument(1, path)
  call dsm%attach()
  allocate (field(-1:700, 0:dsm%rank), empty(0), source=0.0_real64)
  a = 0; b = 0; total = 0; letters = ''
  call dsm%protect('gaps', field(::2, :), stat=stat)
  if (stat /= FDSM_INVALID) error stop 'a section with gaps was accepted'
  call dsm%protect('counts', a, 16)
  call dsm%protect('field', field)
  call dsm%protect('empty', empty)
  call dsm%protect('one', one)
  call dsm%protect('many', many(1), bytes=size(many, kind=int64) * storage_size(many) / 8)
  call dsm%protect('letters', letters)
  if (dsm%rank == 0) then
    open (newunit=log, file=path, position='append')
    call dsm%keep_file(path)
    write (log, '(a)') 'heading'
  end if
  call dsm%protect_later('total')
  call dsm%protect_later('sums')
  call dsm%restore(first)
  sums = -1
  if (mod(first, 3_int64) /= 0) call dsm%protect('sums', sums)
  call dsm%protect('total', total)
  do step = first + 1, 10
    if (mod(step, 3_int64) == 1) then
      sums = 0
      call dsm%protect_new('sums', sums)
    end if
    sums = sums + 1
    if (any(sums /= mod(step - 1, 3_int64) + 1)) error stop 'WRONG sums'
    a = a + 1; b = b + 1; total = total + 1; field = field + 1
    one%hits = one%hits + 1; many%hits = many%hits + 1
    letters(step:step) = 'x'
    if (dsm%rank == 0) write (log, '(i0)') step
    if (step == 5) call dsm%checkpoint(step)
    if (step == 7 .and. first == 0 .and. dsm%rank == 0) then
      flush (log)
      call raise(9)
    end if
    call dsm%barrier()
  end do
  if (any([a, b, total, one%hits, many%hits, nint(field)] /= 10) .or. letters /= repeat('x', 10)) error stop 'WRONG'
  print '(a, i0)', 'began at ', first
  call dsm%unprotect('field')
  deallocate (field, empty)
  call dsm%detach()
end program
