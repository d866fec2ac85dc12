# A thaw closed a former quorum unasked

- **Found by** an independent tester (a model) of the log, by reading.
- **How it showed.** A thaw that retired the last of a former quorum closed it, without asking any site. A removal that a dark site had obeyed would then stand only there.
- **Cause.** `thaw` made its change without the checks of `admin remove`.
- **Fix.** It goes through the same checks, and has the same `--force`.
- **Cost.** In format 4, such a thaw needs `--force` while a voucher is silent.
- **Test.** `admin_thaw_closing.txtar` in the commands' scripts.
