# A running box did not mend a lost folder

**Found by** an independent test of the ballot's path.

**Showed.** 45 s after its folder was deleted, a box had taken and fetched nothing. A restart mended it.

**Cause.** Only a failed write had the folder opened again, and the check of free room refused every ballot before one. With only a segment deleted, the box went on signing for what it wrote to the unlinked file.

**Fix.** Each round of tidying checks that the stamp, the index and every needed segment are there, and that no segment has shrunk. If not, the folder is opened again, as after a failed write.

**Cost.** One `stat` of each segment every 5 s. For those seconds the box is a lost disk that does not know it.

**Test.** `go test ./internal/node/box -run DeletedUnderIt`
