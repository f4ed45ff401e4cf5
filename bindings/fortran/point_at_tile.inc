! The rest of each specific procedure of fdsm_block%tile, which has declared `view` and `element`.
class(fdsm_block), intent(in) :: dsm
character(*), intent(in) :: name
type(fdsm_tile), intent(out) :: tile
integer, intent(in) :: shape(:)
integer, intent(in), optional :: halo(:), parts(:)
logical, intent(in), optional :: periodic(:), corners
integer, intent(out), optional :: stat
integer(int64) :: low(7)

if (.not. open_tile(dsm, name, element, rank(view), tile, shape, halo, parts, periodic, corners, stat)) return
low = tile%opened%first + 1 - (tile%opened%extent - tile%opened%count) / 2
select rank (view)
rank (1)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:1))
  view(low(1):) => view
rank (2)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:2))
  view(low(1):, low(2):) => view
rank (3)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:3))
  view(low(1):, low(2):, low(3):) => view
rank (4)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:4))
  view(low(1):, low(2):, low(3):, low(4):) => view
rank (5)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:5))
  view(low(1):, low(2):, low(3):, low(4):, low(5):) => view
rank (6)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:6))
  view(low(1):, low(2):, low(3):, low(4):, low(5):, low(6):) => view
rank (7)
  call c_f_pointer(tile%opened%data, view, tile%opened%extent(:7))
  view(low(1):, low(2):, low(3):, low(4):, low(5):, low(6):, low(7):) => view
end select
