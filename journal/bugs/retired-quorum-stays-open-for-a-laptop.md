# A wholly retired quorum could still remove a device

- **Found by** `TestEveryAdminIsReplaced`, after [the fix for dark sites](removal-at-a-dark-site-stands-only-there.md). It was never released.
- **How it showed.** All nine admins were replaced while one laptop was off. Every device then obeyed the nine retired keys.
- **Cause.** Any silent daemon made a change keep the former quorum open, and some laptop is always off.
- **Fix.** A change that retires a whole quorum asks only the vouchers, as `admin close` does. Growth still asks every daemon, since those keys are still trusted.
- **Cost.** A removal that the retired admins completed at a site with no voucher stands only there, until today's admins approve its report.
- **Test.** `TestEveryAdminIsReplaced`.
