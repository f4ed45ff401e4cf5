# Shared libraries got glibc's oldest conditions and timers

**Found by** an independent tester of the library.

**How it showed.** With no fault, two ranks held one mutex, or crashed on a condition in the block, whenever the model was a Python extension, a plugin or a library of its own. On glibc 2.34 and 2.35, a program's own timer killed it.

**Cause.** libc has two functions under nine of the names that fdsm exports. fdsm exported them with no version, so whatever linked it asked for none. Where libc came first, the loader gave it the oldest.
On older glibc, fdsm's own `dlsym(RTLD_NEXT)` gave the oldest too, and only conditions were looked up by version.

**Fix.** One table of those names (`interpose/versions.cpp`). Every lookup of the next definition goes by it. Each object that links fdsm is bound to the present versions before its constructors run, whether or not it ever maps the block. That also mends objects that were linked against 0.3.0.
Conditions are now exported with their version as well, which covers a plugin that a program built for gprof loads late.

**Not chosen.** Diverting libc's old functions for the whole process would change the kind of conditions that other libraries already use.

**Test.** `client_versions`: a program, a shared library and two kinds of plugin, linked against this library and against one with no versions. It also checks the table against the system's libc.

**Cost.** A look through the relocations of each object that links fdsm, as it is loaded.
