# An unchanged program was refused after the upgrade

- **Found by:** the developers.
- **How it showed:** A program went on from a checkpoint of 0.3.0, and protected a new name before an old one of the same size. Its steps were refused
  as if it had renamed that.
- **Cause:** 0.3.0 did not list the parts of a build, and a value with no list passed for another build's.
- **Fix:** The job record notes when a job begins from a checkpoint with another program than the last job's. Only then, or outside a job, is such a
  value another build's.
- **Test:** `Released.test_the_same_program_may_go_on_to_a_name_that_is_new`.
- **Cost:** One byte in the job record. A rename in a library that comes together with the upgrade gets only the notice, as on 0.3.0.
