# The console kept its keys and mail password in plain text

**Showed.** `grep` found the password in the database, and in a backup.

**Fix.** They are [sealed](../one-store.md#secrets), and backups are encrypted. The first start also seals what old restores saved, and removes the scratch files of killed backups.

**Cost.** With no key store, each start needs a passphrase.

**Left.** Backups that were made before are as they were.

**Test.** `go test ./internal/organiser -run 'TestAnOldConsoleOpensWholeAndLosesItsPlainSecrets|TestABackupOpensOnlyWholeAndWithItsPassphrase'`
