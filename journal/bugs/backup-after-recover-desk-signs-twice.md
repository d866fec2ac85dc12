# A backup made just after `recover --desk` signed twice

- **Found by** an independent tester (a model) of earlier fixes.
- **How it showed.** A desk was recovered and then backed up, before its admin next opened the page. That backup was restored with no warning, the admin voted twice, and the log froze.
- **Cause.** `recover --desk` only deleted the name of the stamp, and a vault with none is taken on trust.
- **Fix.** It stamps the vault itself, as the directory's owner. The page's warning also promised an end "once every device has been in touch", which is untrue of a large mesh or one that has removed a device. It now asks for `recover --desk`.
- **Cost.** None.
- **Test.** `TestABackupMadeJustAfterRecoveringIsACopy` in `internal/people/desk`.
