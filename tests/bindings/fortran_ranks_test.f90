! Runs as the four ranks of a job.
program fortran_ranks_test
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type(fdsm_block) :: dsm

  call dsm%attach()
  call collectives()
  call layouts()
  call root_is_only_read()
  call tiles()
  call overlap()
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

  subroutine layouts()
    integer, target :: a(0:3, 0:3)
    integer, pointer :: shared(:, :)
    character(3) :: words(4)
    integer :: stat
    a = 1
    associate (inner => a(1:2, 1:2))
      call dsm%allreduce(inner)
      call expect(all(inner == 4) .and. sum(a) == 28, 'a sum of an associated section')
      inner = dsm%rank
      call dsm%broadcast(inner(2, :), 3)
      call dsm%broadcast(inner, 2)
      call expect(all(inner(1, :) == 2) .and. all(inner(2, :) == 3) .and. sum(a) == 22, 'its broadcast')

      call dsm%array('layouts', shared, [2, 2])
      call dsm%put('layouts', inner)
      call expect(all(shared == inner), 'its put')
      call dsm%write(dsm%offset_of(shared(1, 1)), inner, 16_int64, stat)
      call expect(all(shared == inner) .and. any(stat == [FDSM_OK, FDSM_INVALID]), 'its write is right or refused')
      inner = 0
      call dsm%get('layouts', inner)
      call expect(all(inner == shared) .and. sum(a) == 22, 'its get')
      inner = 0
      call dsm%read(dsm%offset_of(shared(1, 1)), inner, 16_int64, stat)
      call expect(merge(all(inner == shared) .and. sum(a) == 22, sum(a) == 12, stat == FDSM_OK), 'its read too')
    end associate
    call dsm%read(dsm%offset_of(shared(1, 1)), a(1:2, 1:2), 16_int64)
    call expect(all(a(1:2, 1:2) == shared) .and. sum(a) == 22, 'a read into the section itself')

    a = 1
    call sum_selected(a(0:3:3, 1))
    call expect(all(a(0:3:3, 1) == 4) .and. sum(a) == 22, 'a sum inside select rank')
    a(:, 0) = merge([1, 2, 3, 4], 0, dsm%rank == 0)
    if (dsm%rank == 0) call dsm%broadcast(a(3:0:-1, 0))
    if (dsm%rank /= 0) call dsm%broadcast(a(:, 0))
    call expect(dsm%rank == 0 .or. all(a(:, 0) == [4, 3, 2, 1]), 'a section that runs backwards')
    words = achar(iachar('0') + dsm%rank)//'ab'
    associate (odd => words(1:4:2))
      call dsm%broadcast(odd, 1)
    end associate
    call expect(words(3) == '1ab' .and. words(2) == achar(iachar('0') + dsm%rank)//'ab', 'every other word')
  end subroutine

  subroutine sum_selected(values)
    integer, intent(inout) :: values(..)
    select rank (values)
    rank (1)
      call dsm%allreduce(values)
    end select
  end subroutine

  ! A store to the root's data, which are read-only zeros, would end the program.
  subroutine root_is_only_read()
    use, intrinsic :: iso_c_binding
    interface
      type(c_ptr) function mmap(address, bytes, protection, flags, file, offset) bind(c)
        import
        integer(c_size_t), value :: address, bytes, offset
        integer(c_int), value :: protection, flags, file
      end function
    end interface
    integer(c_int), parameter :: readable = 1, private_zeros = 34
    integer, pointer :: t(:, :)
    integer :: row(32)
    call c_f_pointer(mmap(0_c_size_t, 4096_c_size_t, readable, private_zeros, -1, 0_c_size_t), t, [32, 32])
    row = 1
    if (dsm%rank == 0) call dsm%broadcast(t(1, :))
    if (dsm%rank /= 0) call dsm%broadcast(row)
    call expect(dsm%rank == 0 .or. all(row == 0), 'a broadcast of a row with a stride')
  end subroutine

  subroutine tiles()
    type(fdsm_tile) :: tile
    integer, pointer :: t(:, :, :) => null()
    integer :: x, y, cell, box(3, 1, 2), stat
    call dsm%tile('t', t, tile, [9, 6, 2], halo=[1, 1, 0], parts=[3, 1, 1], stat=stat)
    call expect(stat == FDSM_INVALID .and. .not. associated(t), 'three parts do not suit four ranks')
    call dsm%tile('t', t, tile, [9, 6, 2], halo=[2, 1, 0], parts=[2, FDSM_SPLIT, 1], periodic=[.true., .true., .false.])
    call expect(all(tile%parts == [2, 2, 1]), 'the parts')
    call expect(all(lbound(t) == tile%first - [2, 1, 0]) .and. all(ubound(t) == tile%last + [2, 1, 0]), 'the bounds')
    do concurrent(x=tile%first(1):tile%last(1), y=tile%first(2):tile%last(2))
      t(x, y, :) = [100, 200] + 10*y + x
    end do
    call tile%refresh()
    do y = lbound(t, 2), ubound(t, 2)
      do x = lbound(t, 1), ubound(t, 1)
        call expect(t(x, y, 2) == 200 + 10*(modulo(y - 1, 6) + 1) + modulo(x - 1, 9) + 1, 'halos and corners wrap')
      end do
    end do
    call dsm%barrier()
    if (dsm%rank == 3) call dsm%put('t', -1, [5, 2, 1])
    call dsm%barrier()
    call dsm%get('t', box, [4, 2, 1])
    call expect(all(pack(box, .true.) == [124, -1, 126, 224, 225, 226]), 'a box across two tiles')
    call dsm%get('t', cell, [9, 6, 2])
    call expect(cell == 269, 'one cell')
    call dsm%tile('t', t, tile, [9, 6, 2], stat=stat)
    call expect(stat == FDSM_INVALID, 'another cut while the tile is held')
    call dsm%release('t')
    call dsm%tile('t', t, tile, [9, 6, 2], parts=[4, 1, 1])
    call expect(t(tile%first(1), 6, 2) == 260 + tile%first(1), 'another cut after the release')
  end subroutine

  subroutine overlap()
    integer, pointer :: marks(:)
    integer(int64) :: step
    call dsm%restore(step)
    call dsm%array('marks', marks, [4])
    marks(dsm%rank + 1) = 1
    call dsm%checkpoint_start(2_int64**33)
    marks(dsm%rank + 1) = 2
    call dsm%checkpoint_wait()
    call dsm%restore(step)
    call expect(step == 2_int64**33 .and. all(marks == 1), 'a checkpoint that is started leaves out later stores')
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
  end subroutine
end program
