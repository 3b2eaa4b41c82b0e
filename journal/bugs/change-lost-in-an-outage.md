# A change of vote was lost, with no warning, if the ledger was out over the close

**Showed.** The replicas were down from 3 s before the close until 2 s after it. A change sent 2 s before the close was told `TooLate`. The earlier vote was counted, and the seal was clean.

**Cause.** A gateway dated a change only once the ledger had shown its parent. It took "no answer" like "no", and so gave no ticket and kept no trace.

**Fix.** If the ledger says neither, the change gets its ticket and is awaited, but is not queued. A stub waits 0.4 s for that answer. The parent is asked for again at each request.

**Cost.** While the ledger is out or slow, whoever has a voter's pass can have an invented change awaited. That can delay the seal as a stalling voter does, and bring a needless warning. It is never stored.

**Test.** `go test ./internal/node/gateway/casting -run 'TestAChangeOutwaits|TestAnInventedChange'`.
