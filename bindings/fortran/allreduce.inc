! The rest of each specific procedure of fdsm_block%allreduce, which has declared `values` and `element`.
class(fdsm_block), intent(in) :: dsm
integer, intent(in), optional :: op
integer, intent(out), optional :: stat
type(array_layout) :: layout
integer(int8), allocatable, target :: copy(:)
integer(c_int) :: code

call lay_out(values, layout)
code = fdsm_allreduce(dsm%handle, packed(layout, copy), product(layout%extents), element, or_else(op, FDSM_SUM))
call unpack_after(code, layout, copy)
call check(code, stat)
