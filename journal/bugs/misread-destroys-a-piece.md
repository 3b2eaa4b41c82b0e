# One misread of a sound file destroyed a confirmed piece, or condemned a key

**Showed.** In the outside check. For 2.5 s after their start, one read in eight of some members had a flipped bit. Their files were sound. Afterwards ballots were gone for good
from 3 or 4 polls of 22, and members had told the ledger that their keys were lost.

**Cause.** Each of these took one read for the truth. A prune copied records unchecked over the sound file, and dropped any whose header the scan had misread.
An opening cut off a last record whose header was misread. A key that failed its checksum once was damaged. A replica dropped a blob from its index after two wrong reads, and it might have been the only copy.

**Fix.** A prune checks each record as it copies it. It leaves the file alone if one fails, or if any of its bytes made no sense to the scan. A file is cut only where a sound header
shows a torn record; other bytes stay, and new records follow them. A secret is damaged only if it reads the same four times running. If its reads go on differing for 10 s, the operator does not start.
A replica fetches a blob that reads wrongly again, but keeps its own bytes until it has it.

**Cost.** A file with damage, or with a header torn by a crash, keeps its unaccepted pieces until the retention ends. A read that is wrong in the same way every time is still taken for damage to a key.

**Test.** `go test ./internal/node/operator/piecestore ./internal/node/operator/keyring ./internal/node/ledger/replica -run Misread`. `FuzzScan` required that all after the last sound record be cut off, which was the bug.
It now requires that no sound record is cut, and that what is cut is a torn record.
