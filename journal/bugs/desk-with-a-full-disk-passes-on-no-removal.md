# A desk with a full disk passed on no removal

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** The deciding approval of a theft went nowhere. The page showed the disk's error and stopped refreshing, so the next theft never appeared.
- **Cause.** A desk sent nothing until its vault had the record, and the page asked for no state while an answer was unsent.
- **Fix.** The desk does as the command does: the orders go out, and no vote. The browser then goes back to its record from before that answer, so that it can sign the next removal. That is safe because the vault takes one record for each revision, and no vote leaves without it. The page also refreshes while the desk refuses a record.
- **Cost.** The admin signs again to log the removal, once the disk has room.
- **Test.** `TestADeskThatCannotSavePassesOnARemovalAndNoVote` in `internal/people/desk`, and `TestThePageGoesOnWhileItsDeskCannotSave` in `e2e`.
