# New polls, a restart or a handover silenced an operator whose disk was slow

**Found by** a tester of version 4.0.

**Showed.** With syncs of 50 ms, 450 new polls held up another poll's shares until it failed as `DecryptionTimeout`, and the members said that their disks hung. With 400 open polls, a restart or a handover stopped every operator for 40 s, with the same end.

**Cause.** `Keep` held the epoch key's lock through both syncs of a new opening, and every answer needs that lock. And a start synced each opening and its folder, one after another, before anything else.

**Fix.** Each job has a lock of its own, which its `Keep`, its answers and its erasure take. So an answer is still either copied into the opening or finds it there, and an opening counts as kept only once it is synced. Sixteen are written at once, and the wait for a place is not counted as the disk's.

A start only reads the openings. Each is synced, with its folder, before it is relied on: for a share, or to erase an epoch key. If that sync fails, it is written again first. Epoch keys are still synced at the start.

An opening whose writer died now stays unsynced for longer, so a power cut has longer to tear off the answer that it inherited. `ReadBack`, which comes before an epoch key is erased, therefore copies the key's answer if the opening has none. That also closes the same gap in 4.0, for a cut in the midst of the writing.

The erasing after a reset, and the mending of a folder that has gone, also went one file at a time. They now take sixteen.

**Options not taken.** To register an opening before it is written would let a key be erased on the strength of a file whose sync then fails. To sync all files side by side at a start still grows with the polls.

**Cost.** Two more syncs for a poll's first share after a restart. Both of the tester's cases now give their result in 3.5 s.

**Test.** `slowdisk_linux_test.go` in `operator/keyring`.
