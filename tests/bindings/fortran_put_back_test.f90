! A refused broadcast should store nothing. Its components lie in memory that can only be read.
program fortran_put_back_test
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
  type point
    real(c_double) :: x, y
  end type
  integer(c_int), parameter :: read_only = 1, private_anonymous = 34
  type(fdsm_block) :: dsm
  type(point), pointer :: points(:)
  integer :: stat

  call c_f_pointer(mmap(c_null_ptr, 4096_c_size_t, read_only, private_anonymous, -1, 0_c_long), points, [4])
  call dsm%attach()
  print '(a)', 'attached'
  flush (6)
  call dsm%broadcast(points%x, stat=stat)
  call dsm%detach()
end program
