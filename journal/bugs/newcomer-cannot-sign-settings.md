# A party's newcomer could not sign a change of settings

**Found by** a tester of version 4.0.

**Showed.** After `party replace`, `party check` was well, but `settings sign` with the folder's `genesis.json` said that the newcomer's key was no keeper's.

**Cause.** `party replace` writes that file before the era exists, and nothing wrote it again. A keeper signs with no network, so by the file alone.

**Fix.** `party check`, which the guide has the newcomer run, adds the eras that the file lacks. It is well only after the handover, since the operator is refused until then. `settings sign` now names `genesis fetch` as the remedy, for a keeper who came by the runbook or skipped the check.

**Option not taken.** `party run` could write the file, but systemd and Compose do not use it, and their nodes cannot write there.

**Test.** `TestPartiesGuide` in `deploy`.
