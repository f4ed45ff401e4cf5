! The rest of each specific procedure of fdsm_block%get and put, which has declared `cells`, `element` and `writes`.
class(fdsm_block), intent(in) :: dsm
character(*), intent(in) :: name
integer, intent(in), optional :: first(:)
integer, intent(out), optional :: stat

call copy_box(dsm, name, element, writes, c_loc(cells), shape(cells), first, stat)
