! Built with -fstack-arrays, which -Ofast implies. The section is larger than the stack.
program fortran_large_section_test
  use fdsm
  implicit none
  type(fdsm_block) :: dsm
  real(8), allocatable :: cells(:, :)

  allocate (cells(2, 1000000), source=1.0_8)
  call dsm%attach()
  call dsm%allreduce(cells(1, :10), FDSM_SUM)
  print '(a)', 'small section'
  flush (6)
  call dsm%allreduce(cells(1, :), FDSM_SUM)
  call dsm%detach()
end program
