# Removing a rule with a pattern removed its narrower successor

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** The admins added `network:clinic-*,except:clinic-b` and removed `network:clinic-*`. Both rules went, and every clinic's connections were reset.
- **Cause.** A typed pattern stood for any rule with a shorter list of networks, so that it would find a rule from before the newest clinic.
- **Fix.** An exact match excludes the looser ones. With no exact match and several looser ones, the command lists them and asks which are meant. A rule that has outlived a wider one is never meant, so running the command twice does not take it either.
- **Test.** `rules_withdrawn.txtar` in `internal/people/cli`.
