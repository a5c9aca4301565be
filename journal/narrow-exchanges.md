# Exchanges and spills that stay narrow

## The problem

With [little memory](little-memory.md), exchanges were 20 to 30% of the workers' CPU, and a shuffled fact cost 200 to 280 ns.
A scan gives a row in about 12 bytes. An exchange widened that to 60 or 70 in Arrow's form, so a buffer's 10 MB held 150,000 rows and then spilled.
Each row was then copied a dozen times at that width, and packed and unpacked three times.

## What we do

Buffers hold chunks: numbers as offsets of the narrowest width, and text as codes into a dictionary that lasts for the whole buffer.
On disk and on the wire, offsets and codes go as planes of bits, and partitions as a list of stretches.
