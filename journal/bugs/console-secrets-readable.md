# The account's key and the mail password were in a file that every user could read

**Showed.** With `--dir` naming a folder of mode 755, `console.sqlite-wal` had mode 644 and held the
account's key and the mail password. The log of `poll invite`'s file had the roll.

**Cause.** The desk made its database private, but SQLite makes the log and the journal itself, with the umask's mode.

**Fix.** The desk gives SQLite a file system that creates every file with mode 600 before SQLite opens it, so there is
no instant at which it is open to others. A readable log that version 2.0 left is moved into the database and deleted before
anything else is written, since a change of mode would not stop somebody who has it open. A readable database is made private.

**Cost.** None. What was read before cannot be taken back: the changelog says to take a new account and change the password.
On Windows a file still takes its permissions from its folder, which by default is the user's own.

**Test.** `go test ./internal/organiser -run 'TestOrganiserSecretsAreInAFileThatOthersCanRead|TestAReadableLogIsRetired'`
