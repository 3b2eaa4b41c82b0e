# The pace of pauses

A pause is the crowd divided by a pace. Version 3.1 guessed 250 voters a second for each processor until it had seen better.
