# Exchanges and spills that stay narrow

## The problem

With [little memory](little-memory.md), exchanges were 20 to 30% of the workers' CPU, and a shuffled fact cost 200 to 280 ns.
A scan gives a row in about 12 bytes. An exchange widened that to 60 or 70 in Arrow's form, so a buffer's 10 MB held 150,000 rows and then spilled.
Each row was copied a dozen times at that width, and packed and unpacked three times. On 600 workers, half of all bytes sent were such rows.

**The floor.** Take a fact of five columns: a key of 25 bits, a time to the second in one year, an amount of 22 bits, a small id and one of five texts. It has 10.2 bytes of information.
To hash it takes 1 ns, to place it 2, to move five values 2.5, and to pack and unpack them 1.5. TLS and the kernel take about 0.8 ns for each byte. So it needs **about 15 ns and 10 bytes.**

## The options

| Option | |
|---|---|
| Send spilled blocks as they are, with a new form of page | It saves one unpacking and one packing, which are 3 ns once they are vectorised. Rows would still be wide in memory, and so spill. Not built |
| Keep blocks packed in memory too | A morsel wants a few hundred rows of each block, and would unpack all of it. Not built |
| **Keep chunks in the buffer:** numbers as offsets of the narrowest width, and text as codes | A slice is free, a page is one copy, and the reader's operators get forms that they know. Chosen |

So a row is still packed for each spill and each hop. We meant to pack it once, but that is no longer where the time goes.

- A buffer has one dictionary for each column of text, of up to 4,096 short entries. All its blocks share that, so a page copies only codes, and an operator derives what it needs from the entries once.
- On disk and on the wire, offsets go as planes of bits, whose loops the compiler vectorises.
- Partitions go as a list of stretches, and not as a column. A reader sorts those, and not its rows.
- A column of another type no longer takes the whole batch to Arrow IPC. Numerics and key bitmaps are packed too.
- The operators' partitioned spills use the same packer. Stored segments have not changed.

## What it gains

Workers' CPU ms, on 6 workers with little memory and 68 million facts. It is one run of each, on a host with three times as much work as cores. The second column is f411352e with the first change alone.

| Rows shuffled | Before | Narrow |
|---|---|---|
| 12 million lines, to two windows | 5,480 | 2,380 |
| 9 million partial groups | 4,750 | 2,140 |
| Both sides of a join, 11 million each | 7,000 | 2,050 |
| 11 million short texts that all differ | 2,660 | 2,250 |

`bench/run fanout --rows 8000000`, with plenty of memory, went from 779 ms of CPU to 481 for its largest shuffle, in one run each. That build had other changes too. Its fit gave a relayed byte 1.6 ns in place of 3.1.

The exchange's own code, for five million of those facts, in a scratch program with no sockets or spills. Each figure is the better of two runs, and the host's noise is about a third.

| ns for a row; bytes on each hop | Before | Narrow | With ranks and steps |
|---|---|---|---|
| 24 workers, direct | 76; 19.8 | 29; 13.1 | 30; **10.2** |
| 600 workers, by bucket, over 16 × 16 relays | 330; 20.9 | 244; 14.6 and 13.3 | 201; 11.7 and 10.5 |
| Of that, producers serving relays | 139 | 136 | 90 |
| The same with 30 million rows | 217 | 95 | 95 |

- **Steps.** Timestamps are microseconds, and mostly whole seconds or days. A column whose offsets share a divisor goes divided by it: 25 bits in place of 45, for a year.
- **Ranks.** A relay wants 512 scattered buckets of a producer's 8,000 rows, which is a row of each. A search for each bucket, and a copy for each row, were as slow as before.
  A bitmap of a block's partitions now finds them, and short stretches are picked by position. The request, which lists the buckets, was 3.6 bytes for each row and is 1.8.
- **Floats** that have up to six decimals go as digits, if every value of the block comes back bit for bit. A weight takes 2 to 3 bytes in place of 7 or 8.
- **Large values** were copied into a frame and out of it, twice by IPC, and twice more to join and sort them. Those copies were 2% of a page's CPU, most of it for key bitmaps. Five of them are gone. That gain was not timed by itself.

Whole pages gain little at 24 workers, since few tiles shuffle much. One tile at a time, the exchange's code is now 1% of the workers' profile.
The I/O thread is 10%, of which half is the kernel, and the allocator 6%. Neither has a caller of much over 1%, but for the kernel's sending at 2%.

## What failed

- **Fewer relays.** A stream costs about 85 µs, which for 540 rows is more than they do. So we gave each relay 8 MB in place of 2, which should halve the streams of a large shuffle.
  But a small one then has so few relays that each needs connections to too many readers, and the simulation's test of lanes said so. We took it back. The grid's model still counts Arrow's bytes.
- **A larger cache of blocks for each thread** (`tcache_max` of 128 KiB, and no random offsets). The allocator went from 5.8% of the workers' time to 5.6, and page faults from 2.0 to 3.0. Not kept.
- **A dictionary for any text.** A top 500 with a column of references spent 4% of its time on a dictionary that was then not sent. One is now given up if its first 128 texts all differ.

## What is left

- Text that does not repeat gains little. It is copied about six times, which is 60 ns for a short one.
- On 600 workers, a page of 540 rows costs 50 µs to make, from memory that is in no cache, and 85 to send. Every row goes twice. Only a plan with fewer rows, or fewer workers, changes that much.
- We took key bitmaps to be near their entropy. Half were of a whole dimension, and so all ones, which [a form of their own](key-bitmaps.md) now spares. The others cannot shrink. [Their relays](bugs/the_same_workers_relayed_every_broadcast.md) now at least take turns.
- A reader collects all of its input before it starts, so with little memory a row is still spilled at both ends.
