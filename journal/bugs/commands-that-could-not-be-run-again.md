# `export`, `devnet` and `genesis fetch` failed when they were run again, or with a gateway down

**Showed.** An export that is killed left half an archive under its final name, which the next refused to replace. After a failed founding `devnet` said only "file exists", and a second one in a running folder said that it was up.
`genesis fetch` asked only the first gateway.

**Cause.** The archive was written in place, nothing locked the folder, and the others were never tried.

**Fix.** An archive gets its name when it is whole. `devnet` locks its folder, and says what to delete. The next gateway is asked.

**Cost.** A killed export leaves a `.part` file.

**Test.** `go test ./internal/cli -run 'TestAnArchiveHasItsNameOnlyWhenItIsWhole|TestCommandsKeepWhatIsThere|TestGenesisIsFetchedFromTheNextGateway'`
