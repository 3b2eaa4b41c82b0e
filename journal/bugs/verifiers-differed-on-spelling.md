# The second verifier established an archive whose `poll.json` showed other counts

**Showed.** An honest archive was doctored in about ninety ways that need no key, and the two verifiers' exit codes differed on 45. In the worst, `poll.json` had `counts` twice, or the zip file had a false `./poll.json` beside the true one.
The JavaScript checked one and said "established", and a reader might see the other. Go passed a folder of ballots inside a batch, and called an altered ballot `unavailable` if the key was missing.

**Cause.** The shared archives changed only what the messages say. How they are spelt was left to two different readers of JSON, of zip files and of signed notes.

**Fix.** [The documents](../../docs/archives.md#the-files) now say which spellings are read, and both hold to that: a file must be what writing its message again gives. They also agree on a checkpoint's other signatures, on what may be in a batch's folder, and on `revoked.json`. Go no longer reads stray files.

**Cost.** An archive that another program has rewritten with zeros or other names is refused. Where a file is far too large, one verifier may still give an error and the other a finding.

**Test.** `go test ./audit -run 'TestAudit$'`, in "other spellings" and "other zip files".
