! A get or a read that fails must store nothing. Its section lies in memory that can only be read.
program fortran_failed_get_test
  use, intrinsic :: iso_c_binding
  use fdsm
  implicit none
  interface
    type(c_ptr) function mmap(address, bytes, access, flags, file, offset) bind(c)
      import :: c_ptr, c_size_t, c_int, c_long
      type(c_ptr), value :: address
      integer(c_size_t), value :: bytes
      integer(c_int), value :: access, flags, file
      integer(c_long), value :: offset
    end function
  end interface
  integer(c_int), parameter :: read_only = 1, private_anonymous = 34
  type(fdsm_block) :: dsm
  integer(c_int64_t), pointer, contiguous :: cells(:, :)
  integer :: code

  call c_f_pointer(mmap(c_null_ptr, 4096_c_size_t, read_only, private_anonymous, -1, 0_c_long), cells, [4, 4])
  call dsm%attach()
  call dsm%get('none', cells(:, 1:2), stat=code)
  print '(a, l1)', 'whole columns ', code /= 0
  flush (6)
  call dsm%get('none', cells(1:2, 1:2), stat=code)
  call dsm%read(dsm%size, cells(1:2, 1:2), 32_c_int64_t, code)
  call dsm%detach()
end program
