# A poll's secret lives only as long as the poll

## The problem

An open poll pinned its members' epoch keys, and those open every poll drawn in that epoch. A stranger's 90-day poll, for one coin, kept finished polls readable from stolen disks for 90 days.
An operator that had asked to leave stopped renewing its key, with the same effect.

## Options

| | |
|---|---|
| Keep the key share x itself | A plain share's proof needs the epoch key as its witness, so x alone proves nothing. It needs a public commitment to x, which is what an anchor is. |
| Anchor with a random opening, and sync each before it is sent | The first design. Anchors near a close would have to be synced too, as the epoch may end just after: 2,400 files of 129 KB in a rush of 300 polls, each synced twice and then overwritten (computed). |
| **Derive the opening from the epoch key and the slice** | Nothing is written until an epoch ends with the poll open. An anchor that was sent earlier is opened by deriving it again. A member that restarts before the close now gives an anchored share, not a plain one. |

The argument is in [cryptography.md](../audit/version-2.md#opening).

The file holds the whole anchor, proof and all. The seed alone would do with the ledger's copy of the anchor, but a member that had the opening, had lost the key, and had not yet got its anchor logged
would then depend on one replica's word to know whether it could still decrypt.

The rules keep no record of freed epochs. An epoch's uses only ever end, so the rules look when one does, and only the last finds no other. That walks the open polls, but only for an epoch that is already past.
The property test checks from the log alone that each epoch is freed once, neither early nor late.

## What we got wrong

- We made every anchor's opening derived, including those of `PrepareAnchoredShare`. Three tests that need two different anchors from one member then failed. That function keeps a random opening, and the operator no longer uses it.
- The first draft derived the seed after opening the slice. Had the key been erased between the two, the seed would have come from zeros, and the anchor would have published x. It is derived first, so the slice then fails to open.

## Seen

`quorumglass-lab secrecy`, with epochs of 5 s: two polls pin the same 11 keys. Once the first has ended, every folder and log holds none of its secrets and opens none of its 12 ballots, while the second is still voting.
That one completes after all 11 members are killed and restarted, ten or more epochs after its draw.
