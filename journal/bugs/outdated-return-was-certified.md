# Results and certificates went by an outdated paper count

**Found by** an independent test of version 4.0.

**How it showed.** More envelopes turned up after the count was signed. `strike` took the new list in silence, `paper` would not replace the old file, and the certificate elected the loser by it. The console refused only the certificate: its Result tab and report still named the old winners.

**Cause.** A return that was there was taken for the latest. Nothing in its file can say otherwise.

**Fix.** The store that has the list decides. A register also notes the last return that it signed, since a recount outdates one too. `strike` and `paper` rename an outdated file. `results`, `audit` and `certificate` refuse a copy of one if the register is in the working folder, which takes no key or network. In the console, every saved result is read through one check, and the archives leave an outdated return out.

**What is left.** Whoever has only the file cannot tell that it was replaced: an auditor, or a program that uses the libraries. The certificate has the digest of the one that counts. To log returns would mend that, and [was decided against](../paper.md).

**Tests.** `TestNoOutputUsesAnOutdatedReturn`, and the end of `TestASecretaryAddsPaperBallots`.
