# A pass that had been written was written again for the next voter

**Showed.** The register still had `--voters 1 --credentials dee.csv` as unfinished, though the file was there, as after a kill at the last step. The next
`--voters 1 --credentials eve.csv` wrote the very same pass.

**Cause.** Two commands that ask for one nameless voter look the same, and a second file name was taken for a way round a file that could not be written.

**Fix.** A command with another file takes over an unfinished issuing only if the first file does not hold its passes. Otherwise that is ticked off, and
the command gets new numbers.

**Cost.** None. If the first file has been moved away, the two commands still cannot be told apart.

**Test.** `go test ./internal/cli -run TestAPassThatWasWrittenIsNotWrittenForTheNextVoter`
