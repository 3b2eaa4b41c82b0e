# The console kept its keys and mail password in plain text

**Showed.** `grep` found the password in the database, and in a backup.

**Fix.** They are [sealed](../one-store.md#secrets), and backups are encrypted. The first start also seals what old restores saved, and removes the scratch files of killed backups.

**Cost.** With no key store, each start needs a passphrase.

**Left.** Backups that were made before are as they were.

**Test.** `go test ./internal/organiser -run 'TestAnOldConsoleOpensWholeAndLosesItsPlainSecrets|TestABackupOpensOnlyWholeAndWithItsPassphrase'`

**With a real key store.** `console` was run by hand against Debian's GNOME Keyring 42.1, on a bus of its own. No test repeats that, and macOS and Windows were not tried.

| The key store | A new console | One whose key it has |
|---|---|---|
| Unlocked | keeps its key there | opens, also after the store's restart |
| Locked with nobody to prompt, or not running | asks for a passphrase | is refused with the cause, and opens once that is mended |
| Emptied | | is refused, and told to restore a backup |
