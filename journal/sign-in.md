# Sign-in: who is a member

The example with passwords had no TLS, no limit on guesses, and numbered members by their line in a file. Organisations have a provider already.

| Option | Fault |
|---|---|
| The address alone | Some providers let anybody type any address |
| A verified address | An address passes to a new member, and a member who gets a second address gets a second link |
| A subject alone | Safe, but few organisers have a list of subjects |
| Anybody in a group, enrolled at their first visit | Each first visit is a write to the ledger. The electorate is unknown, so a quorum means nothing, and whoever can make accounts can make voters |
| **The roll decides. A verified address or a fixed claim finds the member, and the first subject keeps the link** | An address that changed hands before the first sign-in goes to its new holder, as an invitation would |

A group only narrows the roll. A link is derived and never stored, so a visit writes at most one row, and no crash can make a second link.

- **The rows refer to no roll.** A restore replaces the rolls, and would have forgotten every sign-in since the backup. They are digests under the registrar's key, and a restore merges them.
- **A new weight keeps the account.** On a standing roll it makes a new link, which would otherwise have been free for any account with the address.
- **Case is ignored for ASCII only.** The roll's own folding turns the Kelvin sign into `k`.
- **No sessions.** A table of them is lost at a restart or filled by strangers, and a signed cookie needs a key. State, nonce and verifier are derived from a random cookie.
- **A page, and no redirect.** Proxies can log a `Location`, and a page has room for the second link.
- **Claims are a map.** Go's JSON would fill a struct's `email_verified` from `EMAIL_VERIFIED`.

The client is go-oidc. The provider in the tests is oidc-provider, which puts the address only in its user info, so that path is the one tested in a browser. Google, Entra and Keycloak were not tried.

## Times

`HEAVY=1 go test -v -run TestTimesOf ./internal/organiser`, on two cores. These are the store's part, without the provider.

| | 10 members | 50,000 |
|---|---|---|
| A first sign-in, by a scan | 8.9 ms | 24.1 ms |
| With an index: a wrong guess, since SQLite still scanned | 7.3 ms | 24.9 ms |
| With the index, in a subquery | 8.4 ms | 6.7 ms |
| A later sign-in | 0.7 ms | 1.3 ms |

What is left is the synced commit. The indexes take 150 ms to make, once. The process started in 0.14 s on a standing roll of 10, and in 0.32 s on one of 50,000.
