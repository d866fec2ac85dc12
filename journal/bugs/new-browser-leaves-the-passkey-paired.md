# `--new-browser` left a lost phone paired with the agent

- **Found by** a model that tested the real programs.
- **How it showed.** At a desk with an agent, `--new-browser` without `--agent` exited 0 and printed a link. The lost phone's approval then decided a change.
- **Cause.** The command shut out only a key in a browser, and looked for a passkey only if it was given `--agent`.
- **Fix.** It shuts the browser out, and then fails with the right command if an agent has served this desk, whether or not that runs now. Only `--install --agent` and `agent pair` have the key that shutting a passkey out takes. `agent pair` in turn warns of a browser that still holds a key.
- **Cost.** A desk that has given up its agent must delete the file that the message names.
- **Tests.** `TestANewBrowserFailsWhileAnAgentsPasskeyWouldStay` in `internal/people/cli`, and the test of installing an agent in `e2e/desks`.
