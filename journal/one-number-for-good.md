# One voter number for good

**Problem.** In version 2 a new link took a spare number. So a lost revocation, two copies of a console at once, or an old register could give [one member two passes](bugs/second-pass-that-no-register-sees.md), a race could give them none, and a roll of ten had one replacement.

**Choice.** In a poll of version 3 a replacement raises the generation of the member's number. It is one write, which names the roll's revision and is saved before it is sent. A stale one is refused whole, so nothing is ever half done.
The write also leaves a keyed digest of who has which number. What was left to decide is what a copy does that has missed changes.

| Option | Verdict |
|---|---|
| Refuse it for good | An organiser who has lost a laptop could replace no link |
| Take the ledger's generations | A pass follows from its generation, so the next reminder would send the new link to the very address that it was taken from |
| **Take them only if the ledger's digest is that of the copy's own list** | Replacements at the same address are caught up with no question. For others the organiser is asked, as before, and the digest checks the answer: a wrong one brings no link back |
| Also add nobody until the digests agree | Nobody knows which number went to which missed voter, so they might never agree. The organiser's word is still taken for additions |

The digest leaves out generations. So a copy that is behind can replace a link at the same address, and pass the ledger's digest on unchanged.

**Wrong guesses.**

- That a copy may write the digest of its whole list. One that had been told a wrong address would then match its own digest, and take up the link. Members whose links it lacks are now left out.
- That the roll's size and generations show everything that a copy has missed. If the ledger loses a replacement and another copy makes its own, both have generation 1. Only the digest differs, so it is compared in every poll.
- That `Network.Roll` could raise generations. Its callers keep no state, and are told to give out a spare. So its `Revoke` goes straight to the highest generation.

**Cost.** A poll that began with no roll now makes a write for each `poll issue`, and two machines can no longer issue its passes without a shared register.
Polls of version 2 keep their faults. An organiser who misnames a missed voter can still add that person twice.
