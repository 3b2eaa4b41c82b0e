# Polls that were sealed together all missed their deadline

**Showed.** In `rush-4` some 260 polls were sealed at the close + G. With processors for half as many shares again as they needed, a model of that lost all 300.

**Cause.** All their members began at once and shared the processors, and halfway through every spare joined in. Each poll had a few of its shares at the deadline. Few had anchors, which gave way to load sooner than batches did.

**Fix.** In a rush, polls that were held to the last moment begin their shares one after another, through half of the time that is left. No plain spare goes unasked.
Anchors keep a window of eight until the lag is 75 ms, and a poll's last spare anchor waits while processors are short.

**Cost.** In such a rush a share can be put off by a quarter of the decryption window. A member that is live only just after the seal may then give none, and a spare is called.

**Test.** `go test ./internal/node/operator/seat -run TestBugPollsSealedTogether`.
