# A missing webhook file silenced thefts

- **Found by** a tester (a model), from other projects' bug reports.
- **How it showed.** The daemon logged one line at its start. It then posted nothing, even once the file was back, and `status` had no warning. An empty file stopped the daemon.
- **Cause.** The file was read once, by the command, and the hook was left out.
- **Fix.** The notifier keeps what is to be posted, warns, and reads the file again. Its stored events were filed under a hash of the URL, so the daemon now remembers that hash by the file's name.
- **Test.** `TestAHookWhoseFileIsMissingWarnsAndPostsEverythingOnceItIsBack`, and `webhook_file.txtar` in `internal/people/cli`.
