# Promoting by `add` dropped `--expires never`

- **Found by** an independent tester (a model) of the commands' flags.
- **How it showed.** `add --voucher --expires never` of a member that expires was neither refused nor done.
- **Cause.** `checkOnlyPromotes` took `never`, which is 0, for no flag.
- **Fix.** It goes by whether an expiry was given, and refuses.
- **The same mistake elsewhere.** A developer (a model) read every flag for it. Each of these is now refused:

  | given | what happened |
  |---|---|
  | an empty value for a flag of an admin's command that takes one text, as from an unset variable | `--expires ""` gave access with no end, and `--log ""` checked nothing |
  | two values for such a flag | `add --replace A --replace B` left A a member |
  | `thaw NAME --pardon NAME` | the admin was pardoned |
  | `edit` that gives and takes one network or tag | one of the two was done |
  | a promotion whose list of networks starts with another home, or `reseat MEMBER --network NET` | the member stayed where it was |
  | `init --lease 0` | the lease was 48 hours |
  | `--qr` or `--text` with an image, a certificate for a desk on localhost, `--cert-key` with `--acme` | the flag did nothing |

  An empty list, as in `--tag ""`, still means none, and the last of two numbers still counts. The prompt shows both.
  `devices --network` and `--tag` now take any case, like the commands that sign. `up --userspace --interface` only warns, since a refusal could keep a service from starting after an upgrade.
- **Cost.** A script that passes an empty value must leave the flag out. `--reason ""` still works.
- **Test.** `admin_flags.txtar` and `admin_thaw.txtar` in the commands' scripts.
