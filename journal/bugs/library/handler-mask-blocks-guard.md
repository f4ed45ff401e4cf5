# A handler's mask could block the guard's signal, through libc

**Found by** an independent tester of the clients.

**How it showed.** A program filled `sa_mask` by `memset`. It and its node were paused while that handler ran, which then loaded an old value. Status 0, and no message.

**Cause.** glibc keeps signal 33 out of `sigfillset` and `pthread_sigmask`, but passes other masks on as they are.

**Fix.** The library takes the signal out in `sigaction`, `sigsuspend`, `ppoll` and its fortified twin, `pselect`, both `epoll_pwait`s, `setcontext` and `swapcontext`. As it maps the block, it does so for the handlers that are there already.

The same masks could still be set through `syscall()`, which now leaves it out too. A `sigtimedwait` for every signal was tried, and does no harm: a spare timer parks that thread.

**Test.** `Threads/OddThreads.*/handler_mask*` and `wait_mask*`, and `Threads.OneThatWaitsForEverySignal*`.

**Cost.** None to speak of.
