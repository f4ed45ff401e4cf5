! The rest of each specific procedure of fdsm_block%broadcast, which has declared `data`.
class(fdsm_block), intent(in) :: dsm
integer, intent(in), optional :: root
integer, intent(out), optional :: stat

call check(fdsm_broadcast(dsm%handle, c_loc(data), size(data, kind=c_size_t) * (storage_size(data) / 8), &
                          or_else(root, 0)), stat)
