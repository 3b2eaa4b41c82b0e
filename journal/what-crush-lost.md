# What `crush` lost

## The owed voters

A stub that shared a connection with a crowd of uploads was dated late.
