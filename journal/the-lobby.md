# The lobby

Version 4 still collapsed under voters who have their own TLS connections. A gateway now keeps new ones in a lobby, and begins handshakes only as fast as it serves those who are inside.
