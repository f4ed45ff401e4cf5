! The rest of each specific procedure of fdsm_block%put, which has declared `cells` and `element`.
class(fdsm_block), intent(in) :: dsm
character(*), intent(in) :: name
integer, intent(in), optional :: first(:)
integer, intent(out), optional :: stat
type(array_layout) :: layout

call lay_out(cells, layout)
if (rank(cells) == 2 .and. layout%element_bytes > storage_size(cells) / 8 .and. all(layout%extents > 0)) then
  call refuse_transposed_component(stat)
else if (layout%is_part) then
  call refuse_part(stat)
else if (has_size(layout, stat)) then
  call copy_box(dsm, name, element, .true., layout, int(layout%extents(:rank(cells))), first, stat)
end if
