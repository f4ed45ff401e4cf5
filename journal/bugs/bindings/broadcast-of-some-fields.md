# Python's broadcast of some fields overwrote the others

- **Found by:** an independent test of the library and bindings.
- **How it showed:** After `block.broadcast(p[['x', 'v']])`, every rank had the root's `p['id']`.
- **Cause:** Such a view keeps the size of the whole element, and NumPy calls it contiguous. Its gaps are the other fields.
- **Fix:** An array whose elements have gaps is received in a copy, from which only its fields are taken.
- **Test:** `test_a_broadcast_of_some_fields_leaves_the_others` in `collective.values`.
- **Cost:** Two copies of such an array on each receiver, also if the gaps are only padding.
