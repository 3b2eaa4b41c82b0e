# The eighth outside check

Of version 3 alone, with the upgrade and the loss. Its runs are under way.
