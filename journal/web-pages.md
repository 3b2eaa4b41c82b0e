# The voting page and the explorer

All figures here are measured, in Chromium 156 on a 32-core Xeon that was shared with other work
(load average 40 to 850). Nothing was tried on a real phone, in Safari or Firefox, or with a real screen reader.

    go test ./web/browsertest -run '^$' -bench . -benchtime 10x

## The first load: 2.34 MB, against 2.5

The page runs the product's own Go, so that there is one ballot code and one set of checks. The price is
the Go runtime and protobuf's reflection: 9.5 MB of WebAssembly. All else is 104 KB, half of it a font.

| Option | WebAssembly on the wire | |
|---|---|---|
| gzip | 2.31 MB | where we began |
| gzip, after `ballot` took in a faster Ed25519 library | 2.40 MB | the page came to 2,501,434 bytes |
| gzip, without inlining in protobuf, JSON, reflect and the like | **2.24 MB** | chosen |
| gzip, without inlining anywhere | 2.11 MB (GNU gzip, which is about 1% smaller) | the field arithmetic lives on inlining; not timed |
| brotli 5, 9, 11 (in Node, on an early build whose gzip was 2.27) | 1.93, 1.87, 1.64 MB | 0.3, 1.7 and 22 s to build |

Brotli is the next step if the limit nears. It lost for now because browsers ask for it only over HTTPS, so the
binary would carry both copies, and it is one more dependency. The limit was crossed within half an hour of the page
landing, by an import that had nothing to do with it; size is not speed, so a test asserts it.

## From tap to ballot: about 0.55 s at a quarter speed, against 1 s

DevTools' CPU throttle would have been a false measure. The benchmark also times a fixed loop in a worker,
and under the throttle that loop is no slower. So it instead stops all of Chromium's processes for 12 ms of
every 16, which slows the worker, the compiler and the drawing alike.

| The final build, 10 fresh pages each | Worker's loop | Questions shown | Tap to ballot: median, worst |
|---|---|---|---|
| full speed | 509 ms | 0.5 s | 108, 130 ms |
| DevTools, 4 times | 536 ms | 0.9 s | 163, 196 ms |
| running a quarter of the time | 2,632 ms | 3.3 s | **573, 823 ms** |

Being stopped costs more than four times (5.2 here), and the machine's other work adds to it. Two earlier
builds gave 508 (worst 651) and 514 (803). **Runs during the load's peaks missed the limit**: with medians of 575 to
1,552 ms, and single taps of up to 2.7 s. A quiet machine was not to be had.

A browser compiles WebAssembly well only after it has run, so the page makes a ballot in nobody's name while
the voter reads. With a second to read, that took the first ballot from 141 to 89 ms (medians of 7, alternated). The
benchmark's voter does not read, and showed no gain (94 and 93 ms); it stays that way, as the worse case.

## What the page keeps

- The **pass** goes from the fragment to the tab's session storage, and is dropped with the receipt. The address
  becomes `#poll/serial`, which is no secret and later finds the receipt.
- A **ballot** is stored only when the voter casts it, after its opening has been dropped. Storing it when it is made
  would save a tap after a reload, but would leave either an opening on the disk or a ballot that cannot be challenged.
- **Two tabs** share that one stored ballot: the second turns into a sender of the first's. There is no lock, since
  `navigator.locks` needs HTTPS and the demo has none. If both cast in the same instant, the ledger picks one and the other shows its receipt.
- A receipt that fails its check does not drop the ballot. Only a refusal that would be repeated does.
- There is no service worker, so a reload while offline shows the browser's error page. The ballot is still there afterwards.

The first challenge file held the signed ballot, so whoever checked it could have cast the voter's test
vote. A review of the cryptography found that; the file now lacks the signature.

## The explorer asks again, and does not watch

A job is 4,935 bytes of JSON with eleven members, and a detailed watch sends it several times a second while its
turnout grows. Even asking every 2 s would be 1.5 MB each time for 300 polls. So `ListJobs` got `brief`, 230 bytes a job.
Only one page of rows is in the document, and a refresh changes only the nodes that differ, which keeps the focus.

| 300 live polls, 2,000 operators, nothing cached | Bytes | Rows shown | Keystroke to frame |
|---|---|---|---|
| polls | 134 KB | 144-170 ms | 6-10 ms |
| operators | 580 KB | 162-195 ms | 14-17 ms |

There, 20 operators run and the rest are only registered, and nobody is voting. Each viewer costs the ledger two list reads
every 2 s, uncached; a crowd of viewers would want a cache at the gateway.

The explorer loads the WebAssembly only to verify (1.0 s in all, for 6 proofs). So JavaScript lays out means and medians a
second time, and a test holds its CSV and JSON equal to the command's. The check compares what the page *shows* with what the log
proves; otherwise a gateway could lie to the first request and be honest to the second.

## Checks that could not fail

Faults planted in a page (a foreign image, `innerHTML`, a wide box, grey text) showed that axe-core passes any text over
a gradient unjudged. The scan now turns the background's glow off first. And no test noticed the receipt's tick lying on top
of its heading: only looking at the screenshots did.
