# Winsock's errors never matched

- **Found by** a reviewer (a model) who ran the Windows program under Wine.
- **How it showed.** Comparisons with Unix errors were always false. So a userspace gateway would keep a UDP flow whose address the machine had lost.
- **Cause.** On Windows, Go's `syscall.ECONNREFUSED` and the like are invented numbers that no call returns.
- **Fix.** `errno.Is` translates the system's number first. It replaces two private lists of Winsock's numbers.
- **Cost.** None.
- **Test.** `TestTheSystemsSocketErrorsMatchTheirUnixNames` in `internal/base/errno`, under Wine.
