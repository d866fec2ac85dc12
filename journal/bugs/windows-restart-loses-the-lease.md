# A restart lost the lease on Windows, and a reboot did on macOS

- **Found by** running the program under Wine, and by reading for macOS.
- **How it showed.** With its gateway down, a restarted laptop had lapsed, while a Linux device beside it had not.
- **Cause.** Windows gave no boot id, and neither system's clock was trusted across a reboot.
- **Fix.** [A boot id, and a rule for each system's clock](../windows-service.md#which-boot-is-this).
- **Test.** The story in `e2e/windows`, and `trust_test.go` in `internal/base/clock`. The calls to macOS have never been run.
