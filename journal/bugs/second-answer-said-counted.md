# A second answer was told that it was counted

**Showed.** `vote LINK No` after `vote LINK Yes` exited with 0, and printed "was counted".

**Cause.** The command sent the saved ballot again, and could not tell whether it held the answers given now.

**Fix.** Beside the ballot it keeps two HMACs under the pass: of the answers as typed, which needs no network, and as parsed. Other answers are refused, and nothing is sent. Without the marks the ballot is sent, but a command with answers exits with 3.

Keeping the answers, or a plain hash, would show the vote to whoever reads the folder. Deriving the ballot's randomness from the pass needs no file, but would show every vote to the organiser. Refusing every second run would break "run the same command again".

**Cost.** Whoever has both the file and the pass can try every answer. Any way of telling the same command from another allows that.

**Left.** An independent list of the promises counts that as a leak by default. The command itself is the leak: it must give a receipt for the same answers and refuse others, so whoever can run it in that folder can guess.
Deleting the marks once there is a receipt would end that. But a script that lost the output would then be told that a counted vote was refused. So they stay, readable only by their owner. `TestBugAVotersFolderAndPassShowTheirVote` stands for it.

**Test.** `go test ./internal/cli -run TestASecondAnswer`.
