! Runs as the one rank of a job.
program fortran_test
  use, intrinsic :: iso_fortran_env
  use fdsm
  use fdsm_c, only: fdsm_array_t, fdsm_array_find, FDSM_FLOAT32
  implicit none
  type(fdsm_block) :: dsm, nobody
  type(fdsm_array_t) :: entry
  real(real32), pointer :: ice(:, :, :), again(:, :, :), flat(:) => null()
  complex(real64), pointer :: deep(:, :, :, :, :, :, :)
  integer(int64), pointer :: word => null()
  integer(int64) :: offset, before, step
  real(real32) :: row(5)
  integer :: stat

  call nobody%attach('no such socket', stat)
  call expect(stat /= FDSM_OK .and. index(fdsm_message(), 'no such socket') > 0, 'a missing socket is named')
  call dsm%attach()
  call expect(dsm%ranks == 1 .and. dsm%size == 16*2**20, 'ranks and size')

  call dsm%array('ice   ', ice, [5, 3, 2])
  ice(4, 3, 2) = 7
  call dsm%array('ice', again)
  call expect(associated(again, ice) .and. all(shape(again) == [5, 3, 2]), 'an array is found by its name')
  stat = fdsm_array_find(dsm%handle, 'ice'//achar(0), entry)
  call expect(entry%type == FDSM_FLOAT32 .and. all(entry%shape(:3) == [2, 3, 5]), 'C sees the extents reversed')
  call dsm%read(dsm%offset_of(ice(1, 3, 2)), row, 20_int64)
  call expect(all(nint(row) == [0, 0, 0, 7, 0]), 'a read sees a store')
  call dsm%write(entry%offset, row(5:1:-1), 20_int64)
  call expect(nint(ice(2, 1, 1)) == 7, 'a load sees a write')
  call dsm%array('deep', deep, [1, 2, 1, 2, 1, 2, 3])
  call expect(size(deep) == 24, 'seven dimensions')

  call dsm%array('ice', flat, stat=stat)
  call expect(stat == FDSM_INVALID .and. index(fdsm_message(), 'float32[2, 3, 5]') > 0, 'another rank is refused')
  call dsm%array('salt', flat, stat=stat)
  call expect(stat == FDSM_NOT_FOUND .and. .not. associated(flat), 'a missing array is not made')
  call dsm%unlock(3, stat)
  call expect(stat == FDSM_INVALID, 'a free lock cannot be unlocked')

  call dsm%array('word', word)
  offset = dsm%offset_of(word)
  call dsm%lock(3)
  word = 5
  call dsm%unlock(3)
  call dsm%checkpoint(2_int64**40)
  call dsm%fetch_add(offset, -2_int64, before)
  call dsm%compare_swap(offset, 3_int64, 9_int64, before)
  call dsm%wait_at_least(offset, 9_int64)
  call dsm%set_timeout(5000)
  call dsm%wait_at_least(offset, -1_int64)
  call dsm%set_timeout(0)
  call expect(before == 3 .and. word == 9, 'atomics')
  call dsm%restore(step)
  call expect(step == 2_int64**40 .and. word == 5, 'a restore')
  call dsm%detach()

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
  end subroutine
end program
