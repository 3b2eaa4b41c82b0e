# Some pictures and a poll's file took gigabytes

**Found by** running the commands under a cap of 3 GiB, after [a thin picture](thin-picture-kills-the-console.md) had killed the console.

**Showed.**

| File | Peak | Now |
|---|--:|---|
| An interlaced PNG of 16 bits a channel and 119 million pixels | 1,860 MiB | refused unread |
| A progressive JPEG as large | 1,753 MiB | refused unread |
| A progressive JPEG of 49 million pixels | 747 MiB | the same |
| A poll's file of 16 MB, with 8 million options | over the cap, and a crash | refused unread |
| Rolls of 60 MB, with 31 million rows or 58 million cells | 486 and 565 MiB, and refused | the same |
| Ranked ballots of 60 MB, for `count` | 1,901 MiB | the same |

**Cause.** Only a picture's pixels were bounded, and one takes from 1 to over 20 bytes. Nothing bounded the items of a poll's file.

**Fix.** A picture's header gives the most that it can take, which may be 900 MB. A poll's file may have 500,000 of the marks that begin an item.

**Not changed.** `count` takes some 30 times the size of its file. A bound would refuse real elections on machines that can hold them, and no small file takes much.

**Cost.** A progressive JPEG may have about 49 million pixels, and a WebP 78.

**Test.** `TestAPictureThatWouldTakeTooMuchMemoryIsRefusedUndecoded`, `TestAPollsFileOfCountlessItemsIsRefusedUnparsed`.
