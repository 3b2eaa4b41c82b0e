# Fourth review: the replica, the rules and the holds
