# An export called a removed laptop `uncertain` for good

- **Found by** an independent tester (a model).
- **How it showed.** From an export, `access --at` called a change uncertain until the next was proposed, however late that came.
- **Cause.** No seal has a time, and the file lacked the voucher's notes.
- **Fix.** The voucher signs when it accepted each entry. That travels in a lock of no voucher set, which earlier releases pass over. It only ever ends a span of doubt, and the answer names the voucher. The file's own date was no option, since nobody signs it.
- **Cost.** 9 bytes for each entry.
- **Test.** `TestAnExportDatesItsLastEntryByItsVouchersWord` in `internal/people/audit`.
