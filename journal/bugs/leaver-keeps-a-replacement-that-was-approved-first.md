# A leaver kept a replacement that was approved first

- **Found by** an independent tester (a model) of changes.
- **How it showed.** One admin ran `remove --owner` at an offline desk, while the others replaced that person's phone. They then approved the removal, and the new phone stayed.
- **Cause.** A removal names keys. The tools refused only a replacement that was still undecided when they heard of it.
- **Fix.** `qmesh approve` of a leaver's removal also shows and signs the removal of each device that the person has been given since. It then waits like any other.
- **Cost.** Admins who had signed earlier approve that too. [A later fix](leaver-keeps-a-device-from-a-crossed-change.md) covers the approval page.
- **Test.** `admin_leaver_unheard.txtar` in the commands' scripts.
