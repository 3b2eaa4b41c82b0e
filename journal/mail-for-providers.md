# Mail that large providers take

## The problem

Version 2.1 was tried against a mock, and read against providers' notices. None was contacted, then or since.

- It had no OAuth, and Microsoft turns password sign-in off by default from the end of 2026.
- It said `EHLO localhost`, which Google's relay is widely reported to answer with 421.
- After 4 s of `454`, the console was still paused six minutes later, with 61 messages waiting.
- At 30 a minute, 50,000 invitations take 28 hours. A poll that closed in 24 got no warning.
- A sender at `müller.example` went out raw, and a recipient there was refused.

## Options

| Matter | Chosen | Not chosen |
|---|---|---|
| Consent | The code flow with PKCE, to a port on loopback | The device flow, which Google does not offer for mail. An application's own credentials, which can send as others |
| The client ID | The organiser's own | One of ours: somebody would have to own it, and pass Google's review |
| The command's token | Printed, and taken from the environment, like the password. A newer one lasts for the run | In the register, which promises to hold no secret. So a provider that takes each refresh token only once works only in the console |
| `EHLO` | Our own few lines up to STARTTLS | go-smtp greets with `localhost` before a name can be set. `net/smtp` asks for SMTPUTF8 on every message |
| STARTTLS on loopback | Used if offered, with no check of the certificate | Checked: a local server with its own certificate would stop working |
| The budget | Counted from the messages sent in the last 24 hours | A counter, which would be a second thing to keep true through a crash |
| 4xx | A message waits 15 s, doubling to 32 minutes, for a day. After five in a row the sender backs off, to two minutes | Waiting only by message: a throttling server is still asked at the full rate |

A plain back-off starves under greylisting, where every first try is put off: new messages go first, so nothing ever succeeds.
So every other try during a back-off is a message that was put off before. An hour of 4xx takes at most 45 tries, and no person.

The relays' headers against click tracking, the scopes and the daily limits are from memory of their documentation. Exim shows only that they are sent.
`List-Unsubscribe`, checks of SPF and DMARC, and reading bounces were not built.

## Times

`HEAVY=1 go test -v -run TestTimesOf ./internal/organiser`, three runs on two cores of a crowded machine:

| | 10 voters | 50,000 |
|---|---|---|
| Queueing the invitations | 6 to 9 ms | 390 to 615 ms |
| One message, with its synced mark | 6 to 10 ms | 7 to 9 ms |
| A poll's status | 1 to 2 ms | 650 to 830 ms |

The status was the worst. `poll invite` read it after every half second of sleep, on the store's one connection, which the sender needs too.
It now reads only the count that is waiting, in 12 to 14 ms. With no limit on its rate, the command sent 75, 67 and 61 messages a second before,
and 139, 168 and 139 after, in alternate runs of six seconds on 50,000 voters. An open page of the console still reads the whole.
