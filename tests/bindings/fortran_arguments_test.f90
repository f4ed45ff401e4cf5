! The forms in which an array can come to a call. Runs as the two ranks of a job.
module argument_forms
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use fdsm
  implicit none
  type point
    real(real64) :: x
    complex(real64) :: wave
    integer :: count
    character(3) :: label
  end type
  type(fdsm_block) :: dsm
  integer(int64) :: at  ! Of this rank's scratch bytes.

contains

  subroutine pointers_to_components()
    type(point), target :: p(4), grid(3, 2)
    real(real64), pointer :: to_x(:)
    complex(real64), pointer :: to_waves(:)
    integer, pointer :: to_counts(:, :)
    character(3), pointer :: to_labels(:)
    p = point(-1, (1, 2), 7, achar(iachar('0') + dsm%rank)//'ab')
    grid = p(1)
    to_x => p%x
    to_waves => p%wave
    to_counts => grid%count
    to_labels => p%label
    call sum_pointers(to_x, to_waves, to_counts, to_labels)
    call expect(all(nint(p%x) == [-4, -2, -4, -2]), 'the sums of a component, and of its section')
    call dsm%broadcast(p%label, 1)
    call expect(all(nint(p%wave%im) == 4) .and. all(p%label == '1ab'), 'complex numbers and text')
    call expect(all(grid%count == 14), 'two dimensions')
    call expect(all(p%count == 7) .and. all(nint(grid%x) == -1), 'the other components stay')
  end subroutine

  subroutine sum_pointers(to_x, to_waves, to_counts, to_labels)
    real(real64), pointer, intent(in) :: to_x(:)
    complex(real64), pointer, intent(in) :: to_waves(:)
    integer, pointer, intent(in) :: to_counts(:, :)
    character(3), pointer, intent(in) :: to_labels(:)
    integer :: stat
    call dsm%allreduce(to_x)
    call dsm%allreduce(to_x(1::2))
    call dsm%allreduce(to_waves)
    call dsm%allreduce(to_counts)
    call dsm%broadcast(to_labels(2:), 1, stat)
    call expect(stat == FDSM_INVALID, 'a broadcast, which may be given other memory')
  end subroutine

  subroutine copies_through_pointer(field)
    integer, pointer, intent(in) :: field(:)
    integer, pointer :: shared(:)
    character(5) :: name
    integer :: refusals(3)
    name = 'copy'//achar(iachar('0') + dsm%rank)
    call dsm%array(name, shared, [3])
    field = [1, 2, 3]
    call dsm%put(name, (field))
    call expect(all(shared == field), 'a put through a pointer')
    shared = [4, 5, 6]
    call dsm%get(name, field)
    call expect(all(shared == field), 'a get through a pointer')
    call dsm%get(name, field(2:))
    call expect(all(field == [4, 4, 5]), 'a get of its section')
    call dsm%put(name, (field(2:)))
    call expect(all(shared == [4, 5, 6]), 'a put of its section')
    field = [7, 8, 9]
    call dsm%write(dsm%offset_of(shared(1)), (field(2:)), 8_int64)
    call expect(all(shared == [8, 9, 6]), 'a write of its section')
    call dsm%put(name, field(2:), stat=refusals(1))
    call dsm%write(dsm%offset_of(shared(1)), field(2:), 8_int64, refusals(2))
    call dsm%read(dsm%offset_of(shared(1)), field(2:), 4_int64, refusals(3))
    call expect(all(refusals == FDSM_INVALID), 'the calls that may be given other memory')
  end subroutine

  ! A store to the second column, which is in a read-only page, would end the program.
  subroutine read_stores_only_its_bytes()
    interface
      integer(c_int) function mprotect(address, bytes, protection) bind(c)
        import
        type(c_ptr), value :: address
        integer(c_size_t), value :: bytes
        integer(c_int), value :: protection
      end function
      type(c_ptr) function aligned_alloc(alignment, bytes) bind(c)
        import
        integer(c_size_t), value :: alignment, bytes
      end function
    end interface
    integer(c_int), parameter :: readable = 1, writable = 3
    integer, pointer :: t(:, :)
    integer(c_int) :: code
    call c_f_pointer(aligned_alloc(4096_c_size_t, 8192_c_size_t), t, [1024, 2])
    t = 0
    call dsm%write(at, [1, 2, 3], 12_int64)
    code = mprotect(c_loc(t(1, 2)), 4096_c_size_t, readable)
    call expect(code == 0, 'mprotect')
    call read_section(t)
    call expect(all(t(1:5, 1) == [1, 0, 2, 0, 3]) .and. sum(t) == 6, 'a read of a part of a section')
    code = mprotect(c_loc(t(1, 2)), 4096_c_size_t, writable)
    deallocate (t)
  end subroutine

  subroutine read_section(t)
    integer, intent(inout) :: t(1024, 2)
    call dsm%read(at, t(1:5:2, :), 9_int64)
  end subroutine

  subroutine any_type()
    type holder
      integer, allocatable :: cells(:, :)
      integer, pointer :: row(:)
    end type
    type(point), target :: p(4), q(2)
    integer(int64), parameter :: point_bytes = storage_size(p)/8
    type(holder) :: h
    integer, target :: a(4, 2)
    character(:), allocatable :: text
    character(3) :: lines(3)
    character(4) :: words(3)
    character(6) :: seen
    integer :: n, got(2)
    p = [(point(n, n, n, 'abc'), n=1, 4)]
    call dsm%write(at, p(4:1:-2), 2*point_bytes)
    call dsm%read(at, q, 2*point_bytes)
    call expect(all(q%count == [4, 2]), 'a section of a derived type')
    call dsm%write(at, p(3), point_bytes)
    call dsm%read(at, q(2), point_bytes)
    call expect(all(q%count == [4, 3]), 'a scalar of a derived type')
    call dsm%write(at, p%count, 8_int64)
    call dsm%read(at, q%count, 8_int64)
    call expect(all(q%count == [1, 2]) .and. all(nint(q%x) == [4, 3]), 'a component')

    a = reshape([(n, n=1, 8)], shape(a))
    allocate (h%cells, source=a)
    h%row => a(3, :)
    call dsm%write(at, h%cells, 32_int64)
    call holds([1, 2], 'an allocatable component')
    call dsm%write(at, h%cells(2, :), 8_int64)
    call holds([2, 6], 'its section')
    call dsm%write(at, h%row, 8_int64)
    call holds([3, 7], 'a pointer component')
    call dsm%write(at, a([4, 1], 1), 8_int64)
    call holds([4, 1], 'a vector subscript')
    call dsm%write(at, transpose(a), 8_int64)
    call holds([1, 5], 'a transpose')
    call dsm%write(at, 2*h%cells, 8_int64)
    call holds([2, 4], 'an expression')
    call dsm%write(at, pack(a, a > 5), 8_int64)
    call holds([6, 7], 'the result of an intrinsic function')
    call dsm%write(at, reshape(h%cells(3:, :), [4]), 8_int64)
    call holds([3, 4], 'that of another')
    call dsm%write(at, squares(2), 8_int64)
    call holds([1, 4], 'that of a function')
    call write_assumed_size(a(:, 2))
    call holds([5, 6], 'an assumed size')
    call write_assumed_shape(a(4, :))
    call holds([4, 8], 'an assumed shape')
    call dsm%write(at, a(2:1, 1), 0_int64)

    text = 'abcdef'
    call dsm%write(at, text, 6_int64)
    call spells('abcdef')
    lines = ['ghi', 'jkl', 'mno']
    call dsm%write(at, lines, 6_int64)
    call spells('ghijkl')
    call dsm%write(at, lines(1:3:2), 6_int64)
    call spells('ghimno')
    words = ['1234', '5678', '90ab']
    call dsm%write(at, words(:)(2:3), 6_int64)
    call spells('23670a')
  contains
    subroutine holds(wanted, what)
      integer, intent(in) :: wanted(2)
      character(*), intent(in) :: what
      call dsm%read(at, got, 8_int64)
      call expect(all(got == wanted), what)
    end subroutine

    subroutine spells(wanted)
      character(6), intent(in) :: wanted
      call dsm%read(at, seen, 6_int64)
      call expect(seen == wanted, wanted)
    end subroutine
  end subroutine

  subroutine polymorphic()
    type base
      integer :: first
    end type
    type, extends(base) :: extended
      integer :: second
    end type
    class(base), allocatable :: pairs(:)
    class(*), allocatable :: anything(:)
    integer :: got(4), stat
    allocate (pairs, source=[extended(1, 2), extended(3, 4)])
    call dsm%write(at, pairs, 16_int64)
    call dsm%read(at, got, 16_int64)
    call expect(all(got == [1, 2, 3, 4]), 'a polymorphic array')
    call dsm%write(at, pairs, 8_int64, stat)
    call dsm%read(at, got, 16_int64)
    call expect(all(got == [1, 2, 3, 4]) .and. any(stat == [FDSM_OK, FDSM_INVALID]), 'a part of it is right or refused')
    call dsm%read(at, got(::2), 12_int64, stat)
    call expect(stat == FDSM_INVALID, 'a section that is too short')
    call dsm%write(at, pairs(2:1:-1), 16_int64, stat)
    call dsm%read(at, got, 16_int64)
    call expect(all(got == merge([3, 4, 1, 2], [1, 2, 3, 4], stat == FDSM_OK)), 'its section is right or refused')
    allocate (anything, source=[5, 6, 7, 8])
    call dsm%write(at, anything, 16_int64)
    call dsm%read(at, got, 16_int64)
    call expect(all(got == [5, 6, 7, 8]), 'an array of any class')
    call dsm%write(at, anything(::2), 8_int64, stat)
    call dsm%read(at, got, 16_int64)
    call expect(got(2) == merge(7, 6, stat == FDSM_OK), 'its section is right or refused')
  end subroutine

  subroutine transposed_components()
    type(point) :: grid(2, 2), back(2, 2)
    integer, pointer :: shared(:, :) => null()
    character(7) :: name
    integer :: n, stat
    name = 'turned'//achar(iachar('0') + dsm%rank)
    call dsm%array(name, shared, [2, 2])
    grid = reshape([(point(n, n, n, 'abc'), n=1, 4)], [2, 2])
    shared = 0
    call dsm%put(name, transpose(grid%count), stat=stat)
    call expect(right_or_refused(), 'a put of the transpose of a component')
    shared = 0
    call dsm%write(dsm%offset_of(shared(1, 1)), transpose(grid%count), 16_int64, stat)
    call expect(right_or_refused(), 'a write of it')
    shared = 0
    call dsm%put(name, (transpose(grid%count)), stat=stat)
    call expect(stat == FDSM_OK .and. right_or_refused(), 'a put of it in parentheses')
    shared = 0
    call dsm%write(dsm%offset_of(shared(1, 1)), (transpose(grid%count)), 16_int64, stat)
    call expect(stat == FDSM_OK .and. right_or_refused(), 'a write of it in parentheses')
    call dsm%write(at, transpose(grid(:, 1:1)%count), 8_int64, stat)
    call expect(stat == FDSM_INVALID, 'a write of one column of it')
    call dsm%write(at, transpose(grid(1:1, 1:1)%count), 4_int64, stat)
    call expect(stat == FDSM_INVALID, 'a write of one element of it')
    call dsm%write(at, grid(1:1, :), storage_size(grid, int64)/8)
    call dsm%write(at, transpose(grid), storage_size(grid, int64)/2)
    call dsm%read(at, back, storage_size(grid, int64)/2)
    call expect(all([back%count] == [1, 3, 2, 4]), 'the transpose of whole elements')
  contains
    logical function right_or_refused()
      right_or_refused = all([shared] == merge([1, 3, 2, 4], 0, stat == FDSM_OK))
    end function
  end subroutine

  ! `last` is 1, which the compiler is not to know.
  subroutine empty_sections(last)
    integer, intent(in) :: last
    integer, pointer :: shared(:, :) => null()
    type(point) :: p(2)
    integer :: a(4, 4)
    call dsm%array('empty', shared, [4, 4])
    a = dsm%rank + 1
    call dsm%allreduce(a(3:last, 3:last))
    call dsm%broadcast(a(3:last, 3:last))
    call dsm%allreduce(a(:, 4:last))
    call dsm%allreduce(p(2:1)%count)
    call dsm%put('empty', a(3:last, :))
    call dsm%get('empty', a(:, 4:last))
    call dsm%allreduce(a(2:3, 3:last))
    call dsm%broadcast(a(2:3, 3:last))
    call dsm%put('empty', a(2:3, 3:last))
    call dsm%get('empty', a(2:3, 3:last))
    call dsm%broadcast(a(1, 3:last))
    call sum_nothing(a(:, 1), last)
    call expect(all(a == dsm%rank + 1) .and. all(shared == 0), 'empty sections')
    call sum_assumed_size(a)
    call sum_assumed_columns(a, 2)
  end subroutine

  subroutine sum_nothing(values, last)
    integer, intent(inout) :: values(:)
    integer, intent(in) :: last
    call dsm%allreduce(values(3:last))
  end subroutine

  subroutine sum_assumed_columns(values, rows)
    integer, intent(in) :: rows
    integer, intent(inout) :: values(-1:rows, 1, 5:*)
    call sum_any_rank(values)
  end subroutine

  subroutine sum_assumed_size(values)
    integer, intent(inout) :: values(0:*)
    call sum_any_rank(values)
  end subroutine

  subroutine sum_any_rank(values)
    integer, contiguous, intent(inout) :: values(..)
    integer :: stat
    call dsm%allreduce(values, stat=stat)
    call expect(stat == FDSM_INVALID, 'an assumed size is not taken for empty')
  end subroutine

  function squares(count)
    integer, intent(in) :: count
    integer, allocatable :: squares(:)
    integer :: n
    squares = [(n*n, n=1, count)]
  end function

  subroutine write_assumed_size(values)
    integer, intent(in) :: values(2, *)
    call dsm%write(at, values, 8_int64)
  end subroutine

  subroutine write_assumed_shape(values)
    integer, intent(in) :: values(0:)
    call dsm%write(at, values, 8_int64)
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
  end subroutine
end module

program fortran_arguments_test
  use argument_forms
  implicit none
  integer(int8), pointer :: scratch(:, :)
  type(point), target :: points(3)
  integer, pointer :: counts(:)

  call dsm%attach()
  call dsm%array('scratch', scratch, [256, 2])
  at = dsm%offset_of(scratch(1, dsm%rank + 1))
  call pointers_to_components()
  counts => points%count
  call copies_through_pointer(counts)
  call read_stores_only_its_bytes()
  call any_type()
  call polymorphic()
  call transposed_components()
  call empty_sections(1)
  call dsm%detach()
end program
