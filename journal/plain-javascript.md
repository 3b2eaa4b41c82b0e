# The page in plain JavaScript

Version 1's page ran the product's Go as WebAssembly ([web-pages](web-pages.md)): 2.37 MB in 27 requests, and 19 s to the first question on Slow 4G, or 67 s
on 3G. An empty Go program is 575 KB compressed, so no trimming could reach 150. Those figures come from the design's prototypes. All the rest were measured on this
code, in Chromium and Node 20, on a crowded machine (load average 15 to 85 on 32 cores). Nothing was tried on a real phone, in Safari or Firefox, or with a real screen reader.

    go test ./web/browsertest -run '^$' -bench 'LinkToForm|Ballot$' -benchtime 5x

| From the link to the form, with the CPU slowed four times | Target | Measured |
|---|--:|--:|
| bytes, with the prover and the poll's key; in Arabic | 150 KB | 83 KB; 86 KB |
| requests; in Arabic | 6 | 5; 6 |
| requests in a row | 3 | 3 |
| Slow 4G; median of 3 | 3.5 s | 2.7 s |
| 3G | 10 s | 8.3 s |
| then from Cast to the receipt, on each, with one upload | | 1.0 s; 2.8 s |

| From the tap to the finished ballot, on a fresh page; median and worst of 5 | Target | Measured |
|---|--:|--:|
| full speed | | 85, 137 ms |
| the whole browser running a quarter of the time, which slowed a worker's loop 6.5 times | 1 s | 440, 798 ms |

## Three requests in a row

On 3G a request costs 2 s and 50 KB cost one, so the depth matters more than the bytes. The three are the HTML, the script, and the poll.

- The HTML holds the style, the icon and the genesis. Whoever serves the script could lie about the genesis anyway. Apart they would make eight requests, or nine with a translation.
- The look-up of an earlier receipt, the translation and the prover travel beside the poll. The form waits for the look-up a second at most: while the ledger is out it hangs, and the voter must still get in line.
- **The prover is fetched before the form is shown, though the form does not wait for it.** That costs 14 KB, or 0.3 s on 3G. Fetched afterwards, a gateway that died in those seconds would leave a voter with a form and no way to encrypt it. Only that gateway has the script.
- One hash names the folder of all the scripts and words, so they name each other plainly and the bundler rewrites nothing. An upgrade fetches all 50 KB again.

DevTools charges a request its latency and nothing for a new connection. On a real link the first gateway for a ballot is seldom the page's own, and connecting would use up
its time to say "in line", so the page connects during the review. That is reasoned, not measured.

The first count of requests in a row gave 2, 3 and 4 for the same page: a script is asked for before its HTML has ended, and a worker starts late on a busy machine. It now counts waves by when they began.

## What is built is checked in

| Option | Why not |
|---|---|
| `make` builds it, as it did the WebAssembly | `go build` and `go test` on a clean clone gave a gateway without pages |
| the gateway links esbuild, and bundles at its first request | one binary is every kind of node, so each operator would carry a compiler |
| **checked in, as the protobuf code is** | chosen. It can go stale, so a test bundles again and compares. A merge's conflict in it is mended by `go generate ./web` |

## The prover

A ballot is a function of its seed, so the test is equality with Go's: six pinned vectors, and 200 random polls (3,000 once) of every kind, with groups and up to 2^50 of weight.
A prover that forgot its masks would still verify, and only this would catch it. It takes about 50 ms once warm. Elements are doubles, multiplied by Dekker's method, as in the prototype, whose time depended on the vote: it kept the sumcheck's table in plain arrays,
where V8 stores small integers in another way. Here every secret is in a Float64Array.

| `node web/moduletest/timing.js 30`; a leak is a t above 5 | Takes | t | Five standard errors |
|---|--:|--:|--:|
| no secret | 52 ms | 1.0 | 2 ms |
| a planted `%` | 82 µs | **352** | 0.4 µs |
| a whole ballot, by its pick; by answers of every kind | 54; 61 ms | 1.3; 1.5 | 2; 3 ms |
| turning answers into bits: a pick; every kind | 18; 285 µs | 1.1; 0.8 | 0.03; 0.4 µs |
| the transform, of zeros or of random trits | 58 µs | 1.5 | 0.02 µs |
| the commitment, likewise | 585 µs | 2.5 | 1 µs |
| the sumcheck, likewise | 597 µs | 2.1 | 1 µs |

This is warm code in Node's V8. Drawing trits and encrypting were timed only within the whole. It says nothing of a first run in an interpreter, which is why the page makes a ballot in nobody's name first; nor of JavaScriptCore or SpiderMonkey; nor of Ed25519, which
is @noble's, on BigInt, and not constant-time. The number of picks shows in the length of an array, as in Go. The whole ballot's time is blurred by its proof of work, so the parts are the sharper test.

SHA-256 is @noble's too. AES is 50 lines of our own, since it keys only public challenges. The browser's own
cryptography is missing without HTTPS, which the demo lacks.

## The second copy of the client

The price of all this is that the policy for finding a gateway, the log's checks, the request's digest and the reading of results now exist twice.
`web/moduletest` runs each pair on the same input. Its first run found that the roster's hash had gained a field.
The module no longer checks decryption proofs, as the WebAssembly did; its result says so in `trusted`.

The page's security policy used to allow calls only to its own site. A poll's gateways may be anywhere, so that is gone. Scripts still come only from the page's own.

## Choices on the page

- **Answers are stored**, in the tab's session and until Cast, so that a reload keeps them. Version 1 stored none. A browser may write a session to its disk, so this trades some secrecy on a shared device for not losing a long survey.
- **A folded fingerprint weakens the challenge.** A cheating device can see whether the voter unfolded it, and cheat only on those who did not. It could always guess that most would not challenge; now it knows. The guide tells a doubter to look before casting too.
- With the button always in view, a phone showed one whole question and looked complete. Questions are now numbered "1 of 3".
- Both steps have their button in the same place, so Cast ignores the first half second.
- A ranking is made with buttons, not by dragging: one code for finger, keyboard and screen reader.
- Sentences avoid plurals, so that a translator needs no rules. Only looking at the screenshots showed that an Arabic zero beside a middle dot reads as two dots; digits are now the same as the fields'.
- A reload needs the gateway that served the page. If that one has died, the voter needs the second link, and answers afresh. A service worker would mend it, but needs HTTPS.
