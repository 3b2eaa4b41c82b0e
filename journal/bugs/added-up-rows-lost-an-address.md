# Rows that were added up lost an address, or a member

**Found** by an independent test of version 4.0.

**Showed.** With `--add-up-weights`, a holder whose address was only in their second row got no mail. Two people under one mistyped number became one voter with both holdings.

**Cause.** Later rows gave only their weight, and only their group was compared.

**Fix.** Later rows fill in what the first lacks. Rows of one number with another name or mailbox are a doubt, which `--one-holder` settles. Without member numbers the names may still differ, as those of one owner's flats do.

**Cost.** A member whom a roll from 4.0 knows by their first row stays so, and is not asked about, since a new address would end their link. `roll replace --address` gives them one. Newcomers to such a roll are read in the new way.

**Tests.** `TestAHoldersDetailsMayBeInAnyOfTheirRows`, `TestRowsOfOneNumberThatNameTwoPeopleAreADoubt`, `TestALaterFileOfHoldingsEndsNoLink`.
