# Lying hubs could hide a hub by naming it now and then

- **Found by** a developer (a model), who tried [an old lead](lying-hubs-keep-a-laptop-from-a-cut-off-hub.md) on a simulated site.
- **How it showed.** Two liars each named a cut-off hub for 2 s in every 10 to 27. About 50 of a site's 70 devices then went over 30 s without trying it.
- **Cause.** Each naming kept a border from doubting its hub for 24 s, but was too brief for most devices' turns to come.
- **Fix.** A border goes on naming and trying such a hub for 48 s, unless it answers.
- **Cost.** A site looks for 48 s longer for a hub that is back for others, and not for it.
- **Test.** `TestLyingHubsCannotHideAHubByNamingItNowAndThen` in `internal/network/overlay`.
