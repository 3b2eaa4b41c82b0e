# Breaking the third fixes: the gateway, its holds and the seal
