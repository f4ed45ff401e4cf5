! The rest of each specific procedure of lay_out, which has declared `x`.
type(array_layout), intent(out) :: layout
type(c_ptr) :: next
integer(int64) :: i(15)
integer :: axis

layout%first = c_loc(x)
next = layout%first
layout%element_bytes = storage_size(x) / 8
layout%extents(:rank(x)) = shape(x, int64)
do axis = 1, rank(x)
  if (any(layout%extents < 1) .or. layout%extents(axis) == 1) cycle
  i = 0
  i(axis) = 1
  select rank (x)
  rank (1)
    i(:1) = i(:1) + lbound(x)
    next = c_loc(x(i(1)))
  rank (2)
    i(:2) = i(:2) + lbound(x)
    next = c_loc(x(i(1), i(2)))
  rank (3)
    i(:3) = i(:3) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3)))
  rank (4)
    i(:4) = i(:4) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4)))
  rank (5)
    i(:5) = i(:5) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5)))
  rank (6)
    i(:6) = i(:6) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6)))
  rank (7)
    i(:7) = i(:7) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7)))
  rank (8)
    i(:8) = i(:8) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8)))
  rank (9)
    i(:9) = i(:9) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9)))
  rank (10)
    i(:10) = i(:10) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10)))
  rank (11)
    i(:11) = i(:11) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11)))
  rank (12)
    i(:12) = i(:12) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12)))
  rank (13)
    i(:13) = i(:13) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), i(13)))
  rank (14)
    i(:14) = i(:14) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), i(13), i(14)))
  rank (15)
    i(:15) = i(:15) + lbound(x)
    next = c_loc(x(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), i(13), i(14), i(15)))
  end select
  layout%strides(axis) = transfer(next, 0_c_intptr_t) - transfer(layout%first, 0_c_intptr_t)
end do
