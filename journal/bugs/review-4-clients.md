# Fourth review: the clients, the commands and the console
