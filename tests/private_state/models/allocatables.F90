! Waves in allocatables that are swapped, and drifters whose count changes. Arguments: a last step, and a file that
! ends it sooner.
#ifdef UNPROTECTED
#define PROTECTED(statement)
#else
#define PROTECTED(statement) statement
#endif
program allocatables
  PROTECTED(use fdsm)
  implicit none
  PROTECTED(type(fdsm_block) :: dsm)
  real(8), allocatable, target :: now(:), before(:), spare(:), drifters(:)
  integer, target :: count = 3
  integer(8) :: step = 0, last
  integer :: i, ends(1) = 0
  character(4096) :: argument
  logical :: exists
  call get_command_argument(1, argument)
  read (argument, *) last
  call get_command_argument(2, argument)
  allocate (now(500), before(500))
  now(:) = [(mod(i, 17), i=1, 500)]
  before(:) = now
  PROTECTED(call dsm%attach())
  PROTECTED(call dsm%protect('now', now))
  PROTECTED(call dsm%protect('before', before))
  PROTECTED(call dsm%protect('count', count))
  PROTECTED(call dsm%restore(step))
  allocate (drifters(count), source=0d0)
  PROTECTED(call dsm%protect('drifters', drifters))
  do while (step < last .and. ends(1) == 0)
    step = step + 1
    before(:) = 1.4d0 * now - before + 0.3d0 * (cshift(now, 1) + cshift(now, -1))
    call move_alloc(now, spare)
    call move_alloc(before, now)
    call move_alloc(spare, before)
    PROTECTED(call dsm%protect('now', now))
    PROTECTED(call dsm%protect('before', before))
    drifters = [sum(drifters), pack(now(:9), now(:9) > 5)]
    count = size(drifters)
    PROTECTED(call dsm%protect('drifters', drifters))
    inquire (file=argument, exist=exists)
    ends = merge(1, 0, exists)
    PROTECTED(call dsm%allreduce(ends))
    if (mod(step, 500_8) == 0) print '(a)', 'went on'
    flush (6)
    PROTECTED(call dsm%step(step))
  end do
  print '(a, i0, 2z17)', 'result ', step, sum(now * now), sum(drifters)
  PROTECTED(call dsm%detach())
end program
