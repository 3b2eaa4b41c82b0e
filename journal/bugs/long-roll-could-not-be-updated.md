# A roll of over a million members could not be updated or remade

- **Found by** an independent test of the limits, as a lead.
- **How it showed.** `roll update` refused a file of over 1,048,576 rows, which `roll create` had taken.
- **Cause.** Only `roll create` read a file in parts.
- **Fix.** `roll add` and `roll update` do too.
- **Cost.** They hold all its members in memory.
- **Test.** `TestALaterFileMayBeLongerThanASheet`.
