# A kill in `found join` could leave a copy of the seed that the founding erases

**Showed.** A `.tmp-*` file in the keys folder was a second name of `founding.key`, and stayed after the last round. With it the sealed values in the
public deals can be opened.

**Cause.** A new file is written under a temporary name and then linked. A kill between that and the removal leaves both.

**Fix.** The last round removes the folder's temporary files before the seed.

**Cost.** None. A keeper whose founding with version 2.0 was killed should delete `keys/.tmp-*` by hand.

**Test.** `go test ./internal/node/ledger -run TestAFoundingLeavesNoCopyOfItsSeed`
