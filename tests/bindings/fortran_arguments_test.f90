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

  subroutine components()
    type(point), target :: p(4), grid(3, 2)
    class(point), allocatable :: any_points(:)
    class(*), allocatable :: anything(:)
    complex :: waves(3)
    character(4) :: words(3)
    real(real64), pointer :: to_x(:)
    real(real64) :: copy(4)
    integer :: stat
    p = point(-1, (1, 2), 7, achar(iachar('0') + dsm%rank)//'ab')
    grid = p(1)
    waves = (1, 2)
    words = 'abcd'
    allocate (any_points, source=p)
    allocate (anything, source=[1_int64, 2_int64])
    to_x => p%x
    call dsm%broadcast(p%count, 1, stat)
    call refused('a broadcast of a component')
    call dsm%broadcast(p(2:2)%count, 1, stat)
    call refused('that of one element')
    call dsm%broadcast(grid%wave, 1, stat)
    call refused('that of two dimensions')
    call dsm%broadcast(any_points%count, 1, stat)
    call refused('that of a polymorphic array')
    call dsm%broadcast(waves%re, 1, stat)
    call refused('that of real parts')
    call dsm%broadcast(to_x, 1, stat)
    call refused('that through a pointer')
    call dsm%broadcast(to_x(2:), 1, stat)
    call refused('that of its section')
    associate (named => p%count)
      call dsm%broadcast(named, 1, stat)
    end associate
    call refused('that of an associated component')
    call dsm%broadcast(p%label, 1, stat)
    call refused('that of a component of text')
    call dsm%broadcast(words(:) (2:3), 1, stat)
    call refused('that of substrings')
    call dsm%read(at, p%count, 4_int64, stat)
    call refused('a read into a component')
    call dsm%read(at, p, 4_int64, stat)
    call refused('a read into an array of a derived type')
    call dsm%read(at, anything, 4_int64, stat)
    call refused('a read into an array of any class')

    copy = p%x
    call dsm%allreduce(copy)
    call dsm%allreduce(p(2)%wave)
    call dsm%allreduce(waves(2)%im)
    call dsm%broadcast(p(3)%label, 1)
    call expect(all(nint(copy) == -2) .and. all(nint(p%wave%im) == [2, 4, 2, 2]), 'a copy, and one component')
    call expect(all(nint(waves%im) == [2, 4, 2]) .and. all(nint(waves%re) == 1), 'one imaginary part')
    call expect(p(3)%label == '1ab' .and. p(4)%label == p(1)%label, 'one label')
  contains
    subroutine refused(what)
      character(*), intent(in) :: what
      call expect(stat == FDSM_INVALID .and. all(p%count == 7) .and. all(nint(p%x) == -1), what)
      call expect(index(fdsm_message(), 'p%x') > 0, 'the cause of '//what)
    end subroutine
  end subroutine

  ! A call that stores all of its array can have the compiler's copy.
  subroutine whole_components()
    type(point), target :: p(4), grid(3, 2)
    class(point), allocatable :: any_points(:)
    complex :: waves(3)
    real(real64), pointer :: to_x(:)
    integer, pointer :: shared(:) => null()
    p = point(-1, (1, 2), 7, 'abc')
    grid = p(1)
    waves = (1, 2)
    allocate (any_points, source=p)
    to_x => p%x
    call dsm%allreduce(p%count)
    call dsm%allreduce(p(2:2)%count)
    associate (named => p%count)
      call dsm%allreduce(named)
    end associate
    call expect(all(p%count == [28, 56, 28, 28]), 'sums of a component')
    call dsm%allreduce(to_x)
    call dsm%allreduce(to_x(2:))
    call expect(all(nint(p%x) == [-2, -4, -4, -4]), 'sums through a pointer')
    call dsm%allreduce(grid%wave)
    call dsm%allreduce(any_points%count)
    call dsm%allreduce(waves%re)
    call expect(all(nint(grid%wave%im) == 4) .and. all(grid%count == 7), 'that of two dimensions')
    call expect(all(any_points%count == 14) .and. all(nint(any_points%x) == -1), 'that of a polymorphic array')
    call expect(all(nint(waves%re) == 2) .and. all(nint(waves%im) == 2), 'that of real parts')
    call dsm%array('whole'//achar(iachar('0') + dsm%rank), shared, [4])
    shared = [1, 2, 3, 4]
    call dsm%get('whole'//achar(iachar('0') + dsm%rank), p%count)
    call expect(all(p%count == shared) .and. all(p%label == 'abc') .and. all(nint(p%wave%im) == 2), 'a get')
  end subroutine

  subroutine each_kind_of_variable()
    type holder
      integer(int16), allocatable :: cells(:, :)
      real(real32) :: fixed(3)
    end type
    type(holder) :: h(2)
    integer(int8) :: small
    integer(int64), allocatable :: assigned(:), moved(:)
    complex(real32) :: wave(2)
    logical :: flags(3)
    character(5) :: word
    character(:), allocatable :: text
    small = 1
    allocate (assigned(1))
    assigned = [1, 2, 3]
    h(2)%cells = reshape([1_int16, 2_int16, 3_int16, 4_int16], [2, 2])
    h(2)%fixed = 1
    wave = (1, 2)
    call dsm%allreduce(small)
    call dsm%allreduce(assigned)
    call move_alloc(assigned, moved)
    call sum_any_shape(moved(3:1:-2))
    call dsm%allreduce(h(2)%cells)
    call dsm%allreduce(h(2)%cells(2, :))
    call dsm%allreduce(h(2)%fixed(2:))
    call dsm%allreduce(wave)
    call expect(small == 2 .and. all(moved == [4, 4, 12]) .and. all([h(2)%cells] == [2, 8, 6, 16]), 'integers')
    call expect(all(nint(h(2)%fixed) == [1, 2, 2]) .and. all(nint(wave%im) == 4), 'real and complex numbers')
    flags = dsm%rank == 1
    word = repeat(achar(iachar('0') + dsm%rank), 5)
    text = word
    call dsm%broadcast(flags(::2), 1)
    call dsm%broadcast(word(2:3), 1)
    call dsm%broadcast(word(2:1), 1)
    call dsm%broadcast(text, 1)
    call expect(dsm%rank == 1 .or. all(flags .eqv. [.true., .false., .true.]), 'every other flag')
    call expect(word == merge('11111', '01100', dsm%rank == 1) .and. text == '11111', 'a substring, and all of a text')
  end subroutine

  subroutine sum_any_shape(values)
    integer(int64), intent(inout) :: values(..)
    call dsm%allreduce(values)
  end subroutine

  subroutine copies_through_pointer(field)
    integer, pointer, intent(in) :: field(:)
    integer, pointer :: shared(:)
    character(5) :: name
    integer :: refusals(4)
    name = 'copy'//achar(iachar('0') + dsm%rank)
    call dsm%array(name, shared, [3])
    field = [1, 2, 3]
    call dsm%put(name, (field))
    call expect(all(shared == field), 'a put through a pointer')
    shared = [0, 0, 6]
    field = [4, 4, 5]
    call dsm%put(name, (field(2:)))
    call expect(all(shared == [4, 5, 6]), 'a put of its section')
    field = [7, 8, 9]
    call dsm%write(dsm%offset_of(shared(1)), (field(2:)), 8_int64)
    call expect(all(shared == [8, 9, 6]), 'a write of its section')
    call dsm%put(name, field(2:), stat=refusals(1))
    call dsm%write(dsm%offset_of(shared(1)), field(2:), 8_int64, refusals(2))
    call dsm%read(dsm%offset_of(shared(1)), field(2:), 4_int64, refusals(3))
    call dsm%get(name, field(2:), stat=refusals(4))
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
    call dsm%read(at, q(1), 2*point_bytes)
    call expect(all(q%count == [4, 2]), 'a section of a derived type')
    call dsm%write(at, p(3), point_bytes)
    call dsm%read(at, q(2), point_bytes)
    call expect(all(q%count == [4, 3]), 'a scalar of a derived type')
    call dsm%write(at, p%count, 8_int64)
    call dsm%read(at, got, 8_int64)
    call expect(all(got == [1, 2]), 'a component')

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
    call dsm%read(at, back(1, 1), storage_size(grid, int64)/2)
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
    type(point) :: p(4)
    integer :: a(4, 4)
    call dsm%array('empty', shared, [4, 4])
    p = point(0, 0, 0, '')
    a = dsm%rank + 1
    call dsm%allreduce(a(3:last, 3:last))
    call dsm%broadcast(a(3:last, 3:last))
    call dsm%allreduce(a(:, 4:last))
    call dsm%allreduce(p(4:last)%count)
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
    call share_assumed_columns(a)
  end subroutine

  ! gfortran marks an assumed size with that bound too.
  subroutine upper_bounds_of_minus_one()
    integer, target :: a(4), west(-4:-1), south(2, -2:-1)
    integer, allocatable :: share(:)
    integer, pointer :: odd(:), counts(:), shared(:) => null()
    type(point), target :: p(2)
    integer :: stat
    west = [1, 2, 3, 4]
    south = 1
    call dsm%allreduce(west)
    call dsm%allreduce(west(-4:-1))
    call dsm%allreduce(south(:, -2:-1))
    call expect(all(west == [4, 8, 12, 16]) .and. all(south == 2), 'sums of arrays that end at -1')
    allocate (share(0:-1))
    call dsm%allreduce(share(0:-1))
    call dsm%broadcast(share(0:-1))
    a = dsm%rank
    odd(-2:) => a(::2)
    call dsm%broadcast(odd, 1)
    call dsm%allreduce(odd)
    call expect(all(a == [2, dsm%rank, 2, dsm%rank]), 'collectives of one with gaps')
    call dsm%array('ends'//achar(iachar('0') + dsm%rank), shared, [2])
    shared = [5, 6]
    a = 0
    call dsm%get('ends'//achar(iachar('0') + dsm%rank), share(0:-1))
    call dsm%get('ends'//achar(iachar('0') + dsm%rank), odd)
    call expect(all(a == [5, 0, 6, 0]), 'a get into it')
    a = 0
    call dsm%read(dsm%offset_of(shared(1)), odd, 8_int64)
    call expect(all(a == [5, 0, 6, 0]), 'a read into it')
    p = point(0, 0, 0, '')
    counts(-2:) => p%count
    call dsm%read(dsm%offset_of(shared(1)), counts, 8_int64, stat)
    call expect(stat == FDSM_INVALID, 'a read into components')
  end subroutine

  subroutine sum_nothing(values, last)
    integer, intent(inout) :: values(:)
    integer, intent(in) :: last
    integer :: stat
    call dsm%allreduce(values(2:last))
    call dsm%allreduce(values(4:last))
    call dsm%allreduce(values(3:last), stat=stat)
    call expect(stat == FDSM_INVALID, 'an empty section that is described like an assumed size')
  end subroutine

  subroutine sum_assumed_columns(values, rows)
    integer, intent(in) :: rows
    integer, intent(inout) :: values(-1:rows, 1, 5:*)
    call sum_any_rank(values)
  end subroutine

  subroutine share_assumed_columns(values)
    integer, intent(inout) :: values(4, -2:*)
    call share_any_rank(values)
  end subroutine

  subroutine sum_assumed_size(values)
    integer, intent(inout) :: values(0:*)
    call sum_any_rank(values)
  end subroutine

  subroutine share_any_rank(values)
    integer, intent(inout) :: values(..)
    integer :: refusals(3)
    call dsm%broadcast(values, stat=refusals(1))
    call dsm%get('empty', values, stat=refusals(2))
    call dsm%put('empty', values, stat=refusals(3))
    call expect(all(refusals == FDSM_INVALID), 'nor is it by the other calls')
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
  call components()
  call whole_components()
  call each_kind_of_variable()
  counts => points%count
  call copies_through_pointer(counts)
  call read_stores_only_its_bytes()
  call any_type()
  call polymorphic()
  call transposed_components()
  call empty_sections(1)
  call upper_bounds_of_minus_one()
  call dsm%detach()
end program
