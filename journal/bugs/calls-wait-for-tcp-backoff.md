# After a cut, calls waited for TCP's backoff, and voters in line were lost

**Showed.** On real processes, with packets really dropped. The replicas were cut off for 17 s, and were ready again 7 s before the seal's last moment. None of ten voters in line was counted, in two runs.
The cuts of the lab and of the outside check are proxies, whose kernels acknowledge, so they could not show it.

After a cut of six members for 115 s, the gateways' ends of their streams waited 100 s more. The streams looked sound, and ten voters in line were lost, in five runs.

**Found by** the tester u-ballots.

**Cause.** A node has one connection to each replica. The kernel sends lost data again after 0.2, 0.6, 1.4, 3, 6, 13 and 26 s, and every call and probe queued behind that. HTTP/2's pings gave the connection up only after 30 s.

**Fix.** A connection that a node has dialled is closed once the kernel has sent the same data again four times in a row, and the next call dials anew. The same case then counted all ten within 0.6 s.
`TCP_USER_TIMEOUT` would also have ended connections to a replica that is only paused.
Both ends of a member's stream do the same after six times, which is 13 s. Once the cut is over, the member's next keepalive finds the stream gone, and it dials anew. The second case then counted all ten, those who had waited 13 s after the cut.

**The first fix caused a bug,** which the tester v-nodes found. A cut of 8 s threw away dealings that had been uploading for 27 s at half a megabit, and the poll failed as `KeyGenTimeout`.
So a connection that had been behind with its sending for 2 s is now kept for 30 s, as it used to be. To keep it only as long as its upload had taken was not enough: a cut of 16 s still failed the poll. Both cases now have their key within 47 s.

**Cost.** A cut of over 3 s now costs a handshake, and an upload that had taken under 2 s. A connection that is kept waits for the kernel, as it used to. A busy connection is looked at twice a second. An idle connection whose link suddenly queues for over 3 s may be closed too.
It works only on Linux, and not for a cut beyond a `--proxy`.

**Test.** `go test ./internal/net/transport -run 'BackedOff|DoesNotRead|ACutConnection'`, `go test ./internal/node/gateway/members -run OutlastsACut` for the gateway's end of a stream, and `go test ./internal/net/stream -run BackedOff` for the operator's.
