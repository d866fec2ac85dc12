# A stamp missed a restore on FAT, and imagined one on macOS

- **Found by** reading.
- **How it would show.** A restored vote record on a stick could sign twice. On a Mac, a new attribute on the stamp lapsed the lease.
- **Cause.** FAT's index is a place in the directory, which a restored file takes again. macOS went by the time of the inode's last change.
- **Fix.** Both add the time of birth. A tool that restores that time too, to the same place on FAT, still goes unnoticed: FAT keeps nothing that a program cannot set.
- **Test.** `TestAFileThatIsRestoredToItsPlaceOnFATIsAnother` in `internal/base/store`, on made-up values. The macOS code has only been compiled.
