# Parties
