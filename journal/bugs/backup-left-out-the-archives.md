# A console's backup left out the archives

- **Found by** an independent test of the clients over weeks of use.
- **How it showed.** A console was moved by a backup after the retention, as the manual says. The only copy of a poll's ballots stayed behind, and nothing said so.
- **Cause.** A backup had only the store, since within the retention an archive can be fetched again.
- **Fix.** The archives follow the store in the same encrypted file. To take only those past their retention was rejected, since a backup may be restored months after it was made.
- **Cost.** A backup is larger by its archives. One that has been moved out of the console's folder is left out.
- **Test.** `TestABackupHasTheArchives`.
