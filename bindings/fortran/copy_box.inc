! The rest of each specific procedure of fdsm_block%get and put, which has declared `cells`, `element` and `writes`.
class(fdsm_block), intent(in) :: dsm
character(*), intent(in) :: name
integer, intent(in), optional :: first(:)
integer, intent(out), optional :: stat
type(array_layout) :: layout

call lay_out(cells, layout)
call copy_box(dsm, name, element, writes, layout, shape(cells), first, stat)
