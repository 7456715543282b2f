# Reads at the client's speed, and a new client's way to the tip

`tessel-engine` checked its client's head before each read, which took up to 18 ms. A new client could only replay the chain.
