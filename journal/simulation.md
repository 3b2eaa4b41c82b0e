# The simulation
