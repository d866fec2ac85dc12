# The webhook was silent on a helpdesk's removal that was stuck

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** One of five agents stopped after approving. The removal needed an admin, the thief kept access, and nothing was posted.
- **Cause.** A removal that only agents had signed was taken to need no admin, however long it waited.
- **Fix.** It is posted as any theft is, once it has cut nobody off for 30 s.
- **Cost.** None.
- **Test.** `TestARemovalThatTheAgentsDoNotFinishIsPosted` in `internal/device/daemon`.
