! The modules take no name that a model may have given to something of its own.
program fortran_own_names_test
  use fdsm
  use fdsm_c
  implicit none
  integer, parameter :: strlen = 256
  character(strlen) :: cause
  type(fdsm_block) :: nobody
  integer :: stat

  call nobody%attach('no such socket', stat)
  cause = fdsm_message()
  if (index(cause, 'no such socket') == 0) error stop 'the message is cut'
end program
