# Edition 4: a seal that rests on evidence

## The problem

Independent tests of version 3.0 lost timely voters in a dozen ways, often with no warning. One cut of a site turned 4–5 into 4–0, and the audit called that established. A gateway that was back in 2 s lost the holders of its tickets. An outage of 302 s sealed a poll with nearly 12 hours unused.

Two rounds had patched such cases one by one. A review of the design found three causes beneath them:

1. The seal came as soon as nobody was known to wait, after 3 s of silence.
2. A result was clean unless trouble was reported, and the faults that shut voters out also lose the reports.
3. Outages were allowed for in five places, each in its own way, and G and a gateway's steadiness were missed.

## What was chosen

[The ballot's path](../docs/ballot-path.md#the-seal) has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a beat says | All the breaks that can still matter, as spans. The rules judge them at the seal | Flags for what fails now, as in edition 3: an outage loses them. One time for each URL's last failure: a blip after the close would hide one before it. Any failure as a break: a stranger who trips their own rate limit would mark every result |
| How long doubt lasts | D = G/10 − W from a run's lapse, or from the close | Starting D again at each event. In a prototype, one gateway of three that restarted every 20 s held the seal for all of a two-minute run |
| No gateway is left | With a window of over a minute, wait until the last moment | Waiting only if one may have given tickets. That needs a memory of every gateway since the key, and it only hastens the refund of a poll with no ballot |
| Time | One set of unserved spans, from which every wait is worked out when it is needed | Moving each stored time on at each outage, as edition 3 does. That is how one was missed, and spells that are reported twice cannot be added up |
| A lost run's counts | Keep the run while any unsealed poll looks back to it | Copying them into each poll: one lapse would rewrite up to 50,000 records |
| A shard's outage | It stops G while every live run of the settings' gateways says so | Counting a poll's own gateways, which lets an organiser veto it. Letting it hold with no live run, which is true of nobody |
| Replicas that are cut off together, and keep their quorum | G stops once no gateway is live and every operator is away, which takes about 30 s | Letting G run whenever no gateway is live. That was the design, and the first test on real nodes lost 3 of 3 voters to it. Stopping G for every such time would leave a 12-hour poll's members five minutes |
| A failed look-up | It is logged as `unreachable` | A field of its own. Version 3.0's JavaScript verifier would have shown no warning, and both of its audits would call the seal wrong |
| Which rules count a poll | `count_edition`, in the seal | A field of the request. Its digest covers every field, and operators and clients of 3.0 would work out another |
| Too few ballots after an outage | `LedgerUnavailable`, if the seal comes only at the deadline | The same for any seal that was cut short after more outage than service. Two simulated schedules then failed before their deadlines under a reason that promises not to |

The first draft had nine faults, which a second review found before any of it was built. Most of the right-hand column comes from there.

## What it costs

These follow from the rules, and the rules' tests show each to the second.

| Case, with a default window | Edition 3 | Edition 4 |
|---|---|---|
| No fault | at the close | at the close |
| A gateway dies or restarts 1 s before the close | + 2 s | + 29 s |
| A listed gateway is dead throughout | at the close | + 27 s |
| Every gateway is out | + 15 s | 3 s after one is back, or + 5 min |

- Members who leave while a seal waits give no share. Lost voters are worse.
- With a window of over ten minutes the last moment can pass the close + G. A lying gateway can let late voters in for as long as a real outage lasts. If it is the only live one, it can feign its shard's outage until the reserve. No tally exists by then, and `after_close` counts them.
- Version 3.0's audit calls a poll faulty if its seal has a new field. At first every new poll had `count_edition`, and a run of that audit showed the harm. Now each field is set only where it changes something: a ranking for several seats, or a seal after the close + G.
- A poll with spare voter numbers now warns of a gateway's trouble even if its whole roll has voted.

## How it was brought in

Until the edition begins, a command with any of its fields is only a tick, as it is to a replica of 3.0, which cannot decode it. A plain refusal would differ: a tick seals polls, and a refused write does not.

The upgrade trial was run once from the programs of 00e7411c (`quorumglass-lab upgrade --bin OLD --next NEW --profile toy --spare 60s`), with 18 nodes on one machine. Old and new replicas ran side by side, the edition began at 34.5 s, and all 45 polls completed with no promise broken.
`internal/lab/recordings` has a network of that commit too. It has no poll that awaits its draw.

## Panics inside Apply

The review listed four, each of which would stop every replica. No input reaches them:

- A plan fails only for a policy that admission has refused, or a cell that `judgeRow` has.
- A committee is refused only for a repeated member or a malformed key. The draw repeats nobody, and `checkNextKey` has checked each key.
- A registry is refused only if it is out of order, or a stake is zero or overflows. The roster is kept sorted, the least stake is 1, and all money is under 2⁶³.
- A registry has no text, so it can always be encoded.

They stay as panics: code that failed the poll instead could never be tested. The rules' fuzzer ran only edition 2, so `FuzzCommandAtASealOfEdition4` was added.

## What it leaves

An outage that reaches the reserve still loses voters. With a window of up to ten minutes the reserve begins at the close + G, so those polls gain no time.
A poll that loses voters stays Complete, and warns: to fail it would let any voter sink any poll.
