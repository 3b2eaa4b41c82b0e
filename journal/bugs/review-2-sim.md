# Second review: the checkers, the simulation and its fixes
