# Widening a route unguarded it

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** A gateway got a /23, and the /24 within it was withdrawn. A laptop that had left the clinic then sent to the /24's machines in the clear, though they were still routed.
- **Cause.** The log takes a withdrawn route for a release unless the same change gives its numbers to someone. It does not look at the routes that the gateway keeps.
- **Fix.** Format 6 must apply entries as it always has, so the tool says what is meant: `route remove` names again each kept route that holds the whole of a withdrawn one. The log then has the wider subnet absorb the narrower.
- **A wrong first fix.** It named every kept route that overlapped, in the admin's own view. A tester (a model) showed that this granted a wider route which every admin then rejected, and that narrowing a route lost its warning. A wider route that still waits now refuses the command.
- **Cost.** The prompt has one more line. A tool of 9ee9c0cb still proposes the release, with its warning.
- **Test.** The end of `admin_handover.txtar` in `internal/people/cli`.
