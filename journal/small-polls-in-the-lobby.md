# Small polls in the lobby

**The problem.** At three times the load, other polls' voters [waited 14 s, and 253 were lost](the-lobby.md). Many came long after the crowd had stopped coming, when the newest caller should have gone first.

## Three causes

1. **A full lobby leaves newcomers in the kernel's queue,** which is in order. It had a quarter of the process's files, while the pools behind it stood nearly empty.
2. **Most of its places were held by callers who had hung up.** A Go voter who cannot open their poll dials every gateway, and again after 30 s. So 8,400 voters had over 25,000 connections.
3. **A caller who dialled again hid the newest,** since both went to the back of one list.

**Now** the lobby borrows the places that are free behind it, so it has up to 32,768. When full it closes those who have hung up. Newcomers have a list of their own, for 5 s, and one who has given up there is not new.

## Measured

`crowd-opening-3`, cut to 8,400 voters in 20 s and ten small polls with 328 voters. All nodes shared one core of a crowded machine. Each row is one run, and the three changes were not run apart.

| Files; the kernel's queue | | Small polls' voters lost | Their median wait, s | Their worst, from 5 s after the crowd's last voter | The crowd's receipts a second |
|---|---|--:|--:|---|--:|
| 20,000; 2,048 | before | 104 | 23.8 | lost, for 40 s more | 88 |
| | **after** | 69 | 2.9 | 5.0 s | 98 |
| 5,100; 700 | before | 114 | 25.2 | lost, for 40 s more | 92 |
| | after | 146, one of them owed | 39.6 | lost, for 40 s more | 76 |

So it helps while the lobby can hold the crowd. In the last row it cannot, and that run was worse. Its machine was also slower: keys took 2.5 s against 0.3, before any voter came. It was not run again.

## The limit

**Those who come during the surge are still lost,** if their poll closes before they are drawn. So both `TestBug`s stay, and the target of 5 s is missed.
A handshake and a look-up are over a third of what a voter costs a gateway. At three times the best rate they alone need more than the gateways have, and until they are done nothing tells one poll's voter from another's.

| Weighed | Why not |
|---|---|
| The client names its poll, or says that its serial is low, in its first bytes | A browser cannot, so only the lab's voters would gain |
| A host name for each poll | It needs wildcard certificates, and shows the network who votes where |
| Large polls keep off one gateway | A browser goes where its link says, and the crowd loses a quarter of four gateways |
| Accept everybody, and close those who have been here before | They are back in a second or two, and a browser shows an error |
| A Go voter opens its poll at two gateways at most | It cannot yet know how near the close is, so one honest gateway would no longer be enough |

## Room while a gateway is behind

A gateway that is 0.4 s behind gives room to only 32 voters a second. We tried letting each pause earn some more, in `lab/crowd`, with the boxes stalled for 11 s at 70% of the gateways' rate.

| Room that a pause earns | None | A quarter | One | No bound |
|---|--:|--:|--:|--:|
| The last receipt, s, with shared connections; with their own | 172; 138 | 177; 136 | 167; 133 | 148; 127 |
| The seal of a crowd at a close, with handshakes on shared cores, s | 75 | 83 | 86 | 85 |

It gains little far from a close and loses near one, so it was not kept. The change was to count pauses in `queue.Queue`, and add that share of them to `Burst/4` in `HasRoom`.

## A ballot's CPU

`crowd-steady`, cut to 30 s, with two cores for the gateways and two for the other nodes. The three builds ran side by side on a quiet machine, and changed cores each time. The lab's six cores were full for part of each run.

| ms a ballot | 3.1 | Now | With profile-guided optimisation |
|---|--:|--:|--:|
| First run, in which all were slow | 13.89, and it collapsed | 6.19 | 6.24 |
| Second | 5.15 | 4.68 | 4.72 |
| Third | 4.97 | 4.55 | 4.58 |

**That is 0.91 and 0.92, where the target is 0.7.** Profile-guided optimisation gains nothing, since the hot code is assembly and the kernel.
A gateway now sends whole TLS records from the start. Its small first ones made four writes of a poll's key, where two will do. That was not timed alone, and by the profile is about a hundredth of all.

| Of all nodes, in the third run | Share | Why it stays |
|---|--:|---|
| Gateways | 49% | A quarter is the handshake: X25519, ML-KEM and a signature, in Go's TLS. A fifth is system calls. Our own handlers are a fifth, with the signatures |
| Boxes | 34% | Half is proofs and signatures, which each of three must check. An eighth is writing the ballot |
| Replicas | 17% | Most is there at rest, and sets how soon a fault is found |

To reach 0.7, a quarter of all this must go, which is half of the gateways. That takes another TLS and HTTP/2 server, or giving up the post-quantum key exchange, which alone would save about 2%. Holding a connection's writes together might save 3%, and was not built.
