# Bugs of version 4.0 that have had no attempt, and have no test

**Found by** independent tests of version 4.0, and by reading its journal. None has been played again on version 4.1.

## At the limits

- 1,500 polls that closed together, with a restarted gateway and a paused ledger, did not recover in two runs of two. A third run, whose observers shared one client, did.
- An observer prepares 48 polls at a time, so thousands on a dead shard hold up other polls' results.
- A killed replica took about 40 s to be level again under load.
- With over half of the stake dead, every new poll is refused for three days.

## The commands

- A write that is repeated after it expires can get `Expired`, though it was made.
- `vote --change` cannot change an election's whole ballot. `vote` called a true refusal unproved beside a dead gateway.

## The pages

- In a paper election, members' pages show the online leader and never the winner, and a region with too few online ballots is told that too few people voted.
- A motion that was set aside gives its planned close. The log has a refused action as done. The help desk sees who has voted, which the guide does not say.
- A corrected members file drops the chosen columns. An edited invitation sends English to the members of every language. A link carries no language.
- Paper totals that are typed and not signed are lost on changing tabs. The editor deletes a question with no undo.
- The room's screen can miss the result of one of two open motions.
- A replaced link is mailed twice if invitations went from both an election and its roll.
- Moving a member offers no list of groups, searches take ’ and ' for different, and some errors speak the code's language.
