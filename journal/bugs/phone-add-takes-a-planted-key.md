# `phone add` took a planted key

- **Found by** an independent tester (a model) of stress, by reading.
- **How it showed.** In a folder that others can write, another user's `NAME.phone` became the phone's key, so that user could join as the phone.
- **Cause.** An existing file is used as it is, so that a command can be run again.
- **Fix.** In such a folder, the file must belong to the caller, to root or to the folder's owner.
- **Cost.** Admins who share such a folder approve each other's phones with `approve`. Windows has no such check.
- **Test.** `phone_planted.txtar` in `internal/people/cli`.
