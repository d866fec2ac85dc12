# A removal that no entry can hold loses its reason

- **Found by** independent testers (models). Format 4 mends it, since the reason travels with the order. What follows is about format 3.
- **How it shows.** In a freeze or a reseat, or while a replacement or a wider removal of the device waits, `remove --reason` cuts the device off as it should. The other admins see no reason, and the log has it only if that admin's tool drafts the entry, or another admin gave it too.
- **Cause.** Only an entry carries a reason, and only the order can be signed then.
- **Weighed, and not built.**
  - A reason in the order, or in a new object beside it. Every release refuses a message with a field that it does not know, so a half upgraded mesh would drop the order.
  - Having the proposer's tool pass over an entry that lacks its reason. That costs the thaw a round, and does nothing once the others are a quorum.
  - Filing a report with the same words. A device and not an admin signs that, so any member could then choose the logged reason of such a removal.
  - A report that the admin's key signs, which earlier releases would refuse harmlessly. It must end with that admin's signature, or a false alarm's reason would be logged for a later theft, and a report names no signature. It would also reach no file, and no browser that drafts the entry.
- **Meanwhile** `remove` says when its reason reaches nobody, and how the others can give it (`admin_thaw.txtar`). That is no fix.
