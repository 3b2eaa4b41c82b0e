# A second answer was told that it was counted

**Showed.** `vote LINK No` after `vote LINK Yes` exited with 0, and printed "was counted".

**Cause.** The command sent the saved ballot again, and could not tell whether it held the answers given now.

**Fix.** Beside the ballot it keeps two HMACs under the pass: of the answers as typed, which needs no network, and as parsed. Other answers are refused, and nothing is sent. Without the marks the ballot is sent, but a command with answers exits with 3.

Keeping the answers, or a plain hash, would show the vote to whoever reads the folder. Deriving the ballot's randomness from the pass needs no file, but would show every vote to the organiser. Refusing every second run would break "run the same command again".

**Cost.** Whoever has both the file and the pass can try every answer. Any way of telling the same command from another allows that.

**Test.** `go test ./internal/cli -run TestASecondAnswer`.
