# What a Python signal handler raised during a step was lost

- **Found by:** An independent tester of clients and their output.
- **How it showed:** The step was refused with "a function returned -1461569760", and a clean stop ended with 1.
- **Cause:** The handler ran as the callback was entered, before its `try`. ctypes dropped the exception and left the result unset.
- **Fix:** The callback resumes a generator that already stands inside its `try`. The function runs, and the exception is raised when the call returns.
- **Test:** `output.buffers`, `test_what_a_handler_raises_*`.
- **Cost:** A generator for each call of a function.
