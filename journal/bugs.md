# Bugs that testing found

One line each: what went wrong, what found it, and the test that now guards it.

