# A release after the retention never reached the archive

- **Found by** an independent test of the clients over weeks of use.
- **How it showed.** The result was public, and the console said that anyone could audit it, but both verifiers found its archive locked. The console and `poll release --help` also said that the time to release had passed.
- **Cause.** An archive got its release by being exported again, which fails after the retention. The words were from before [a release could come so late](locked-result-lost-with-the-retention.md).
- **Fix.** The release and its proof are fetched by themselves, and added to the saved file. The deadline is gone from the words.
- **Cost.** An archive holds proofs of one era. After a handover it is left as it is, and the organiser is told so.
- **Test.** `TestAReleaseAfterTheRetentionJoinsTheArchive`.
- **Still open** after a handover. The release is then proved only in the new era, and the old era's bundles can no longer be. To mix them takes a new format of archives, in both verifiers. `TestBugAReleaseAfterTheRetentionAndAHandoverMissesTheArchive` is expected to fail.
