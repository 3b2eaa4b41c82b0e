# A refusal named a file that did not exist

**Showed.** `vote` with answers, beside a ballot that version 2 had saved, said that the first answer was in `poll-2-voter number-0.ballot`.

**Cause.** Refusals are put into the manual's words, *serial* into *voter number* and *job* into *poll*. Only quoted text was spared, so a gateway at `jobs.example.org` would have been misnamed too.

**Fix.** A word that is joined to another by a hyphen, dot or slash stays as it is. Quoting this one name would have left the hosts' names, which come from Go's own errors.

**Test.** `go test ./internal/organiser -run TestOurWordsLeaveNamesAlone`.
