! The rest of each specific procedure of fdsm_block%broadcast, which has declared `data`.
class(fdsm_block), intent(in) :: dsm
integer, intent(in), optional :: root
integer, intent(out), optional :: stat
type(array_layout) :: layout
integer(int8), allocatable, target :: copy(:)
integer(c_int) :: code

call lay_out(data, layout)
if (layout%is_part) then
  call refuse_part(stat)
  return
end if
code = fdsm_broadcast(dsm%handle, packed(layout, copy), product(layout%extents) * layout%element_bytes, or_else(root, 0))
! The others go on before the root does, and a copy that it put back would undo their stores.
if (or_else(root, 0) /= dsm%rank) call unpack_after(code, layout, copy)
call check(code, stat)
