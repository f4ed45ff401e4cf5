! The rest of each specific procedure of fdsm_block%allreduce, which has declared `values` and `element`.
class(fdsm_block), intent(in) :: dsm
integer, intent(in), optional :: op
integer, intent(out), optional :: stat

call check(fdsm_allreduce(dsm%handle, c_loc(values), size(values, kind=c_size_t), element, or_else(op, FDSM_SUM)), stat)
