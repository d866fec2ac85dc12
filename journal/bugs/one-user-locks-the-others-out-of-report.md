# One user could lock the others out of `report` and `import`

- **Found by** an independent tester (a model) of limits and load.
- **How it showed.** One user left 16 long answers unread. Another's `report` then failed after 15 s, and blamed a paused daemon.
- **Cause.** The guests' socket has 16 places, and had a deadline only for reading.
- **Fix.** Each write has the same 2 s.
- **Cost.** None.
- **Test.** `TestUsersWhoDoNotReadLoseTheirPlaces` in `internal/device/api`.
