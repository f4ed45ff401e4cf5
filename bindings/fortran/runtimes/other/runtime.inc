! The parts of the compiler's runtime that the library needs. Only gfortran has any.
