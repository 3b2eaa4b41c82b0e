# Edition 5: its formats, and why it is off

Several people build on edition 5 at once, so its number and its fields land before its rules are whole.

## How it is off

`rules.LatestEdition` stays 4. That is what every node reports, so no network goes on to edition 5, and
`genesis.NewEdition` stays 4, so no command founds one in it. A test founds one by setting the genesis's edition.
To play an upgrade on processes, `trial.BuildNextEdition` builds the product with `LatestEdition` raised.
**To turn it on,** raise both constants, and delete `latestBegun` and the draft's case in `State.Halted`.

| Option | Verdict |
|---|---|
| A flag or an environment variable | A switch in the product, with which a keeper could begin rules that will change |
| A build tag | The usual tests would never play it |
| Run edition 5 whenever the log begins it | If a later build began the finished edition, a replica of this one would run the draft beside it, and go astray where it should stop |
| **Run it only in a network that was founded in it** | **Chosen** |

Its fields are numbered from 300 in older messages, and an earlier edition takes a command that has one for a tick, as 3.1 does.
That test now runs on every command of edition 4, so it visits only the fields that can lead to such a number, and never a bundle's rows.
