# A report on a working person outlasted the sync's warning

- **Found by** a model, by reading the code.
- **How it showed.** The sync said to dismiss the reports on a withdrawn request, but only for 15 minutes. They then advised removing the device, with nothing against them.
- **Cause.** The warning lasted as long as the request would have, and a request that had lapsed was not withdrawn at all.
- **Fix.** Each run's alert names the open reports that the sync has caused on devices which are to stay.
- **Cost.** An admin must still dismiss them, since release 9ee9c0cb takes a delegate's dismissal for a forgery.
- **Test.** `directory_withdraws.txtar`.
