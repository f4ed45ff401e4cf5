# The ocean took marks inside a field's own range for data

**How it showed.** With -7.123 in the gaps of the air's temperature, named by `FillValue`, by `CodeMissingValue` as text, or by the file's global `missing_value`, a run ended with status 0 and another digest.

**Cause.** Only the variable's `_FillValue` and `missing_value` were read. The search for undeclared marks finds values that lie apart from all others, or that are nines or zero and far commoner than any other.

**Fix.** Any attribute of the variable or the file whose letters end in `fillvalue` or `missingvalue` names a mark, as a number or as text. Axes take only their own.

**What cannot be known.** A file that names no mark, and has a few inside the field's range. A relief with one undeclared -999 is, byte for byte, the relief of a sea that is 999 m deep at that point.
Any fine relief in whole metres may have such points, so refusing the value would refuse true files. Comparing a point with its neighbours would refuse trenches and seamounts. The run is the right one for the file as it is written.

**Test.** `test_a_mark_inside_the_range_is_a_gap_wherever_the_file_names_it`.

**Cost.** None that shows.
