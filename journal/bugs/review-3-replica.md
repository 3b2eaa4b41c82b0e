# Third review: replication

**Read,** whole: `replica` with its `core`, `store`, `snapshot`, `blob` and `peer`; `cosign`, `floor`, `reset` and `merklelog`, with their drivers;
`sys/durable`, `keyfile`, `lockfile`, `cache`, `sched`, `admin`, `lag` and the pacers; docs/ledger.md, and the runbook from replacing a replica on.

**Tried.**
- Three real replicas started together, with every sync delayed by 100 to 460 ms.
- Twenty resets of three real replicas, up to two of them wiped, with some 210 kills at random moments of `floor`, `plan`, `apply` and the next start. All came back.
- The outside check, with a deaf leader at 4 of 5, and with an upgrade from version 2.0 under kills, power cuts, wipes and a full disk. Both passed.
  Its mix of power cuts, full disks and failed or wrong reads ran twice. On overfull cores a seal was late. Alone, a cancellation was refused first as `Expired` and then as `TooLate`.
  With lost disks, a bar and a reset at 4 of 5, 11 ballots in line were lost: the reset came at a close, and four blank replicas were still copying blobs 4 s into a G of 5 s.
- 8,000 new schedules of the core, 800 with slow disks, and 1,500 in which as many peers as can be spared are down or fail to list their blobs.
- A power cut at each operation of a start.

**Found and mended.**
- [Slow disks made each election void the last](slow-restart-loses-voters.md), and a start made 48 syncs in a row. About 14 are left.
- [A blob that could not be read was counted as held](restart-forgets-a-damaged-blob.md), in two ways, and in a third was dropped.
- [A list that failed at once kept a replica at the gate](list-fails-before-the-poll.md).
- [A power cut during a start could spoil the database](power-cut-keeps-the-marker-alone.md), on a file system that reorders names.
- [A deaf leader](deaf-leader-stops-the-ledger.md), and [a damaged key file](identity-has-no-checksum.md).

**Seen by reading,** and mended later: [the scrub's first blob](scrub-always-begins-at-the-first-blob.md), [a plan applied again](plan-applied-after-a-start.md), and [the keys folder's lock](keys-folder-is-not-locked.md).

**Not tried.** Real power cuts, Windows and macOS, a database of over 500 MB, a replica that lies to its peers on real processes, and kills during a bar.
