! A static libgfortran has only the parts that something names. The library needs these to flush its units.
interface
  subroutine runtime_flush() bind(c, name='_gfortran_flush_i4')
  end subroutine
  subroutine runtime_statement() bind(c, name='_gfortran_st_flush')
  end subroutine
  subroutine runtime_descriptor() bind(c, name='_gfortran_fnum_i4')
  end subroutine
  subroutine runtime_inquire() bind(c, name='_gfortran_st_inquire')
  end subroutine
end interface
procedure(runtime_flush), pointer, protected, public :: fdsm_links_flush => runtime_flush
procedure(runtime_flush), pointer, protected, public :: fdsm_links_statement => runtime_statement
procedure(runtime_flush), pointer, protected, public :: fdsm_links_descriptor => runtime_descriptor
procedure(runtime_flush), pointer, protected, public :: fdsm_links_inquire => runtime_inquire
