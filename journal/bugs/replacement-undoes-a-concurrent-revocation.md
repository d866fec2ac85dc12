# A replacement gave back a tag that was being taken away

- **Found by** an independent tester (a model) of phones, enrolment and webhooks.
- **How it showed.** `edit old --untag T` waited, and another admin proposed `add --replace old --tag T`. After `approve --all` the new device had T, and nobody saw a conflict.
- **Cause.** The log takes the flags' networks and tags for the successor's own. The tools knew that only of a voucher's seat.
- **Fix.** `givenBack` covers seats, networks and tags. The prompt says CONFLICT, and `approve --all` and the page's "Approve all" leave the replacement out. How the log applies it cannot change without splitting a mesh that is half upgraded.
- **Cost.** Such a replacement is approved by its id, or proposed again without the flag.
- **Test.** `TestAReplacementGivesBackNoTagOrNetworkUnasked` in `internal/core/signer`.
