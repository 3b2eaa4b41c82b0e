# Second review: "in line", the naming of voters, and knocks
